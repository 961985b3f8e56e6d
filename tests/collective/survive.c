/* Each rank passes a running total round a ring, and rank 1 dies half way. The others keep their processes. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

#define TRY(call)                              \
  do {                                         \
    const halyard_status status_ = (call);     \
    if (status_ != HALYARD_OK) return status_; \
  } while (0)

enum { kSteps = 1000 };

static int rank;
static uint32_t incarnation;
static halyard_halo halo;

static halyard_status set_up(void) {
  int ranks;
  TRY(halyard_rank(&rank));
  TRY(halyard_size(&ranks));
  TRY(halyard_incarnation(&incarnation));
  const halyard_edge edges[] = {{(rank + 1) % ranks, 0, 1, sizeof(long), 0},
                                {(rank + ranks - 1) % ranks, 1, 0, 0, sizeof(long)}};
  return halyard_halo_create(HALYARD_WORLD, edges, 2, &halo);
}

/* Its checkpoint is the beginning. */
static halyard_status run_from_checkpoint(long* total) {
  *total = 0;
  for (int step = 0; step < kSteps; ++step) {
    if (rank == 1 && incarnation == 0 && step == kSteps / 2) raise(SIGKILL);
    void* out;
    const void* in;
    TRY(halyard_halo_outbox(halo, 0, &out));
    *(long*)out = *total + 1;
    TRY(halyard_halo_start(halo));
    TRY(halyard_halo_wait(halo));
    TRY(halyard_halo_inbox(halo, 1, &in));
    *total = *(const long*)in;
  }
  return halyard_barrier(HALYARD_WORLD);
}

static halyard_status survive(long* total) {
  const halyard_init_options options = {.size = sizeof options, .will_rejoin = 1};
  for (halyard_status status = halyard_init(&options);; status = halyard_rejoin()) {
    if (status == HALYARD_OK) status = set_up();
    if (status == HALYARD_OK) status = run_from_checkpoint(total);
    if (status != HALYARD_PEER_FAILED) return status;
  }
}

int main(void) {
  long total = 0;
  if (survive(&total) != HALYARD_OK || halyard_finalize() != HALYARD_OK) {
    fprintf(stderr, "rank %d: %s\n", rank, halyard_last_error()->message);
    return 1;
  }
  return total == kSteps ? 0 : 1;
}
