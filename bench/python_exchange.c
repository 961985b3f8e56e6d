/* The C side of python_exchange.py: the same three exchanges, on the same objects. Each returns 0 if all was right. */
#include <halyard.h>
#include <string.h>

enum { kStrips = 6, kWords = 8192, kCells = 32, kGhost = 8, kPadded = kCells + 2 * kGhost };

int grid_steps(halyard_grid grid, double (*u)[kPadded][kPadded], int first, int end) {
  for (int step = first; step < end; ++step) {
    u[kGhost][kGhost][kGhost] = step;
    if (halyard_grid_start(grid, NULL, 0) || halyard_grid_wait(grid)) return 1;
    if (u[kGhost + kCells][kGhost][kGhost] != step) return 1;
  }
  return 0;
}

int halo_steps(halyard_halo halo, double* strip, int first, int end) {
  for (int step = first; step < end; ++step) {
    strip[kWords - 1] = step;
    for (int edge = 0; edge < kStrips; ++edge) {
      void* outbox = NULL;
      if (halyard_halo_outbox(halo, edge, &outbox)) return 1;
      memcpy(outbox, strip, kWords * sizeof *strip);
    }
    if (halyard_halo_start(halo) || halyard_halo_wait(halo)) return 1;
    for (int edge = 0; edge < kStrips; ++edge) {
      const void* inbox = NULL;
      if (halyard_halo_inbox(halo, edge, &inbox) || ((const double*)inbox)[kWords - 1] != step) return 1;
    }
  }
  return 0;
}

int put_steps(double (*inboxes)[kStrips][kWords], uint64_t* signals, double* strip, int peer, int first, int end) {
  for (int step = first; step < end; ++step) {
    strip[kWords - 1] = step;
    for (int edge = 0; edge < kStrips; ++edge)
      if (halyard_put_signal(HALYARD_DEFAULT_CONTEXT, inboxes[step % 2][edge], strip, kWords * sizeof *strip,
                             &signals[step % 2], 1, HALYARD_SIGNAL_ADD, peer))
        return 1;
    if (halyard_wait(&signals[step % 2], HALYARD_GE, kStrips * (step / 2 + 1ULL), NULL, NULL)) return 1;
    for (int edge = 0; edge < kStrips; ++edge)
      if (inboxes[step % 2][edge][kWords - 1] != step) return 1;
  }
  return 0;
}
