/* The type-generic names for C++, which the specification gives only to C11. Include shmem.h, not this. */
#ifndef SHMEMI_OVERLOADS_H
#define SHMEMI_OVERLOADS_H

#define SHMEMI_OVERLOAD(T, result, name, generic, parameters, arguments) \
  inline result shmem##generic parameters { return shmem##name arguments; }
#define SHMEMI_OVERLOAD_CTX(T, result, name, generic, parameters, arguments) \
  inline result shmem##generic(shmem_ctx_t ctx, SHMEMI_UNWRAP parameters) {  \
    return shmem_ctx##name(ctx, SHMEMI_UNWRAP arguments);                    \
  }
#define SHMEMI_OVERLOAD_BOTH(...) SHMEMI_OVERLOAD(__VA_ARGS__) SHMEMI_OVERLOAD_CTX(__VA_ARGS__)

/* Some programs include shmem.h inside extern "C". */
extern "C++" {
/* clang-format off */
SHMEMI_RMA_DISTINCT(SHMEMI_RMA, SHMEMI_OVERLOAD_BOTH)
SHMEMI_SIGNAL(SHMEMI_OVERLOAD_CTX)
SHMEMI_AMO_DISTINCT(SHMEMI_AMO, SHMEMI_OVERLOAD_BOTH)
SHMEMI_EXTENDED_AMO_DISTINCT(SHMEMI_EXTENDED_AMO, SHMEMI_OVERLOAD_BOTH)
SHMEMI_BITWISE_AMO_DISTINCT(SHMEMI_BITWISE_AMO, SHMEMI_OVERLOAD_BOTH)
SHMEMI_WAIT_DISTINCT(SHMEMI_WAIT_MANY, SHMEMI_OVERLOAD)
SHMEMI_RMA_DISTINCT(SHMEMI_MOVES, SHMEMI_OVERLOAD)
SHMEMI_BITWISE_DISTINCT(SHMEMI_BITWISE_REDUCE, SHMEMI_OVERLOAD)
SHMEMI_RMA_DISTINCT(SHMEMI_ORDERED_REDUCE, SHMEMI_OVERLOAD)
SHMEMI_ARITHMETIC_DISTINCT(SHMEMI_ARITHMETIC_REDUCE, SHMEMI_OVERLOAD)

/* shmem_wait_until on a long is already a function, a deprecated one. */
SHMEMI_UNSIGNED(SHMEMI_WAIT, SHMEMI_OVERLOAD)
SHMEMI_SHORT(SHMEMI_WAIT, SHMEMI_OVERLOAD)
SHMEMI_USHORT(SHMEMI_WAIT, SHMEMI_OVERLOAD)
SHMEMI_WAIT(SHMEMI_OVERLOAD, int, _int)
SHMEMI_WAIT(SHMEMI_OVERLOAD, long long, _longlong)
inline int shmem_test(long* ivar, int cmp, long cmp_value) { return shmem_long_test(ivar, cmp, cmp_value); }

inline int shmem_sync(shmem_team_t team) { return shmem_team_sync(team); }
/* clang-format on */
}

#endif
