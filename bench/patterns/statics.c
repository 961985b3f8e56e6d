/* Gets and puts on a static array of MIB mebibytes (set it with -D), between two PEs of one host. It also times what
   sharing such an array can slow down: shmem_init, the first writes, random reads, and a fork. */
#include <sys/wait.h>
#include <unistd.h>

#include "common.h"

enum { kOperations = 20000, kReads = 1000000 };
static long table[MIB * 131072L];
static const long kWords = sizeof table / sizeof *table;

static void time_fork(const char* name, const char* variant, long expected) {
  const double began = seconds();
  const pid_t child = fork();
  if (child == 0) _exit(table[kWords - 1] != expected);
  int status = 1;
  require(waitpid(child, &status, 0) == child && status == 0, "a child saw a wrong value");
  report(name, variant, (seconds() - began) * 1e3, "ms");
}

int main(void) {
  char name[32];
  snprintf(name, sizeof name, "statics-%d", MIB);
  double began = seconds();
  shmem_init();
  report(name, "init", (seconds() - began) * 1e3, "ms");
  time_fork(name, "fork-untouched", 0);

  began = seconds();
  for (long i = 0; i < kWords; ++i) table[i] = i;
  report(name, "first-writes", (seconds() - began) * 1e3, "ms");
  time_fork(name, "fork-written", kWords - 1);

  uint64_t state = 1;
  began = seconds();
  long at = 0;
  for (long read = 0; read < kReads; ++read) at = table[(next_random(&state) + at) % kWords];
  require(table[at] == at, "a read is wrong");
  report(name, "random-read", (seconds() - began) / kReads * 1e6, "us");

  shmem_barrier_all();
  if (shmem_my_pe() == 0) {
    shmem_long_g(table, 1); /* maps the other PE's memory */
    began = seconds();
    for (long i = 0; i < kOperations; ++i) require(shmem_long_g(&table[i % 64], 1) == i % 64, "a get is wrong");
    report(name, "get", (seconds() - began) / kOperations * 1e6, "us");
    began = seconds();
    for (long i = 0; i < kOperations; ++i) shmem_long_p(table, i, 1), shmem_quiet();
    report(name, "put+quiet", (seconds() - began) / kOperations * 1e6, "us");
  }
  shmem_barrier_all();
  require(shmem_my_pe() != 1 || table[0] == kOperations - 1, "a put was lost");
  shmem_finalize();
}
