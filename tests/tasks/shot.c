/* One task: task_shot FOLDER STEPS MICROSECONDS-A-STEP STEPS-BETWEEN-SAVES
 *
 * Every step mixes a sum over all ranks into each rank's state, and the last sum goes to FOLDER/result-TASK. What each
 * process does is appended to FOLDER/trail. While FOLDER/hold-TASK exists, the task stands at three quarters. */
#define _DEFAULT_SOURCE
#include <fcntl.h>
#include <halyard.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static int task, rank, trail;
static uint32_t incarnation;

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

static void note(const char* event, uint64_t step) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  dprintf(trail, "%s %ld.%09ld %d %d %" PRIu32 " %s %" PRIu64 " %d\n", event, now.tv_sec, now.tv_nsec, task, rank,
          incarnation, getenv("TEST_MACHINE"), step, getpid());
}

static void write_result(int64_t sum) {
  char name[64], unfinished[64];
  snprintf(name, sizeof name, "result-%d", task);
  snprintf(unfinished, sizeof unfinished, "unfinished-XXXXXX");
  const int file = mkstemp(unfinished);
  if (dprintf(file, "%" PRId64, sum) < 0 || close(file) != 0 || rename(unfinished, name) != 0) exit(1);
}

int main(int count, char** words) {
  const char* own_task = getenv("HALYARD_TASK");
  const char* own_rank = getenv("HALYARD_RANK");
  if (count != 5 || !own_task || !own_rank || chdir(words[1]) != 0) return 2;
  const uint64_t steps = strtoull(words[2], NULL, 10);
  task = atoi(own_task);
  rank = atoi(own_rank);
  trail = open("trail", O_WRONLY | O_APPEND | O_CREAT, 0600);
  halyard_file_ignore("trail");
  char hold[64];
  snprintf(hold, sizeof hold, "hold-%d", task);
  note("started", 0);
  must(halyard_init_resilient(NULL));
  must(halyard_incarnation(&incarnation));
  note("joined", 0);

  int64_t state = task + rank, sum = 0;
  halyard_checkpoint checkpoint;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = strtoull(words[4], NULL, 10)};
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "state", &state, sizeof state));
  halyard_status status = HALYARD_OK;
  uint64_t step = 0;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    note("resumed", step);
    for (; step < steps && !status; step++) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status && step == steps * 3 / 4 && access(hold, F_OK) == 0) {
        status = halyard_checkpoint_wait(checkpoint);
        if (!status) note("held", step);
        while (!status && access(hold, F_OK) == 0) usleep(10000);
      }
      usleep((useconds_t)atoi(words[3]));
      if (!status) status = halyard_allreduce(HALYARD_WORLD, &state, &sum, 1, HALYARD_INT64, HALYARD_SUM);
      state = (state * 31 + sum + (int64_t)step) % 1000003;
    }
    if (!status) status = halyard_allreduce(HALYARD_WORLD, &state, &sum, 1, HALYARD_INT64, HALYARD_SUM);
    if (!status && rank == 0) write_result(sum);
  }
  must(status);
  must(halyard_finalize());
  note("finished", steps);
}
