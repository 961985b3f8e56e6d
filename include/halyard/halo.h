/* The halo exchange. The object owns its buffers and counters, and alternates them by step:
 *
 *   fill each outbox;  halyard_halo_start;  compute;  halyard_halo_wait;  read each inbox
 *
 * Its calls depend on the whole group. One thread at a time may use an object. */
#ifndef HALYARD_HALO_H
#define HALYARD_HALO_H

#include "halyard/group.h"
#include "halyard/status.h"

HALYARD_BEGIN

typedef struct halyard_halo_s* halyard_halo;

/* One neighbour. Its edge back to this member has the two tags, and the two sizes, swapped. Tags tell apart several
 * edges between the same two members. Either size may be zero, and a member may be its own neighbour. */
typedef struct halyard_edge {
  int member;
  int send_tag;
  int receive_tag;
  size_t send_bytes;
  size_t receive_bytes;
} halyard_edge;

/* Collective over the group. Opens the paths to the neighbours. If an edge is wrong or has no match, the call fails
 * at every member. */
HALYARD_API halyard_status halyard_halo_create(halyard_group group, const halyard_edge* edges, size_t count,
                                               halyard_halo* halo);
/* Collective over the group. The object is gone whatever the status. */
HALYARD_API halyard_status halyard_halo_destroy(halyard_halo halo);

/* Where to write the strip that the next start sends along `edge`. Ask again at each step, after the wait. */
HALYARD_API halyard_status halyard_halo_outbox(halyard_halo halo, size_t edge, void** strip);
HALYARD_API halyard_status halyard_halo_start(halyard_halo halo);
/* Returns when every neighbour's strip of this step has arrived. */
HALYARD_API halyard_status halyard_halo_wait(halyard_halo halo);
/* The strip that the latest wait received along `edge`. It may be read until the next start. */
HALYARD_API halyard_status halyard_halo_inbox(halyard_halo halo, size_t edge, const void** strip);
/* Returns when the strips that this member has sent have landed. The exchange never needs it, and halyard_quiet does
 * not cover them. */
HALYARD_API halyard_status halyard_halo_quiet(halyard_halo halo);

/* Proposes a place on a 3-D grid for each member, such that neighbours share a host where they can. Zeros in `shape`
 * are filled in. members[x + shape[0] * (y + shape[1] * z)] is set to the member at (x, y, z), and has room for the
 * whole group. It needs no communication, and gives every member, and every replacement, the same answer. */
HALYARD_API halyard_status halyard_grid_propose(halyard_group group, int shape[3], int* members);

HALYARD_END

#endif
