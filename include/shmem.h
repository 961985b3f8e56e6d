/* OpenSHMEM 1.6, on Halyard. The specification says what each call does; docs/openshmem.md says how Halyard settles
 * what the specification leaves open. Names that start with SHMEMI_ or shmemi_ are internal. */
#ifndef SHMEMI_SHMEM_H
#define SHMEMI_SHMEM_H

#include "halyard/shmem/calls.h"
#include "halyard/shmem/constants.h"

#define SHMEMI_DECLARE(T, result, name, generic, parameters, arguments) SHMEMI_API result shmem##name parameters;
#define SHMEMI_DECLARE_WITH_CTX(T, result, name, generic, parameters, arguments) \
  SHMEMI_API result shmem##name parameters;                                      \
  SHMEMI_API result shmem_ctx##name(shmem_ctx_t ctx, SHMEMI_UNWRAP parameters);
#define SHMEMI_DECLARE_PLAIN(result, name, parameters) SHMEMI_API result name parameters;

SHMEMI_PLAIN_CALLS(SHMEMI_DECLARE_PLAIN)
SHMEMI_TYPED_CALLS(SHMEMI_DECLARE, SHMEMI_DECLARE_WITH_CTX)

#if defined(__cplusplus)
#include "halyard/shmem/overloads.h"
#elif defined(__STDC_VERSION__) && __STDC_VERSION__ >= 201112L
#include "halyard/shmem/generic.h"
#endif

#ifdef Py_PYTHON_H
#include "halyard/shmem/shmem4py.h"
#endif

#endif
