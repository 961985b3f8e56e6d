/* usage: shots GROUPS STOP_FILE [world-halo | earlier-group | earlier-halo]
 * Divides the job into equal groups of consecutive ranks, as a survey does for its shots. Each group steps until the
 * file exists. A rank prints a line at its first step, and exits on an error. It can first make a halo object with no
 * edges on the world. Or it can make and destroy a group, or a halo object on the world, that joins it to the rank that
 * is as far from the other end. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int rank;
static uint32_t incarnation;

static halyard_status step_until_stopped(halyard_group group, const char* stop_file) {
  for (int first = 1;; first = 0) {
    const int32_t seen = access(stop_file, F_OK) == 0;
    int32_t stop;
    const halyard_status status = halyard_allreduce(group, &seen, &stop, 1, HALYARD_INT32, HALYARD_MAX);
    if (status != HALYARD_OK) return status;
    if (stop) return halyard_barrier(group);
    if (first) printf("rank %d incarnation %u steps as %d\n", rank, incarnation, getpid());
    usleep(10000);
  }
}

static halyard_status meet_opposite_rank(const char* variant, int opposite) {
  if (strcmp(variant, "earlier-group") == 0) {
    const int pair[2] = {rank < opposite ? rank : opposite, rank < opposite ? opposite : rank};
    halyard_group group;
    const halyard_status status = halyard_group_create(pair, 2, 0, &group);
    return status ? status : halyard_group_destroy(group);
  }
  if (strcmp(variant, "earlier-halo") != 0) return HALYARD_OK;
  const halyard_edge edge = {.member = opposite, .send_bytes = 8, .receive_bytes = 8};
  halyard_halo halo;
  const halyard_status status = halyard_halo_create(HALYARD_WORLD, &edge, 1, &halo);
  return status ? status : halyard_halo_destroy(halo);
}

int main(int count, char** arguments) {
  setvbuf(stdout, NULL, _IOLBF, 0);
  const halyard_init_options options = {.size = sizeof options, .set_up_despite_failure = 1};
  int size, members[64];
  if (count < 3 || halyard_init(&options) || halyard_rank(&rank) || halyard_size(&size) ||
      halyard_incarnation(&incarnation))
    return 1;
  const int group_size = size / atoi(arguments[1]);
  if (group_size > 64) return 1;
  for (int member = 0; member < group_size; ++member) members[member] = rank / group_size * group_size + member;
  const char* variant = count > 3 ? arguments[3] : "";
  if (meet_opposite_rank(variant, size - 1 - rank)) return 1;
  halyard_group group;
  if (halyard_group_create(members, group_size, 0, &group)) return 1;
  halyard_halo halo;
  if (strcmp(variant, "world-halo") == 0 && halyard_halo_create(HALYARD_WORLD, NULL, 0, &halo)) return 1;

  halyard_status status = step_until_stopped(group, arguments[2]);
  if (status == HALYARD_OK) printf("rank %d finished\n", rank);
  if (status == HALYARD_OK) status = halyard_finalize();
  if (status == HALYARD_OK)
    printf("rank %d finalized\n", rank);
  else
    printf("rank %d: %s\n", rank, halyard_last_error()->message);
  return status != HALYARD_OK;
}
