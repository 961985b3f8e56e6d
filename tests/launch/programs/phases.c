/* Runs two jobs in turn. Job N steps until the file FOLDER/stop.N exists.
 *
 *   phases FOLDER
 */
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "halyard.h"

static void require(halyard_status status) {
  if (status == HALYARD_OK) return;
  fprintf(stderr, "%s\n", halyard_last_error()->message);
  exit(9);
}

static void run_job(const char* folder, int job) {
  char stop[4096];
  snprintf(stop, sizeof stop, "%s/stop.%d", folder, job);
  int rank = 0, ranks = 0;
  require(halyard_init(NULL));
  require(halyard_rank(&rank));
  require(halyard_size(&ranks));
  for (int stops = 0, fresh = 1; !stops; fresh = 0, usleep(2000)) {
    const int64_t mine[2] = {job, access(stop, F_OK) == 0};
    int64_t sums[2] = {0, 0};
    require(halyard_allreduce(HALYARD_WORLD, mine, sums, 2, HALYARD_INT64, HALYARD_SUM));
    if (sums[0] != (int64_t)job * ranks) puts("WRONG");
    if (fresh) printf("rank %d is stepping in job %d\n", rank, job);
    stops = sums[1] > 0;
  }
  require(halyard_finalize());
}

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  for (int job = 1; job <= 2; ++job) run_job(argv[1], job);
  return 0;
}
