/* Groups of ranks, their collective calls, and recovery.
 *
 * Members make a group's collective calls in the same order, one at a time. Different groups are independent, and may
 * be used from different threads at once. A "member" is a position in the group; a "rank" is always a rank of the job.
 * Members that make different calls, or give different sizes, all get HALYARD_MISMATCH, and nothing is changed. They
 * also get it if one has destroyed the group, or has called halyard_finalize.
 *
 * A call that returns HALYARD_INVALID_ARGUMENT has not met the others' calls. If they are making that call, its member
 * may now be a call behind. All then get HALYARD_MISMATCH, from every collective call on the group until
 * halyard_recover. Only halyard_free, halyard_halo_destroy and a group's creation can be repeated by one member alone.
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
 * for HALYARD_STARTUP_TIMEOUT, all those that are waiting get HALYARD_TIMED_OUT, and the error names the rank that each
 * was waiting for. No member has the group then. To wait longer, call it again. It comes sooner if every thread of the
 * job is waiting for another, or if a member has called halyard_finalize, after which calling again returns
 * HALYARD_MISMATCH. If a member goes on to use a group that it was refused, its later creations with that tag return
 * HALYARD_MISMATCH at all their members, until they have recovered a group that has them all. */
HALYARD_API halyard_status halyard_group_create(const int* ranks, size_t count, uint64_t tag, halyard_group* group);
/* As halyard_group_create, but the new group also breaks whenever `parent` does. Recover `parent` first, and then this
 * group. Use it if some members would leave this group's work to recover `parent`, since the other members would
 * otherwise wait for them for ever. A parent that has been destroyed needs no recovery. From this group's next one,
 * it breaks with that parent's own parent, if there is one. */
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

/* The buffers of broadcasts, gathers and reductions need not be symmetric. Each call takes O(log members) steps. `root`
 * is a member, whose buffer is only read. */
HALYARD_API halyard_status halyard_broadcast(halyard_group group, void* data, size_t bytes, int root);
HALYARD_API halyard_status halyard_allgather(halyard_group group, const void* mine, void* all, size_t bytes);

/* Folds `count` elements of `from` into those of `into`. It must be associative and commutative. */
typedef void (*halyard_combine)(void* into, const void* from, size_t count, void* argument);

/* Reduces with `combine`. Every member gets a result that is equal bit for bit. `result` may equal `mine`. */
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

/* Brings the group back after a failure. Collective, replacements included; entering it fails every other wait in the
 * group. When it returns HALYARD_OK the replacements have joined, every earlier write among the survivors has landed,
 * no write from before the recovery can land any more, and the group's halo objects and collectives are reset. Reset
 * your own signal words, then pass a barrier before any put.
 *
 * On HALYARD_PEER_FAILED another member has failed meanwhile: call it again, unless halyard_is_out says that this
 * process has been evicted. On HALYARD_TIMED_OUT no replacement came within HALYARD_STARTUP_TIMEOUT, or none can ever
 * come, which is reported at once. On HALYARD_MISMATCH with the cause HALYARD_CAUSE_LEFT in halyard_last_error, a
 * member has gone on to halyard_finalize. With any other cause the program has a mistake: the members' allocations or
 * halo objects differ, or a member has destroyed the group or waits for this one in another call. */
HALYARD_API halyard_status halyard_recover(halyard_group group);

/* Whether this process has been evicted from the job, or has left it, as it does when it was paused for too long or
 * cannot reach a majority. Such a process can only exit. */
HALYARD_API halyard_status halyard_is_out(int* out);

HALYARD_END

#endif
