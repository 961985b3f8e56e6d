/* Every OpenSHMEM call, once. The prototypes, the profiling names, the C++ overloads and the library's typed
 * definitions all come from these tables. Include shmem.h, not this. */
#ifndef SHMEMI_CALLS_H
#define SHMEMI_CALLS_H

#include "types.h"

#define SHMEMI_UNWRAP(...) __VA_ARGS__

/* clang-format off */

/* The calls that belong to no family: F(result, name, parameters). */
#define SHMEMI_PLAIN_CALLS(F) \
  F(void, shmem_init, (void)) \
  F(int, shmem_init_thread, (int requested, int* provided)) \
  F(void, shmem_finalize, (void)) \
  F(__attribute__((__noreturn__)) void, shmem_global_exit, (int status)) \
  F(void, shmem_query_initialized, (int* initialized)) \
  F(void, shmem_query_thread, (int* provided)) \
  F(int, shmem_my_pe, (void)) \
  F(int, shmem_n_pes, (void)) \
  F(int, shmem_pe_accessible, (int pe)) \
  F(void, shmem_info_get_version, (int* major, int* minor)) \
  F(void, shmem_info_get_name, (char* name)) \
  F(void, shmem_pcontrol, (int level, ...)) \
  \
  F(void*, shmem_malloc, (size_t size)) \
  F(void*, shmem_malloc_with_hints, (size_t size, long hints)) \
  F(void*, shmem_calloc, (size_t count, size_t size)) \
  F(void*, shmem_align, (size_t alignment, size_t size)) \
  F(void*, shmem_realloc, (void* ptr, size_t size)) \
  F(void, shmem_free, (void* ptr)) \
  F(int, shmem_addr_accessible, (const void* addr, int pe)) \
  F(void*, shmem_ptr, (const void* dest, int pe)) \
  F(void*, shmem_team_ptr, (shmem_team_t team, const void* dest, int pe)) \
  \
  F(int, shmem_team_my_pe, (shmem_team_t team)) \
  F(int, shmem_team_n_pes, (shmem_team_t team)) \
  F(int, shmem_team_get_config, (shmem_team_t team, long config_mask, shmem_team_config_t* config)) \
  F(int, shmem_team_translate_pe, (shmem_team_t src_team, int src_pe, shmem_team_t dest_team)) \
  F(int, shmem_team_split_strided, (shmem_team_t parent_team, int start, int stride, int size, \
                                    const shmem_team_config_t* config, long config_mask, shmem_team_t* new_team)) \
  F(int, shmem_team_split_2d, (shmem_team_t parent_team, int xrange, \
                               const shmem_team_config_t* xaxis_config, long xaxis_mask, shmem_team_t* xaxis_team, \
                               const shmem_team_config_t* yaxis_config, long yaxis_mask, shmem_team_t* yaxis_team)) \
  F(void, shmem_team_destroy, (shmem_team_t team)) \
  \
  F(int, shmem_ctx_create, (long options, shmem_ctx_t* ctx)) \
  F(int, shmem_team_create_ctx, (shmem_team_t team, long options, shmem_ctx_t* ctx)) \
  F(void, shmem_ctx_destroy, (shmem_ctx_t ctx)) \
  F(int, shmem_ctx_get_team, (shmem_ctx_t ctx, shmem_team_t* team)) \
  F(void, shmem_ctx_session_start, (shmem_ctx_t ctx, long options, const shmem_ctx_session_config_t* config, \
                                    long config_mask)) \
  F(void, shmem_ctx_session_stop, (shmem_ctx_t ctx)) \
  F(void, shmem_fence, (void)) \
  F(void, shmem_ctx_fence, (shmem_ctx_t ctx)) \
  F(void, shmem_quiet, (void)) \
  F(void, shmem_ctx_quiet, (shmem_ctx_t ctx)) \
  F(void, shmem_pe_quiet, (const int* target_pes, size_t npes)) \
  F(void, shmem_ctx_pe_quiet, (shmem_ctx_t ctx, const int* target_pes, size_t npes)) \
  \
  F(uint64_t, shmem_signal_fetch, (const uint64_t* sig_addr)) \
  F(uint64_t, shmem_signal_wait_until, (uint64_t* sig_addr, int cmp, uint64_t cmp_value)) \
  F(void, shmem_set_lock, (long* lock)) \
  F(int, shmem_test_lock, (long* lock)) \
  F(void, shmem_clear_lock, (long* lock)) \
  F(void, shmem_barrier_all, (void)) \
  F(void, shmem_sync_all, (void)) \
  F(int, shmem_team_sync, (shmem_team_t team)) \
  \
  /* Deprecated. */ \
  F(void, start_pes, (int npes)) \
  F(int, _my_pe, (void)) \
  F(int, _num_pes, (void)) \
  F(void*, shmalloc, (size_t size)) \
  F(void*, shmemalign, (size_t alignment, size_t size)) \
  F(void*, shrealloc, (void* ptr, size_t size)) \
  F(void, shfree, (void* ptr)) \
  F(long, shmem_swap, (long* dest, long value, int pe)) \
  F(void, shmem_wait, (long* ivar, long cmp_value)) \
  F(void, shmem_wait_until, (long* ivar, int cmp, long cmp_value)) \
  F(void, shmem_barrier, (SHMEMI_SET_PARAMETERS, long* pSync)) \
  F(void, shmem_sync, (SHMEMI_SET_PARAMETERS, long* pSync)) \
  F(void, shmem_set_cache_inv, (void)) \
  F(void, shmem_clear_cache_inv, (void)) \
  F(void, shmem_udcflush, (void)) \
  F(void, shmem_set_cache_line_inv, (void* dest)) \
  F(void, shmem_clear_cache_line_inv, (void* dest)) \
  F(void, shmem_udcflush_line, (void* dest))

/* A family calls F(T, result, name, generic, parameters, arguments) for each of its members. "shmem" and `name` make
 * the member's name, and "shmem" and `generic` make the name that it has for any type. P is what its pointers point
 * to: T, or void in the calls on untyped memory. */

#define SHMEMI_COPY(F, T, P, name, generic) \
  F(T, void, name, generic, (P* dest, const P* source, size_t nelems, int pe), (dest, source, nelems, pe))
#define SHMEMI_COPY_AND_SIGNAL(F, T, P, name, generic) \
  F(T, void, name, generic, \
    (P* dest, const P* source, size_t nelems, uint64_t* sig_addr, uint64_t signal, int sig_op, int pe), \
    (dest, source, nelems, sig_addr, signal, sig_op, pe))
#define SHMEMI_CONTIGUOUS(F, T, P, put_name, get_name) \
  SHMEMI_COPY(F, T, P, put_name, _put) \
  SHMEMI_COPY(F, T, P, get_name, _get) \
  SHMEMI_COPY(F, T, P, put_name##_nbi, _put_nbi) \
  SHMEMI_COPY(F, T, P, get_name##_nbi, _get_nbi) \
  SHMEMI_COPY_AND_SIGNAL(F, T, P, put_name##_signal, _put_signal) \
  SHMEMI_COPY_AND_SIGNAL(F, T, P, put_name##_signal_nbi, _put_signal_nbi)
#define SHMEMI_STRIDED(F, T, P, elements_name, elements_generic, blocks_name, blocks_generic) \
  F(T, void, elements_name, elements_generic, \
    (P* dest, const P* source, ptrdiff_t dst, ptrdiff_t sst, size_t nelems, int pe), \
    (dest, source, dst, sst, nelems, pe)) \
  F(T, void, blocks_name, blocks_generic, \
    (P* dest, const P* source, ptrdiff_t dst, ptrdiff_t sst, size_t bsize, size_t nblocks, int pe), \
    (dest, source, dst, sst, bsize, nblocks, pe))

#define SHMEMI_RMA(F, T, N) \
  SHMEMI_CONTIGUOUS(F, T, T, N##_put, N##_get) \
  SHMEMI_STRIDED(F, T, T, N##_iput, _iput, N##_ibput, _ibput) \
  SHMEMI_STRIDED(F, T, T, N##_iget, _iget, N##_ibget, _ibget) \
  SHMEMI_UPDATE(F, T, N##_p, _p) \
  SHMEMI_READ(F, T, N##_g, _g)
#define SHMEMI_SIZED_RMA(F, T, BITS) \
  SHMEMI_CONTIGUOUS(F, T, void, _put##BITS, _get##BITS) \
  SHMEMI_STRIDED(F, T, void, _iput##BITS, _iput, _ibput##BITS, _ibput) \
  SHMEMI_STRIDED(F, T, void, _iget##BITS, _iget, _ibget##BITS, _ibget)
#define SHMEMI_SIGNAL(F) \
  SHMEMI_UPDATE(F, uint64_t, _signal_add, _signal_add) \
  SHMEMI_UPDATE(F, uint64_t, _signal_set, _signal_set)

#define SHMEMI_READ(F, T, name, generic) F(T, T, name, generic, (const T* source, int pe), (source, pe))
#define SHMEMI_UPDATE(F, T, name, generic) F(T, void, name, generic, (T* dest, T value, int pe), (dest, value, pe))
#define SHMEMI_FETCHING(F, T, name, generic, parameters, arguments) \
  F(T, T, name, generic, parameters, arguments) \
  F(T, void, name##_nbi, generic##_nbi, (T* fetch, SHMEMI_UNWRAP parameters), (fetch, SHMEMI_UNWRAP arguments))
#define SHMEMI_OPERATOR(F, T, N, op) \
  SHMEMI_UPDATE(F, T, N##_atomic##op, _atomic##op) \
  SHMEMI_FETCHING(F, T, N##_atomic_fetch##op, _atomic_fetch##op, (T* dest, T value, int pe), (dest, value, pe))

#define SHMEMI_AMO(F, T, N) \
  SHMEMI_OPERATOR(F, T, N, _add) \
  F(T, void, N##_atomic_inc, _atomic_inc, (T* dest, int pe), (dest, pe)) \
  SHMEMI_FETCHING(F, T, N##_atomic_fetch_inc, _atomic_fetch_inc, (T* dest, int pe), (dest, pe)) \
  SHMEMI_FETCHING(F, T, N##_atomic_compare_swap, _atomic_compare_swap, (T* dest, T cond, T value, int pe), \
                  (dest, cond, value, pe))
#define SHMEMI_EXTENDED_AMO(F, T, N) \
  SHMEMI_UPDATE(F, T, N##_atomic_set, _atomic_set) \
  SHMEMI_FETCHING(F, T, N##_atomic_fetch, _atomic_fetch, (const T* source, int pe), (source, pe)) \
  SHMEMI_FETCHING(F, T, N##_atomic_swap, _atomic_swap, (T* dest, T value, int pe), (dest, value, pe))
#define SHMEMI_BITWISE_AMO(F, T, N) \
  SHMEMI_OPERATOR(F, T, N, _and) SHMEMI_OPERATOR(F, T, N, _or) SHMEMI_OPERATOR(F, T, N, _xor)
#define SHMEMI_OLD_AMO(F, T, N) \
  SHMEMI_UPDATE(F, T, N##_add, _atomic_add) \
  F(T, T, N##_fadd, _atomic_fetch_add, (T* dest, T value, int pe), (dest, value, pe)) \
  F(T, void, N##_inc, _atomic_inc, (T* dest, int pe), (dest, pe)) \
  F(T, T, N##_finc, _atomic_fetch_inc, (T* dest, int pe), (dest, pe)) \
  F(T, T, N##_cswap, _atomic_compare_swap, (T* dest, T cond, T value, int pe), (dest, cond, value, pe))
#define SHMEMI_OLD_SWAP(F, T, N) \
  SHMEMI_UPDATE(F, T, N##_set, _atomic_set) \
  SHMEMI_READ(F, T, N##_fetch, _atomic_fetch) \
  F(T, T, N##_swap, _atomic_swap, (T* dest, T value, int pe), (dest, value, pe))

#define SHMEMI_WAIT(F, T, N) \
  F(T, void, N##_wait_until, _wait_until, (T* ivar, int cmp, T cmp_value), (ivar, cmp, cmp_value)) \
  F(T, int, N##_test, _test, (T* ivar, int cmp, T cmp_value), (ivar, cmp, cmp_value))
#define SHMEMI_OLD_WAIT(F, T, N) F(T, void, N##_wait, _wait, (T* ivar, T cmp_value), (ivar, cmp_value))
#define SHMEMI_ALL_ANY_SOME(F, T, N, all_result, verb, suffix, Values, values) \
  F(T, all_result, N##verb##_all##suffix, verb##_all##suffix, \
    (T* ivars, size_t nelems, const int* status, int cmp, Values values), (ivars, nelems, status, cmp, values)) \
  F(T, size_t, N##verb##_any##suffix, verb##_any##suffix, \
    (T* ivars, size_t nelems, const int* status, int cmp, Values values), (ivars, nelems, status, cmp, values)) \
  F(T, size_t, N##verb##_some##suffix, verb##_some##suffix, \
    (T* ivars, size_t nelems, size_t* indices, const int* status, int cmp, Values values), \
    (ivars, nelems, indices, status, cmp, values))
#define SHMEMI_WAIT_MANY(F, T, N) \
  SHMEMI_ALL_ANY_SOME(F, T, N, void, _wait_until, , T, cmp_value) \
  SHMEMI_ALL_ANY_SOME(F, T, N, void, _wait_until, _vector, const T*, cmp_values) \
  SHMEMI_ALL_ANY_SOME(F, T, N, int, _test, , T, cmp_value) \
  SHMEMI_ALL_ANY_SOME(F, T, N, int, _test, _vector, const T*, cmp_values)

#define SHMEMI_ON_TEAM(F, T, P, name, generic) \
  F(T, int, name, generic, (shmem_team_t team, P* dest, const P* source, size_t nelems), (team, dest, source, nelems))
#define SHMEMI_TEAM_MOVES(F, T, P, N, suffix) \
  SHMEMI_ON_TEAM(F, T, P, N##_collect##suffix, _collect) \
  SHMEMI_ON_TEAM(F, T, P, N##_fcollect##suffix, _fcollect) \
  SHMEMI_ON_TEAM(F, T, P, N##_alltoall##suffix, _alltoall) \
  F(T, int, N##_alltoalls##suffix, _alltoalls, \
    (shmem_team_t team, P* dest, const P* source, ptrdiff_t dst, ptrdiff_t sst, size_t nelems), \
    (team, dest, source, dst, sst, nelems)) \
  F(T, int, N##_broadcast##suffix, _broadcast, \
    (shmem_team_t team, P* dest, const P* source, size_t nelems, int PE_root), (team, dest, source, nelems, PE_root))
#define SHMEMI_MOVES(F, T, N) SHMEMI_TEAM_MOVES(F, T, T, N, )
#define SHMEMI_BITWISE_REDUCE(F, T, N) \
  SHMEMI_ON_TEAM(F, T, T, N##_and_reduce, _and_reduce) \
  SHMEMI_ON_TEAM(F, T, T, N##_or_reduce, _or_reduce) \
  SHMEMI_ON_TEAM(F, T, T, N##_xor_reduce, _xor_reduce)
#define SHMEMI_ORDERED_REDUCE(F, T, N) \
  SHMEMI_ON_TEAM(F, T, T, N##_max_reduce, _max_reduce) \
  SHMEMI_ON_TEAM(F, T, T, N##_min_reduce, _min_reduce)
#define SHMEMI_ARITHMETIC_REDUCE(F, T, N) \
  SHMEMI_ON_TEAM(F, T, T, N##_sum_reduce, _sum_reduce) \
  SHMEMI_ON_TEAM(F, T, T, N##_prod_reduce, _prod_reduce) \
  SHMEMI_ON_TEAM(F, T, T, N##_sum_inscan, _sum_inscan) \
  SHMEMI_ON_TEAM(F, T, T, N##_sum_exscan, _sum_exscan)

/* An active set's arguments are those of the team's call, with the set in the place of the team. */
#define SHMEMI_SET_PARAMETERS int PE_start, int logPE_stride, int PE_size
#define SHMEMI_SET_ARGUMENT active_set(PE_start, logPE_stride, PE_size, pSync).team()
#define SHMEMI_ON_SET(F, T, name, generic) \
  F(T, void, name, generic, (void* dest, const void* source, size_t nelems, SHMEMI_SET_PARAMETERS, long* pSync), \
    (SHMEMI_SET_ARGUMENT, dest, source, nelems))
#define SHMEMI_OLD_MOVES(F, T, BITS) \
  SHMEMI_ON_SET(F, T, _collect##BITS, _collect) \
  SHMEMI_ON_SET(F, T, _fcollect##BITS, _fcollect) \
  SHMEMI_ON_SET(F, T, _alltoall##BITS, _alltoall) \
  F(T, void, _alltoalls##BITS, _alltoalls, \
    (void* dest, const void* source, ptrdiff_t dst, ptrdiff_t sst, size_t nelems, SHMEMI_SET_PARAMETERS, long* pSync), \
    (SHMEMI_SET_ARGUMENT, dest, source, dst, sst, nelems)) \
  F(T, void, _broadcast##BITS, _broadcast_to_others, \
    (void* dest, const void* source, size_t nelems, int PE_root, SHMEMI_SET_PARAMETERS, long* pSync), \
    (SHMEMI_SET_ARGUMENT, dest, source, nelems, PE_root))
#define SHMEMI_TO_ALL(F, T, N, op) \
  F(T, void, N##op##_to_all, op##_reduce, \
    (T* dest, const T* source, int nreduce, SHMEMI_SET_PARAMETERS, T* pWrk __attribute__((__unused__)), long* pSync), \
    (SHMEMI_SET_ARGUMENT, dest, source, nreduce))
#define SHMEMI_OLD_BITWISE_REDUCE(F, T, N) \
  SHMEMI_TO_ALL(F, T, N, _and) SHMEMI_TO_ALL(F, T, N, _or) SHMEMI_TO_ALL(F, T, N, _xor)
#define SHMEMI_OLD_ORDERED_REDUCE(F, T, N) SHMEMI_TO_ALL(F, T, N, _max) SHMEMI_TO_ALL(F, T, N, _min)
#define SHMEMI_OLD_ARITHMETIC_REDUCE(F, T, N) SHMEMI_TO_ALL(F, T, N, _sum) SHMEMI_TO_ALL(F, T, N, _prod)

/* Each family with its types. C is F for the members that also have a shmem_ctx_ form. */
#define SHMEMI_RMA_CALLS(C) \
  SHMEMI_RMA_TYPES(SHMEMI_RMA, C) \
  SHMEMI_SIZES(SHMEMI_SIZED_RMA, C) \
  SHMEMI_CONTIGUOUS(C, char, void, _putmem, _getmem) \
  SHMEMI_SIGNAL(C)
#define SHMEMI_AMO_CALLS(F, C) \
  SHMEMI_AMO_TYPES(SHMEMI_AMO, C) \
  SHMEMI_EXTENDED_AMO_TYPES(SHMEMI_EXTENDED_AMO, C) \
  SHMEMI_BITWISE_AMO_TYPES(SHMEMI_BITWISE_AMO, C) \
  SHMEMI_SIGNED(SHMEMI_OLD_AMO, F) \
  SHMEMI_OLD_SWAP_TYPES(SHMEMI_OLD_SWAP, F)
#define SHMEMI_WAIT_CALLS(F) \
  SHMEMI_WAIT_TYPES(SHMEMI_WAIT, F) \
  SHMEMI_WAIT_TYPES(SHMEMI_WAIT_MANY, F) \
  SHMEMI_OLD_INTEGER_TYPES(SHMEMI_OLD_WAIT, F)
#define SHMEMI_MOVE_CALLS(F) \
  SHMEMI_RMA_TYPES(SHMEMI_MOVES, F) \
  SHMEMI_TEAM_MOVES(F, char, void, , mem) \
  SHMEMI_WORD_SIZES(SHMEMI_OLD_MOVES, F)
#define SHMEMI_REDUCE_CALLS(F) \
  SHMEMI_BITWISE_TYPES(SHMEMI_BITWISE_REDUCE, F) \
  SHMEMI_RMA_TYPES(SHMEMI_ORDERED_REDUCE, F) \
  SHMEMI_ARITHMETIC_TYPES(SHMEMI_ARITHMETIC_REDUCE, F) \
  SHMEMI_OLD_INTEGER_TYPES(SHMEMI_OLD_BITWISE_REDUCE, F) \
  SHMEMI_OLD_ORDERED_TYPES(SHMEMI_OLD_ORDERED_REDUCE, F) \
  SHMEMI_OLD_ARITHMETIC_TYPES(SHMEMI_OLD_ARITHMETIC_REDUCE, F)

#define SHMEMI_TYPED_CALLS(F, C) \
  SHMEMI_RMA_CALLS(C) SHMEMI_AMO_CALLS(F, C) SHMEMI_WAIT_CALLS(F) SHMEMI_MOVE_CALLS(F) SHMEMI_REDUCE_CALLS(F)

/* clang-format on */

#endif
