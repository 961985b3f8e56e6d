/* Each step writes a snapshot with MPI-IO, which empties no file, and then the ranks read it back. The last rank dies
 * twice: after a whole snapshot, and in the middle of one. The argument begins their names. */
#include <halyard.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>

static int snapshot(const char* start, int step, int dies) {
  char name[40];
  int rank = 0, size = 0, found = -1;
  MPI_File file;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  snprintf(name, sizeof name, "%s-%d", start, step);
  if (MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file)) return 1;
  if (dies) raise(SIGKILL);
  MPI_File_write_at(file, rank * (MPI_Offset)sizeof step, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_write_at_all(file, (size + rank) * (MPI_Offset)sizeof step, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);
  if (MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDONLY, MPI_INFO_NULL, &file)) return 1;
  MPI_File_read_at(file, (size - 1 - rank) * (MPI_Offset)sizeof step, &found, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  return found != step;
}

int main(int count, char** words) {
  int rank = 0, size = 0;
  uint32_t incarnation = 0;
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint = NULL;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 5};
  MPI_Init(NULL, NULL);
  if (count < 2 || halyard_init_resilient(NULL) || halyard_rank(&rank) || halyard_size(&size) ||
      halyard_incarnation(&incarnation) || halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 2;
  halyard_status status = HALYARD_OK;
  while (halyard_checkpoint_loop(checkpoint, &status, &step))
    for (; step < 15 && !status; step++) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status) status = halyard_checkpoint_wait(checkpoint);
      if (!status && snapshot(words[1], (int)step, rank == size - 1 && incarnation == 1 && step == 12)) return 3;
      if (rank == size - 1 && incarnation == 0 && step == 8) raise(SIGKILL);
    }
  return status || halyard_finalize() || MPI_Finalize();
}
