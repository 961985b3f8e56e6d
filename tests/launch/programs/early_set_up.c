/* Says how far it has come, and steps until the file STOP exists.
 *
 *   early_set_up late STOP         does not ask for an early set-up
 *   early_set_up early STOP        does
 *   early_set_up file STOP FILE    does, and rank 0 opens FILE in its set-up
 */
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "halyard.h"

int main(int argc, char** argv) {
  const halyard_init_options options = {.size = sizeof options, .early_set_up = strcmp(argv[1], "late") != 0};
  int rank = 0;
  if (halyard_init(&options) || halyard_rank(&rank)) return 9;
  printf("has joined\n");
  FILE* file = NULL;
  if (argc > 3 && rank == 0 && halyard_file_open(argv[3], &file)) return 9;
  if (file) printf("has opened\n");

  static int64_t stop;
  const halyard_checkpoint_options of_checkpoint = {.size = sizeof of_checkpoint};
  halyard_checkpoint checkpoint = NULL;
  if (halyard_checkpoint_create(HALYARD_WORLD, &of_checkpoint, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "stop", &stop, sizeof stop))
    return 9;
  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    printf("is stepping as %d\n", (int)getpid());
    for (; !stop && status == HALYARD_OK; usleep(2000)) {
      const int64_t mine = access(argv[2], F_OK) == 0;
      status = halyard_allreduce(HALYARD_WORLD, &mine, &stop, 1, HALYARD_INT64, HALYARD_SUM);
    }
  }
  if (file) fclose(file);
  return status || halyard_finalize() ? 9 : 0;
}
