/* One PE ends the job after MPI_Finalize, while the others compute. */
#include <mpi.h>
#include <shmem.h>
#include <unistd.h>

int main(void) {
  shmem_init();
  MPI_Init(NULL, NULL);
  MPI_Finalize();
  if (shmem_my_pe() == 1) shmem_global_exit(7);
  sleep(40);
  _exit(8);
}
