// It opens its file in the set-up, and writes it after the steps. Rank 1 dies once.
#include <halyard.h>
#include <signal.h>

#ifdef WITH_MPI
#include <mpi.h>
#endif

int main(void) {
#ifdef WITH_MPI
  MPI_Win window;
  char* shared = NULL;
  MPI_Init(NULL, NULL);
  MPI_Win_allocate_shared(4096, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &shared, &window);
#endif
  int rank = 0;
  uint32_t incarnation = 0;
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint = NULL;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 10};
  if (halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_incarnation(&incarnation) ||
      halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 2;
  FILE* const results = rank == 0 ? fopen("results", "w") : NULL;
  halyard_status status = HALYARD_OK;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    const uint64_t first = step;
    for (; step < 30 && !status; step++, state++) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status) status = halyard_checkpoint_wait(checkpoint);
      if (rank == 1 && incarnation == 0 && step == 25) raise(SIGKILL);
      if (!status) status = halyard_barrier(HALYARD_WORLD);
    }
    if (!status && results) fprintf(results, "%d from %d\n", (int)state, (int)first);
  }
  if (status || (results && fclose(results)) || halyard_finalize()) return 3;
#ifdef WITH_MPI
  MPI_Win_free(&window);
  MPI_Finalize();
#endif
}
