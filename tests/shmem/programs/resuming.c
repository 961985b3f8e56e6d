/* Each step counts under a lock and sums over teams, in a checkpoint loop. PE 1 crashes once, while it holds the lock.
 * WITH_MPI, the set-up broadcasts through MPI, and each step checks its sum there. */
#include <halyard.h>
#include <shmemx.h>
#include <signal.h>

#ifdef WITH_MPI
#include <mpi.h>
#endif

#include "shmem/check.h"

enum { kSteps = 40, kCrashStep = 27 };

static long lock, counter, sum;

int main(void) {
  shmem_init();
  long weight = 1;
#ifdef WITH_MPI
  MPI_Init(NULL, NULL);
  weight = shmem_my_pe() == 0 ? 2 : 0;
  MPI_Bcast(&weight, 1, MPI_LONG, 0, MPI_COMM_WORLD);
#endif
  shmem_team_t row, column;
  CHECK(shmem_team_split_2d(SHMEM_TEAM_WORLD, 2, NULL, 0, &row, NULL, 0, &column) == 0);
  long total = 0;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 5};
  halyard_checkpoint checkpoint;
  CHECK(!halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  CHECK(!halyard_checkpoint_add(checkpoint, "counter", &counter, sizeof counter));
  CHECK(!halyard_checkpoint_add(checkpoint, "total", &total, sizeof total));

  halyard_status status;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    CHECK((step > 0) == (shmemx_incarnation() > 0));
    for (; step < kSteps && !(status = halyard_checkpoint_step(checkpoint, step)); ++step) {
      if (step == kCrashStep && (status = halyard_checkpoint_wait(checkpoint))) break;
      shmem_set_lock(&lock);
      if (step == kCrashStep && shmem_my_pe() == 1 && shmemx_incarnation() == 0) raise(SIGKILL);
      shmem_p(&counter, shmem_g(&counter, 0) + 1, 0);
      shmem_clear_lock(&lock);
      const long part = weight * (long)step;
      sum = part;
      shmem_sum_reduce(row, &sum, &sum, 1);
      shmem_sum_reduce(column, &sum, &sum, 1);
      total += sum;
#ifdef WITH_MPI
      long by_mpi = 0;
      MPI_Allreduce(&part, &by_mpi, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
      CHECK(by_mpi == sum);
#endif
    }
  }
  CHECK(!status);
  if (shmem_my_pe() == 0) printf("counted %ld, total %ld\n", counter, total);
#ifdef WITH_MPI
  MPI_Finalize();
#endif
  shmem_finalize();
  return 0;
}
