/* Symmetric memory: the same object on every rank, which a peer names by its own local address. */
#ifndef HALYARD_MEMORY_H
#define HALYARD_MEMORY_H

#include "halyard/status.h"

HALYARD_BEGIN

/* Allocates from the symmetric heap. Collective over the job, with equal arguments everywhere. The memory is zero
 * before any peer can write to it; but see set_up_despite_failure in job.h. `alignment` is a power of two up to 1 GiB,
 * or 0 for a cache line. */
HALYARD_API halyard_status halyard_alloc(size_t bytes, size_t alignment, void** memory);

/* Frees memory from halyard_alloc. Collective over the job. It first completes every rank's writes on the default
 * context. */
HALYARD_API halyard_status halyard_free(void* memory);

/* The size that `memory` was allocated with. */
HALYARD_API halyard_status halyard_allocation_size(const void* memory, size_t* bytes);

/* Makes existing memory symmetric until halyard_finalize. Collective, with equal sizes everywhere, and
 * addresses that are equal modulo 8. */
HALYARD_API halyard_status halyard_register(void* memory, size_t bytes);

/* HALYARD_OK if the whole range lies in one symmetric region, else HALYARD_INVALID_ARGUMENT. */
HALYARD_API halyard_status halyard_is_symmetric(const void* memory, size_t bytes);

/* A plain pointer to `rank`'s copy of `memory`, or NULL if it cannot be mapped here. Stores through it are outside the
 * contract: they can still land after the process that makes them has been declared failed. */
HALYARD_API halyard_status halyard_pointer_to(const void* memory, int rank, void** pointer);

HALYARD_END

#endif
