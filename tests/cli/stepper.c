/* usage: stepper FOLDER
 * Each rank prints a line without flushing it, and then passes barriers until FOLDER/stop exists or a call fails. The
 * first rank 1 dies of SIGSEGV once FOLDER/crash exists, with a core that is slow to dump. It is over thirty times
 * slower if FOLDER/endless exists too. */
#include <halyard.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

/* The kernel visits every page, but writes only the one that has been touched. */
static void crash(void) {
  char* sparse = mmap(NULL, 256UL << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (sparse != MAP_FAILED) sparse[0] = 1;
  for (int more = access("endless", F_OK) == 0 ? 32 : 0; more > 0; --more) {
    sparse = mmap(NULL, 256UL << 30, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (sparse != MAP_FAILED) sparse[0] = 1;
  }
  raise(SIGSEGV);
}

int main(int argc, char** argv) {
  int rank = 0;
  uint32_t incarnation = 0;
  if (argc != 2 || chdir(argv[1]) != 0) return 2;
  if (halyard_init(NULL) != HALYARD_OK) {
    printf("process %d could not join: %s\n", getpid(), halyard_last_error()->message);
    return 2;
  }
  halyard_rank(&rank);
  halyard_incarnation(&incarnation);
  halyard_status status = halyard_barrier(HALYARD_WORLD);
  printf("rank %d runs as %d\n", rank, getpid());
  for (int32_t stop = 0; status != HALYARD_OK || !stop; usleep(1000)) {
    if (status != HALYARD_OK) {
      printf("rank %d was told: %s\n", rank, halyard_last_error()->message);
      return 1;
    }
    if (rank == 1 && incarnation == 0 && access("crash", F_OK) == 0) crash();
    stop = access("stop", F_OK) == 0;
    status = halyard_allreduce(HALYARD_WORLD, &stop, &stop, 1, HALYARD_INT32, HALYARD_MAX);
  }
  return halyard_finalize() != HALYARD_OK;
}
