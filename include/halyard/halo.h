/* The halo exchange. The object owns its buffers and counters. Each step is:
 *
 *   fill each outbox;  halyard_halo_start;  compute;  halyard_halo_wait;  read each inbox
 *
 * or, with fewer copies:
 *
 *   halyard_halo_start_with(pack);  compute;  halyard_halo_wait_with(unpack)
 *
 * Its calls fail if any member of the group has failed, not only a neighbour. One thread at a time may use an
 * object. */
#ifndef HALYARD_HALO_H
#define HALYARD_HALO_H

#include "halyard/group.h"
#include "halyard/status.h"

HALYARD_BEGIN

typedef struct halyard_halo_s* halyard_halo;

/* An edge's member at an open end of a grid, like MPI_PROC_NULL. Nothing is sent along such an edge. Its outbox may be
 * written, and its inbox holds zeros. */
#define HALYARD_NO_MEMBER (-1)

/* The exchange with one neighbour. The neighbour's edge back to this member has the two tags, and the two sizes,
 * swapped. Tags tell apart several edges between the same two members. Either size may be zero, and a member may be its
 * own neighbour. */
typedef struct halyard_edge {
  int member;
  int send_tag;
  int receive_tag;
  size_t send_bytes;
  size_t receive_bytes;
} halyard_edge;

/* Collective over the group. Connects to the neighbours. If an edge is wrong or has no match, the call fails at every
 * member. */
HALYARD_API halyard_status halyard_halo_create(halyard_group group, const halyard_edge* edges, size_t count,
                                               halyard_halo* halo);

/* What an edge's strips hold. A complex number is two reals. */
typedef enum halyard_strip_type {
  HALYARD_STRIP_BYTES = 0,
  HALYARD_STRIP_FLOAT,
  HALYARD_STRIP_DOUBLE
} halyard_strip_type;

/* As halyard_halo_create, with an entry of `types` for each edge. Both ends of an edge give the same type. Strips of
 * floats and doubles may then be compressed between hosts, which changes no bit: see HALYARD_COMPRESS. Each value is
 * predicted from the values that were at its place in the edge's earlier strips, so keep each cell at one place. */
HALYARD_API halyard_status halyard_halo_create_typed(halyard_group group, const halyard_edge* edges,
                                                     const halyard_strip_type* types, size_t count, halyard_halo* halo);
/* As halyard_halo_create_typed, with an entry of `bits` for each edge too: 0 to keep its strips exact, or 2 to 15 to
 * round them, so that they compress better. Both ends give the same number. A finite value then arrives changed by at
 * most 2^-bits of the strip's largest finite magnitude, or by half the smallest normal number if that is more. NaNs and
 * infinities arrive as they are. What arrives depends on the strip alone: not on hosts, settings or restarts. */
HALYARD_API halyard_status halyard_halo_create_rounded(halyard_group group, const halyard_edge* edges,
                                                       const halyard_strip_type* types, const int* bits, size_t count,
                                                       halyard_halo* halo);
/* Collective over the group. The object is gone whatever the status. */
HALYARD_API halyard_status halyard_halo_destroy(halyard_halo halo);

/* Where to write the strip that the next start sends along `edge`. It is the same memory at every step, and keeps its
 * contents. So a program may ask once, as with MPI's persistent requests, or after each wait. */
HALYARD_API halyard_status halyard_halo_outbox(halyard_halo halo, size_t edge, void** strip);
/* Begins a step: sends every outbox to its neighbour, and does not wait for the neighbours' strips. A start or a
 * wait that is refused breaks the object for good: this member's later exchanges return HALYARD_MISMATCH, and so do
 * the others' once they need a step that it has not started. */
HALYARD_API halyard_status halyard_halo_start(halyard_halo halo);
/* Returns when every neighbour's strip of this step has arrived. It returns HALYARD_MISMATCH if a neighbour has
 * destroyed the object, or called halyard_finalize, without starting this step. */
HALYARD_API halyard_status halyard_halo_wait(halyard_halo halo);
/* If every neighbour's strip has arrived, it completes the step as a wait does, and sets `done` to 1. Otherwise it sets
 * `done` to 0. It does not block. Once `done` has been 1, and until the next start, a test or a wait returns at
 * once. */
HALYARD_API halyard_status halyard_halo_test(halyard_halo halo, int* done);
/* The strip that the latest wait received along `edge`. It may be read until the next start. It is the same memory at
 * every step, so a program may keep the pointer. */
HALYARD_API halyard_status halyard_halo_inbox(halyard_halo halo, size_t edge, const void** strip);

/* These three are halyard_halo_start, _wait and _test, but they lend the object's own buffers to a function of yours,
 * in place of the outboxes and inboxes. That saves up to one copy of each strip at each end. A start of either kind
 * goes with a wait or a test of either kind.
 *
 * The function is called on the calling thread, once for each strip that is not empty, of each edge that has a
 * neighbour, in an order that the library chooses. `strip` is aligned to 16 bytes, and must not be used after the
 * function has returned. The function may not call halyard_finalize or use any halo object.
 *
 * `pack` writes the whole strip, whose earlier contents mean nothing. `unpack` gets each strip once, when all have
 * arrived, and halyard_halo_inbox is then refused for that step. If the call fails, it may have got only some. */
typedef void (*halyard_pack)(size_t edge, void* strip, size_t bytes, void* argument);
typedef void (*halyard_unpack)(size_t edge, const void* strip, size_t bytes, void* argument);
HALYARD_API halyard_status halyard_halo_start_with(halyard_halo halo, halyard_pack pack, void* argument);
HALYARD_API halyard_status halyard_halo_wait_with(halyard_halo halo, halyard_unpack unpack, void* argument);
HALYARD_API halyard_status halyard_halo_test_with(halyard_halo halo, halyard_unpack unpack, void* argument, int* done);
/* The same as halyard_halo_wait_with, but `unpack` may get a strip before the others have arrived, which shortens a
 * step between hosts. So the order can differ from run to run. The function must not wait for other ranks. */
HALYARD_API halyard_status halyard_halo_wait_each(halyard_halo halo, halyard_unpack unpack, void* argument);

/* Returns when the strips that this member has sent have landed. The exchange never needs it, and halyard_quiet does
 * not cover them. */
HALYARD_API halyard_status halyard_halo_quiet(halyard_halo halo);

/* Proposes a place on a 3-D grid for each member, such that neighbours share a host where they can. Zeros in `shape`
 * are filled in. members[x + shape[0] * (y + shape[1] * z)] is set to the member at (x, y, z), so `members` must have
 * room for the whole group. It needs no communication, and gives every member, and every incarnation, the same
 * answer. */
HALYARD_API halyard_status halyard_grid_propose(halyard_group group, int shape[3], int* members);

HALYARD_END

#endif
