/* Groups of ranks, and their collective calls.
 *
 * Members make a group's collective calls in the same order, one at a time. Different groups are independent, and may
 * be used from different threads at once. A "member" is a position in the group; a "rank" is always a rank of the job.
 * Members that make different calls, or give different sizes, all get HALYARD_MISMATCH, and no data is changed. They
 * also get it if one has destroyed the group, or has called halyard_finalize.
 *
 * A mismatch breaks the group for good, and so does a call that any member has had refused: every later collective call
 * on it returns HALYARD_MISMATCH, so no member can go on a call behind. A refused creation, or a handle that names
 * nothing, breaks all the process's groups. A refused halyard_free or destruction breaks nothing.
 */
#ifndef HALYARD_GROUP_H
#define HALYARD_GROUP_H

#include "halyard/status.h"

HALYARD_BEGIN

typedef struct halyard_group_s* halyard_group;
#define HALYARD_WORLD ((halyard_group)0)

/* Collective over `ranks` alone, which each of them lists in the same order. Groups with the same list are told apart
 * by `tag`, and those with the same tag too by the order in which they are made.
 *
 * A member that gives a different list or tag cannot be told apart from one that is late. Once any member has waited
 * for HALYARD_STARTUP_TIMEOUT, all that have waited for 2 s get HALYARD_TIMED_OUT, which names the rank that each
 * was waiting for. No member has the group then. To wait longer, call it again. It comes sooner if every thread of the
 * job is waiting for another, or if a member has called halyard_finalize, after which calling again returns
 * HALYARD_MISMATCH. A process that has been refused a creation can make no more: those that list it return
 * HALYARD_MISMATCH at all their members. */
HALYARD_API halyard_status halyard_group_create(const int* ranks, size_t count, uint64_t tag, halyard_group* group);
/* As halyard_group_create, but the new group also breaks whenever `parent` does. Use it if some members would
 * give up this group's work after an error in `parent`, since the others would otherwise go on waiting for them. */
HALYARD_API halyard_status halyard_group_create_within(halyard_group parent, const int* ranks, size_t count,
                                                       uint64_t tag, halyard_group* group);
/* Destroying a group needs no other member, and works after a failure. Destroy the group's halo objects first. */
HALYARD_API halyard_status halyard_group_destroy(halyard_group group);

HALYARD_API halyard_status halyard_group_size(halyard_group group, int* members);
/* The caller's position in the group. */
HALYARD_API halyard_status halyard_group_member(halyard_group group, int* member);
HALYARD_API halyard_status halyard_group_rank_of(halyard_group group, int member, int* rank);

/* Returns once every member has called it. Unlike halyard_barrier, it does not wait for earlier writes to land. */
HALYARD_API halyard_status halyard_sync(halyard_group group);
/* Completes the default context's operations with the group's members, then syncs. If it fails, it leaves those
 * operations as a failed halyard_quiet does. */
HALYARD_API halyard_status halyard_barrier(halyard_group group);

/* The buffers of broadcasts, gathers and reductions need not be symmetric. A call takes O(log members) steps, but data
 * with tens of KiB for each member goes round a ring of them. `root` is a member, whose buffer is only read. */
HALYARD_API halyard_status halyard_broadcast(halyard_group group, void* data, size_t bytes, int root);
HALYARD_API halyard_status halyard_allgather(halyard_group group, const void* mine, void* all, size_t bytes);

/* Folds `count` elements of `from` into those of `into`. It must be associative and commutative. */
typedef void (*halyard_combine)(void* into, const void* from, size_t count, void* argument);

/* Reduces with `combine`. Every member gets a result that is equal bit for bit. It is the same on any number of
 * hosts, if each has a run of ranks, as under `halyard run`. `result` may equal `mine`. */
HALYARD_API halyard_status halyard_allreduce_with(halyard_group group, const void* mine, void* result, size_t count,
                                                  size_t element_bytes, halyard_combine combine, void* argument);

typedef enum halyard_datatype {
  HALYARD_INT32 = 0,
  HALYARD_UINT32,
  HALYARD_INT64,
  HALYARD_UINT64,
  HALYARD_FLOAT,
  HALYARD_DOUBLE
} halyard_datatype;
typedef enum halyard_reduction { HALYARD_SUM = 0, HALYARD_MIN, HALYARD_MAX } halyard_reduction;

/* If an element is a NaN at any member, its sum, minimum and maximum are all NaN. */
HALYARD_API halyard_status halyard_allreduce(halyard_group group, const void* mine, void* result, size_t count,
                                             halyard_datatype type, halyard_reduction reduction);

/* Whether this process has been evicted from the job, or has left it, as it does when it was paused for too long,
 * cannot reach a majority, or still waits in a call 0.5 s after a restart has begun. Such a process can only exit, or
 * call halyard_rejoin. */
HALYARD_API halyard_status halyard_is_out(int* out);

HALYARD_END

#endif
