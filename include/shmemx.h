/* Halyard's extensions to OpenSHMEM: outliving a failed PE. docs/openshmem.md has a whole example. */
#ifndef SHMEMI_SHMEMX_H
#define SHMEMI_SHMEMX_H

#include "shmem.h"

/* What a call does when a PE that it involves has failed. */
#define SHMEMX_FAILURE_EXITS 0   /* print one line and exit; the default */
#define SHMEMX_FAILURE_RETURNS 1 /* return early: a status is nonzero, a test fails, and fetched data means nothing */
/* As SHMEMX_FAILURE_RETURNS, but shmem_init, allocations, frees and splits complete without the other PEs, as in a
 * replacement, so that a failure during set-up can be recovered from. Every PE must choose it before shmem_init, and
 * those calls behave so even if the mode is changed later. */
#define SHMEMX_FAILURE_CARRIES_ON 2

/* Applies to every thread of this PE, and may be called at any time. */
SHMEMI_API void shmemx_set_failure_mode(int mode);

/* The first PE whose failure made a call return early since the last recovery, or -1. */
SHMEMI_API int shmemx_failed_pe(void);

/* 0 in a PE that started with the job, and higher in each replacement. A replacement repeats its predecessor's
 * allocations, teams and contexts, which then complete without the other PEs, and calls shmemx_recover before it
 * communicates. */
SHMEMI_API int shmemx_incarnation(void);

/* Collective over all PEs, replacements included, with no other thread inside a call. It retries by itself if more PEs
 * fail. When it returns 0 the replacements have joined, no write from before it can land any more, every team works
 * again and every lock is free. Reset your own counters, then pass shmem_barrier_all before any put. Any other result
 * means that this PE cannot go on: no replacement came, or this PE has been evicted. */
SHMEMI_API int shmemx_recover(void);

#endif
