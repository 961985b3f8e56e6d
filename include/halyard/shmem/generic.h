/* The C11 type-generic names. Include shmem.h, not this. */
#ifndef SHMEMI_GENERIC_H
#define SHMEMI_GENERIC_H

/* clang-format off */
#define SHMEMI_FIRST(first, ...) (first)
#define SHMEMI_SECOND(first, second, ...) (second)

/* Programs written before OpenSHMEM 1.4 wait on volatile words. */
#define SHMEMI_POINTERS(T, function) , T*: function, const T*: function, volatile T*: function
#define SHMEMI_CASE(op, T, N) SHMEMI_POINTERS(T, shmem##N##op)
#define SHMEMI_CTX_CASE(op, T, N) SHMEMI_POINTERS(T, shmem_ctx##N##op)

/* A selection must be valid even where it is not chosen. Where this is chosen, the compiler's error names it. */
void shmemi_type_is_not_supported(void);

#define SHMEMI_BY_FIRST(TYPES, op, ...) _Generic(SHMEMI_FIRST(__VA_ARGS__, 0) TYPES(SHMEMI_CASE, op))(__VA_ARGS__)
#define SHMEMI_BY_SECOND(TYPES, op, ...) _Generic(SHMEMI_SECOND(__VA_ARGS__, 0) TYPES(SHMEMI_CASE, op))(__VA_ARGS__)
#define SHMEMI_MAYBE_CTX(TYPES, op, ...) \
  _Generic(SHMEMI_FIRST(__VA_ARGS__, 0), \
           shmem_ctx_t: _Generic(SHMEMI_SECOND(__VA_ARGS__, 0), \
                                 default: shmemi_type_is_not_supported TYPES(SHMEMI_CTX_CASE, op)) \
           TYPES(SHMEMI_CASE, op))(__VA_ARGS__)
#define SHMEMI_IF_FIRST_IS(Handle, with, without, ...) \
  _Generic(SHMEMI_FIRST(__VA_ARGS__, 0), Handle: with, default: without)(__VA_ARGS__)

#define shmem_p(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _p, __VA_ARGS__)
#define shmem_g(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _g, __VA_ARGS__)
#define shmem_put(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _put, __VA_ARGS__)
#define shmem_get(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _get, __VA_ARGS__)
#define shmem_put_nbi(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _put_nbi, __VA_ARGS__)
#define shmem_get_nbi(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _get_nbi, __VA_ARGS__)
#define shmem_put_signal(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _put_signal, __VA_ARGS__)
#define shmem_put_signal_nbi(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _put_signal_nbi, __VA_ARGS__)
#define shmem_iput(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _iput, __VA_ARGS__)
#define shmem_iget(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _iget, __VA_ARGS__)
#define shmem_ibput(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _ibput, __VA_ARGS__)
#define shmem_ibget(...) SHMEMI_MAYBE_CTX(SHMEMI_RMA_DISTINCT, _ibget, __VA_ARGS__)
#define shmem_signal_add(...) SHMEMI_IF_FIRST_IS(shmem_ctx_t, shmem_ctx_signal_add, shmem_signal_add, __VA_ARGS__)
#define shmem_signal_set(...) SHMEMI_IF_FIRST_IS(shmem_ctx_t, shmem_ctx_signal_set, shmem_signal_set, __VA_ARGS__)

#define shmem_atomic_add(...) SHMEMI_MAYBE_CTX(SHMEMI_AMO_DISTINCT, _atomic_add, __VA_ARGS__)
#define shmem_atomic_inc(...) SHMEMI_MAYBE_CTX(SHMEMI_AMO_DISTINCT, _atomic_inc, __VA_ARGS__)
#define shmem_atomic_fetch_add(...) SHMEMI_MAYBE_CTX(SHMEMI_AMO_DISTINCT, _atomic_fetch_add, __VA_ARGS__)
#define shmem_atomic_fetch_add_nbi(...) SHMEMI_MAYBE_CTX(SHMEMI_AMO_DISTINCT, _atomic_fetch_add_nbi, __VA_ARGS__)
#define shmem_atomic_fetch_inc(...) SHMEMI_MAYBE_CTX(SHMEMI_AMO_DISTINCT, _atomic_fetch_inc, __VA_ARGS__)
#define shmem_atomic_fetch_inc_nbi(...) SHMEMI_MAYBE_CTX(SHMEMI_AMO_DISTINCT, _atomic_fetch_inc_nbi, __VA_ARGS__)
#define shmem_atomic_compare_swap(...) SHMEMI_MAYBE_CTX(SHMEMI_AMO_DISTINCT, _atomic_compare_swap, __VA_ARGS__)
#define shmem_atomic_compare_swap_nbi(...) SHMEMI_MAYBE_CTX(SHMEMI_AMO_DISTINCT, _atomic_compare_swap_nbi, __VA_ARGS__)

#define shmem_atomic_set(...) SHMEMI_MAYBE_CTX(SHMEMI_EXTENDED_AMO_DISTINCT, _atomic_set, __VA_ARGS__)
#define shmem_atomic_fetch(...) SHMEMI_MAYBE_CTX(SHMEMI_EXTENDED_AMO_DISTINCT, _atomic_fetch, __VA_ARGS__)
#define shmem_atomic_fetch_nbi(...) SHMEMI_MAYBE_CTX(SHMEMI_EXTENDED_AMO_DISTINCT, _atomic_fetch_nbi, __VA_ARGS__)
#define shmem_atomic_swap(...) SHMEMI_MAYBE_CTX(SHMEMI_EXTENDED_AMO_DISTINCT, _atomic_swap, __VA_ARGS__)
#define shmem_atomic_swap_nbi(...) SHMEMI_MAYBE_CTX(SHMEMI_EXTENDED_AMO_DISTINCT, _atomic_swap_nbi, __VA_ARGS__)

#define shmem_atomic_and(...) SHMEMI_MAYBE_CTX(SHMEMI_BITWISE_AMO_DISTINCT, _atomic_and, __VA_ARGS__)
#define shmem_atomic_or(...) SHMEMI_MAYBE_CTX(SHMEMI_BITWISE_AMO_DISTINCT, _atomic_or, __VA_ARGS__)
#define shmem_atomic_xor(...) SHMEMI_MAYBE_CTX(SHMEMI_BITWISE_AMO_DISTINCT, _atomic_xor, __VA_ARGS__)
#define shmem_atomic_fetch_and(...) SHMEMI_MAYBE_CTX(SHMEMI_BITWISE_AMO_DISTINCT, _atomic_fetch_and, __VA_ARGS__)
#define shmem_atomic_fetch_and_nbi(...) \
  SHMEMI_MAYBE_CTX(SHMEMI_BITWISE_AMO_DISTINCT, _atomic_fetch_and_nbi, __VA_ARGS__)
#define shmem_atomic_fetch_or(...) SHMEMI_MAYBE_CTX(SHMEMI_BITWISE_AMO_DISTINCT, _atomic_fetch_or, __VA_ARGS__)
#define shmem_atomic_fetch_or_nbi(...) SHMEMI_MAYBE_CTX(SHMEMI_BITWISE_AMO_DISTINCT, _atomic_fetch_or_nbi, __VA_ARGS__)
#define shmem_atomic_fetch_xor(...) SHMEMI_MAYBE_CTX(SHMEMI_BITWISE_AMO_DISTINCT, _atomic_fetch_xor, __VA_ARGS__)
#define shmem_atomic_fetch_xor_nbi(...) \
  SHMEMI_MAYBE_CTX(SHMEMI_BITWISE_AMO_DISTINCT, _atomic_fetch_xor_nbi, __VA_ARGS__)

#define shmem_wait_until(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _wait_until, __VA_ARGS__)
#define shmem_wait_until_all(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _wait_until_all, __VA_ARGS__)
#define shmem_wait_until_any(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _wait_until_any, __VA_ARGS__)
#define shmem_wait_until_some(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _wait_until_some, __VA_ARGS__)
#define shmem_wait_until_all_vector(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _wait_until_all_vector, __VA_ARGS__)
#define shmem_wait_until_any_vector(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _wait_until_any_vector, __VA_ARGS__)
#define shmem_wait_until_some_vector(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _wait_until_some_vector, __VA_ARGS__)
#define shmem_test(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _test, __VA_ARGS__)
#define shmem_test_all(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _test_all, __VA_ARGS__)
#define shmem_test_any(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _test_any, __VA_ARGS__)
#define shmem_test_some(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _test_some, __VA_ARGS__)
#define shmem_test_all_vector(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _test_all_vector, __VA_ARGS__)
#define shmem_test_any_vector(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _test_any_vector, __VA_ARGS__)
#define shmem_test_some_vector(...) SHMEMI_BY_FIRST(SHMEMI_WAIT_DISTINCT, _test_some_vector, __VA_ARGS__)

#define shmem_broadcast(...) SHMEMI_BY_SECOND(SHMEMI_RMA_DISTINCT, _broadcast, __VA_ARGS__)
#define shmem_collect(...) SHMEMI_BY_SECOND(SHMEMI_RMA_DISTINCT, _collect, __VA_ARGS__)
#define shmem_fcollect(...) SHMEMI_BY_SECOND(SHMEMI_RMA_DISTINCT, _fcollect, __VA_ARGS__)
#define shmem_alltoall(...) SHMEMI_BY_SECOND(SHMEMI_RMA_DISTINCT, _alltoall, __VA_ARGS__)
#define shmem_alltoalls(...) SHMEMI_BY_SECOND(SHMEMI_RMA_DISTINCT, _alltoalls, __VA_ARGS__)
#define shmem_max_reduce(...) SHMEMI_BY_SECOND(SHMEMI_RMA_DISTINCT, _max_reduce, __VA_ARGS__)
#define shmem_min_reduce(...) SHMEMI_BY_SECOND(SHMEMI_RMA_DISTINCT, _min_reduce, __VA_ARGS__)
#define shmem_and_reduce(...) SHMEMI_BY_SECOND(SHMEMI_BITWISE_DISTINCT, _and_reduce, __VA_ARGS__)
#define shmem_or_reduce(...) SHMEMI_BY_SECOND(SHMEMI_BITWISE_DISTINCT, _or_reduce, __VA_ARGS__)
#define shmem_xor_reduce(...) SHMEMI_BY_SECOND(SHMEMI_BITWISE_DISTINCT, _xor_reduce, __VA_ARGS__)
#define shmem_sum_reduce(...) SHMEMI_BY_SECOND(SHMEMI_ARITHMETIC_DISTINCT, _sum_reduce, __VA_ARGS__)
#define shmem_prod_reduce(...) SHMEMI_BY_SECOND(SHMEMI_ARITHMETIC_DISTINCT, _prod_reduce, __VA_ARGS__)
#define shmem_sum_inscan(...) SHMEMI_BY_SECOND(SHMEMI_ARITHMETIC_DISTINCT, _sum_inscan, __VA_ARGS__)
#define shmem_sum_exscan(...) SHMEMI_BY_SECOND(SHMEMI_ARITHMETIC_DISTINCT, _sum_exscan, __VA_ARGS__)
#define shmem_sync(...) SHMEMI_IF_FIRST_IS(shmem_team_t, shmem_team_sync, shmem_sync, __VA_ARGS__)

/* Deprecated. */
#define shmem_add(...) shmem_atomic_add(__VA_ARGS__)
#define shmem_fadd(...) shmem_atomic_fetch_add(__VA_ARGS__)
#define shmem_inc(...) shmem_atomic_inc(__VA_ARGS__)
#define shmem_finc(...) shmem_atomic_fetch_inc(__VA_ARGS__)
#define shmem_cswap(...) shmem_atomic_compare_swap(__VA_ARGS__)
#define shmem_set(...) shmem_atomic_set(__VA_ARGS__)
#define shmem_fetch(...) shmem_atomic_fetch(__VA_ARGS__)
#define shmem_swap(...) shmem_atomic_swap(__VA_ARGS__)
/* clang-format on */

#endif
