/* A checkpoint loop that never ends, and reports its saves. */
#include <halyard.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
  if (halyard_init_resilient(NULL)) return 1;
  int rank;
  uint32_t incarnation;
  halyard_rank(&rank);
  halyard_incarnation(&incarnation);
  uint64_t sum = 0, step;
  halyard_checkpoint c;
  halyard_status status;
  halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 20};
  halyard_checkpoint_create(HALYARD_WORLD, &options, &c);
  halyard_checkpoint_add(c, "sum", &sum, sizeof sum);
  while (halyard_checkpoint_loop(c, &status, &step))
    for (; !status; ++step, sum += step, usleep(20000)) {
      status = halyard_checkpoint_step(c, step);
      if (!status) status = halyard_barrier(HALYARD_WORLD);
      halyard_checkpoint_info info = {.size = sizeof info};
      halyard_checkpoint_get_info(c, &info);
      if (!status && rank == 0 && step % 20 == 19 && info.saves)
        fprintf(stderr, "incarnation %u saved step %lu, hosts_lost %d\n", incarnation, info.saved_step,
                info.hosts_lost);
    }
  return 1;
}
