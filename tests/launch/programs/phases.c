/* Runs two jobs in turn. Job N steps, recovering from failures, until the file FOLDER/stop.N exists.
 *
 *   phases FOLDER [named] [apart] [skips] [resumes]
 *
 *   named   each job has a HALYARD_JOB_NAME
 *   apart   each is started from its own place in the code, and not from a loop
 *   skips   a replacement leaves out a job that has ended
 *   resumes there is only job 1, and job 2's place in the code is where a replacement may take it up
 */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "halyard.h"

static char** arguments;

static int has(const char* word) {
  for (char** each = arguments; *each; ++each)
    if (strcmp(*each, word) == 0) return 1;
  return 0;
}

static void require(halyard_status status) {
  if (status == HALYARD_OK) return;
  fprintf(stderr, "%s\n", halyard_last_error()->message);
  exit(9);
}

static void run_job(int job) {
  char stop[4096], ended[4096];
  snprintf(stop, sizeof stop, "%s/stop.%d", arguments[1], job);
  snprintf(ended, sizeof ended, "%s/ended.%d", arguments[1], job);
  if (has("skips") && access(ended, F_OK) == 0) return;
  if (has("resumes") && job == 2) snprintf(stop, sizeof stop, "%s/stop.%d", arguments[1], job = 1);
  if (has("named")) setenv("HALYARD_JOB_NAME", job == 1 ? "first" : "second", 1);
  int rank = 0, ranks = 0;
  require(halyard_init_resilient(NULL));
  require(halyard_rank(&rank));
  require(halyard_size(&ranks));
  for (int stops = 0, fresh = 1; !stops; usleep(2000)) {
    const int64_t mine[2] = {job, access(stop, F_OK) == 0};
    int64_t sums[2] = {0, 0};
    halyard_status status = halyard_allreduce(HALYARD_WORLD, mine, sums, 2, HALYARD_INT64, HALYARD_SUM);
    if (status == HALYARD_OK && sums[0] != (int64_t)job * ranks) puts("WRONG");
    if (status == HALYARD_OK && fresh) printf("rank %d is stepping in job %d\n", rank, job);
    fresh = status != HALYARD_OK;
    stops = !fresh && sums[1] > 0;
    while (status == HALYARD_PEER_FAILED && (status = halyard_recover(HALYARD_WORLD)) != HALYARD_OK) usleep(100000);
    require(status);
  }
  require(halyard_finalize());
  if (has("resumes")) exit(0);
  fclose(fopen(ended, "w"));
}

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  arguments = argv;
  if (has("apart")) {
    run_job(1);
    run_job(2);
  } else {
    for (volatile int job = 1; job <= 2; ++job) run_job(job); /* so that the loop is not unrolled */
  }
  return 0;
}
