/* With AS_LIBRARY, stands for an MPI with the standard binary interface, which Debian 12 lacks. Otherwise it is a
 * program in which rank 0 keeps rank 1 waiting until a wait has given that MPI a turn. */
extern int turns;

#ifdef AS_LIBRARY
#include <stdint.h>

int turns;

int MPI_Abi_get_version(int* major, int* minor) { return *major = 1, *minor = 0; }
int PMPI_Initialized(int* is) { return *is = 1, 0; }
int PMPI_Finalized(int* is) { return *is = 0; }
int PMPI_Is_thread_main(int* is) { return *is = 1, 0; }
int PMPI_Query_thread(int* level) { return *level = 1024, 0; }
int PMPI_Iprobe(int source, int tag, uintptr_t communicator, int* is_found, void* status) {
  (void)source, (void)tag, (void)status;
  turns += communicator == 0x101;
  return *is_found = 0;
}
#else
#include <halyard.h>
#include <unistd.h>

int main(void) {
  int rank, seen = 0;
  if (halyard_init(NULL) || halyard_rank(&rank)) return 1;
  for (int round = 0; round < 200 && !seen; ++round) {
    if (rank == 0) usleep(50000);
    seen = turns;
    if (halyard_barrier(HALYARD_WORLD) || halyard_broadcast(HALYARD_WORLD, &seen, sizeof seen, 1)) return 1;
  }
  return halyard_finalize() || !seen;
}
#endif
