/* Halyard's extensions to OpenSHMEM: failed PEs, and restarts. docs/openshmem.md explains them. */
#ifndef SHMEMI_SHMEMX_H
#define SHMEMI_SHMEMX_H

#include "shmem.h"

/* What a call does when a PE that it involves has failed. */
#define SHMEMX_FAILURE_EXITS 0   /* exit, quietly under --restarts and otherwise with one line; the default */
#define SHMEMX_FAILURE_RETURNS 1 /* return early: a status is nonzero, a test fails, and fetched data means nothing */
/* As SHMEMX_FAILURE_RETURNS. If every PE chooses it before shmem_init, that joins the job as halyard_init_resilient
 * does, so that a program with checkpoints lives to save when its machine shuts down. */
#define SHMEMX_FAILURE_CARRIES_ON 2

/* Applies to every thread of this PE, and may be called at any time. */
SHMEMI_API void shmemx_set_failure_mode(int mode);

/* The first PE whose failure made a call return early, or -1. */
SHMEMI_API int shmemx_failed_pe(void);

/* 0 at the job's first start, and higher each time that its PEs start again. It is the same at every PE. */
SHMEMI_API int shmemx_incarnation(void);

#endif
