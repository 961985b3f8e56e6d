/* Each step appends to two files: by a call of fopen, and through a table of calls. Rank 1 dies once. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>

typedef FILE* Opener(const char*, const char*);
Opener* table[] = {fopen};
#ifdef TAKES_THE_ADDRESS
Opener* opener_of(const char* name) { return *name == '|' ? popen : fopen; }
#endif

static int append(FILE* file) { return !file || fputs("line\n", file) < 0 || fclose(file); }

int main(void) {
  int rank = 0;
  uint32_t incarnation = 0;
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint = NULL;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 5};
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 2;
  halyard_status status = HALYARD_OK;
  while (halyard_checkpoint_loop(checkpoint, &status, &step))
    for (; step < 12 && !status; step++) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status) status = halyard_checkpoint_wait(checkpoint);
      if (!status && rank == 0 && (append(fopen("called", "a")) || append(table[0]("tabled", "a")))) return 3;
      if (!status) status = halyard_barrier(HALYARD_WORLD);
      if (rank == 1 && incarnation == 0 && step == 8) raise(SIGKILL);
    }
  return status || halyard_finalize();
}
