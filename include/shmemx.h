/* Halyard's extensions to OpenSHMEM: outliving a failed PE. docs/openshmem.md has a whole example. */
#ifndef SHMEMI_SHMEMX_H
#define SHMEMI_SHMEMX_H

#include "shmem.h"

/* What a call does when a PE that it involves has failed. */
#define SHMEMX_FAILURE_EXITS 0   /* print one line and exit; the default */
#define SHMEMX_FAILURE_RETURNS 1 /* return early: a status is nonzero, a test fails, and fetched data means nothing */
/* The same, but shmem_init, allocations, frees and splits go ahead alone, as in a replacement, so that a failure during
 * set-up can be recovered from. Every PE must choose it before shmem_init, and those calls keep to it. */
#define SHMEMX_FAILURE_CARRIES_ON 2

/* Applies to every thread of this PE, and may be called at any time. */
SHMEMI_API void shmemx_set_failure_mode(int mode);

/* The first PE whose failure made a call return early since the last recovery, or -1. */
SHMEMI_API int shmemx_failed_pe(void);

/* 0 in a PE that started with the job, and higher in each replacement. A replacement repeats its predecessor's
 * allocations, teams and contexts, which then need nobody else, and calls shmemx_recover before it communicates. */
SHMEMI_API int shmemx_incarnation(void);

/* Collective over all PEs, replacements included, with no other thread inside a call. It outlasts further failures.
 * On 0 the replacements are in, nothing from before can land any more, every team works again and every lock is free.
 * Reset your own counters, then pass shmem_barrier_all before any put. Otherwise the job cannot go on here: no
 * replacement came, or the others have given up on this PE. */
SHMEMI_API int shmemx_recover(void);

#endif
