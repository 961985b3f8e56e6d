/* frames MODE KILL: 30 steps, saved at every tenth, write the undeclared file "out", or "out-TASK". With KILL=1 the
 * first incarnation dies in step 17. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char** words) {
  char name[64] = "out";
  const char* task = getenv("HALYARD_TASK");
  if (task) sprintf(name, "out-%s", task);
  uint32_t incarnation;
  uint64_t step, state = 0;
  halyard_checkpoint checkpoint;
  halyard_status status;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 10};
  if (halyard_init_resilient(NULL) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 1;
  while (halyard_checkpoint_loop(checkpoint, &status, &step))
    for (; step < 30 && !status; step++) {
      status = halyard_checkpoint_step(checkpoint, step);
      usleep(10000);
      if (atoi(words[2]) && incarnation == 0 && step == 17 && (!task || !atoi(task)))
        halyard_checkpoint_wait(checkpoint), raise(SIGKILL);
      FILE* file;
      if (!strcmp(words[1], "header"))
        file = fopen(name, step ? "r+" : "w"), fprintf(file, "%08d frames\n", (int)step + 1), fclose(file);
      file = fopen(name, "a"), fprintf(file, "frame %d\n", (int)step), fclose(file);
    }
  return status || halyard_finalize();
}
