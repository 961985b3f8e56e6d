/* Programs for edges_test.py, whose checkpoint loops follow each other or nest. The first argument chooses one.
 * Each ends with status 0 if all is well. */
#define _POSIX_C_SOURCE 200809L
#include <fcntl.h>
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const int kRanks[] = {0, 1, 2, 3};
static int rank;
static uint32_t incarnation;

static void must(halyard_status status) {
  if (status == HALYARD_OK) return;
  printf("rank %d: %s\n", rank, halyard_last_error()->message);
  fflush(stdout);
  halyard_abort(1);
  _exit(1);
}

static halyard_checkpoint create(halyard_group group, const char* description, uint64_t interval) {
  const halyard_checkpoint_options options = {
      .size = sizeof options, .description = description, .interval_steps = interval};
  halyard_checkpoint checkpoint;
  must(halyard_checkpoint_create(group, &options, &checkpoint));
  return checkpoint;
}

/* The first shot runs on all four ranks, and the second on pairs. Rank 0 leaves the first loop first, and dies. */
static void regrouped(void) {
  const char* const ended = getenv("ENDED");
  for (int shot = incarnation > 0 && access(ended, F_OK) == 0; shot < 2; ++shot) {
    const int members = shot == 0 ? 4 : 2;
    halyard_group group;
    must(halyard_group_create(&kRanks[rank - rank % members], members, shot, &group));
    const halyard_checkpoint checkpoint = create(group, shot == 0 ? "first" : "second", 0);
    halyard_status status = HALYARD_OK;
    for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) status = halyard_barrier(group);
    must(status);
    if (shot == 0 && rank == 0) close(creat(ended, 0600)), raise(SIGKILL);
    must(halyard_checkpoint_destroy(checkpoint));
    must(halyard_group_destroy(group));
  }
}

/* A loop over shots saves every second one, and each has a loop of its own. A failure sends all back by one shot. */
static void nested(void) {
  halyard_group group;
  must(halyard_group_create_within(HALYARD_WORLD, kRanks, 3, 0, &group));
  const halyard_checkpoint outer = create(HALYARD_WORLD, "survey", 2);
  halyard_status status = HALYARD_OK;
  for (uint64_t shot; halyard_checkpoint_loop(outer, &status, &shot);) {
    for (; shot < 4 && status == HALYARD_OK; ++shot) {
      status = halyard_checkpoint_step(outer, shot);
      if (status != HALYARD_OK) break;
      if (rank == 1 && incarnation == 0 && shot == 3) halyard_checkpoint_wait(outer), raise(SIGKILL);
      const halyard_checkpoint inner = create(group, (const char*[]){"0", "1", "2", "3"}[shot], 0);
      for (uint64_t step; halyard_checkpoint_loop(inner, &status, &step);) status = halyard_barrier(group);
      must(halyard_checkpoint_destroy(inner));
    }
  }
  must(status);
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  must(halyard_init_resilient(NULL));
  must(halyard_rank(&rank));
  must(halyard_incarnation(&incarnation));
  if (strcmp(argv[1], "regrouped") == 0) regrouped();
  if (strcmp(argv[1], "nested") == 0) nested();
  must(halyard_finalize());
  return 0;
}
