#!/usr/bin/env python3
"""A program has the `will_rejoin` loop of docs/api.md. In its set-up rank 0 reads the sources from the standard input, a small file, up to its end.
Rank 1 is killed once.

"After a restart rank 0 reads the same standard input from its beginning, or the job fails", so the result must be 600. CONTROL=1 kills rank 0, which
is then a new process.
"""
from common import CONTROL, compile_c, sandbox, shell, verdict, write
sandbox()
compile_c("solve", r"""
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static long sources, total;
static int rank, victim;
static halyard_checkpoint checkpoint;
static halyard_status set_up(void) {
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 10};
  halyard_status status = halyard_rank(&rank);
  sources = total = 0;
  for (long each; rank == 0 && scanf("%ld", &each) == 1;) sources += each;
  if (!status) status = halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint);
  return status ? status : halyard_checkpoint_add(checkpoint, "total", &total, sizeof total);
}
static halyard_status run_from_checkpoint(void) {
  uint64_t step;
  uint32_t incarnation;
  halyard_status status = halyard_incarnation(&incarnation);
  while (halyard_checkpoint_loop(checkpoint, &status, &step))
    for (; step < 100 && !status; step++) {
      if (rank == victim && incarnation == 0 && step == 57) raise(SIGKILL);
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status) status = halyard_barrier(HALYARD_WORLD);
      total += sources, usleep(2000);
    }
  return status;
}
int main(int count, char** words) {
  victim = atoi(words[1]);
  const halyard_init_options options = {.size = sizeof options, .will_rejoin = 1};
  halyard_status status;
  for (status = halyard_init(&options);; status = halyard_rejoin()) {
    if (status == HALYARD_OK) status = set_up();
    if (status == HALYARD_OK) status = run_from_checkpoint();
    if (status != HALYARD_PEER_FAILED) break;
  }
  if (!status && rank == 0) printf("total %ld\n", total);
  return status || halyard_finalize();
}""")
write("sources", "1 2 3\n")
status, output = shell(f"halyard run -n 2 --restarts 3 -- ./solve {0 if CONTROL else 1} <sources")
totals = [line for line in output.splitlines() if line.startswith("total")]
if status is None or (CONTROL and status != 0):
    verdict(2, f"the job ended with {status}")
verdict(int(status == 0 and totals != ["total 600"]), f"status {status}, and {totals}, for 600")
