/* OpenSHMEM's profiling names. A tool defines shmem_X, and reaches the library through pshmem_X. */
#ifndef SHMEMI_PSHMEM_H
#define SHMEMI_PSHMEM_H

#include "shmem.h"

#define SHMEMI_SHIFT(T, result, name, generic, parameters, arguments) SHMEMI_API result pshmem##name parameters;
#define SHMEMI_SHIFT_WITH_CTX(T, result, name, generic, parameters, arguments) \
  SHMEMI_API result pshmem##name parameters;                                   \
  SHMEMI_API result pshmem_ctx##name(shmem_ctx_t ctx, SHMEMI_UNWRAP parameters);
#define SHMEMI_SHIFT_PLAIN(result, name, parameters) SHMEMI_API result p##name parameters;

SHMEMI_PLAIN_CALLS(SHMEMI_SHIFT_PLAIN)
SHMEMI_TYPED_CALLS(SHMEMI_SHIFT, SHMEMI_SHIFT_WITH_CTX)

#endif
