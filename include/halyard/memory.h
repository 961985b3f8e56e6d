/* Symmetric memory: the same object on every rank, which a peer names by its own local address. */
#ifndef HALYARD_MEMORY_H
#define HALYARD_MEMORY_H

#include "halyard/status.h"

HALYARD_BEGIN

/* Allocates from the symmetric heap. Collective over the job, with equal arguments everywhere. The memory is zero
 * before any peer can write to it. `alignment` is a power of two up to 1 GiB, or 0 for a cache line. Heaps may differ
 * in size. If any has no room, every rank gets HALYARD_HEAP_FULL. */
HALYARD_API halyard_status halyard_alloc(size_t bytes, size_t alignment, void** memory);

/* Frees memory from halyard_alloc. Collective over the job. It first completes every rank's writes on the default
 * context. NULL frees nothing, and waits for nobody. */
HALYARD_API halyard_status halyard_free(void* memory);

/* The size that `memory` was allocated with. */
HALYARD_API halyard_status halyard_allocation_size(const void* memory, size_t* bytes);

/* Makes existing memory symmetric until halyard_finalize. Collective, with equal sizes everywhere, and
 * addresses that are equal modulo 8. */
HALYARD_API halyard_status halyard_register(void* memory, size_t bytes);

/* HALYARD_OK if the whole range lies in one symmetric region, else HALYARD_INVALID_ARGUMENT. */
HALYARD_API halyard_status halyard_is_symmetric(const void* memory, size_t bytes);

/* A plain pointer to `rank`'s copy of `memory`, or NULL if it cannot be mapped here. If a process that has been given
 * one is declared failed while it lives, `rank` cuts its mapping off, or kills it: where userfaultfd is refused, or if
 * the pointer has been the local buffer of a transfer over a socket. */
HALYARD_API halyard_status halyard_pointer_to(const void* memory, int rank, void** pointer);

/* Sets `can` to whether halyard_pointer_to would give a pointer, without taking one. */
HALYARD_API halyard_status halyard_can_point_to(const void* memory, int rank, int* can);

HALYARD_END

#endif
