/* usage: shmem_families FAMILY      Runs the tests in FAMILY.c. */
#include "family.h"

int me, npes, left, right;

static struct {
  const char* file;
  void (*run)(void);
} tests[1024];
static size_t test_count;

void add_test(const char* file, void (*test)(void)) {
  if (test_count == sizeof tests / sizeof *tests) abort();
  tests[test_count].file = strrchr(file, '/') + 1;
  tests[test_count++].run = test;
}

int main(int argc, char** argv) {
  int provided = 0;
  CHECK(argc == 2 && shmem_init_thread(SHMEM_THREAD_MULTIPLE, &provided) == 0 && provided == SHMEM_THREAD_MULTIPLE);
  me = shmem_my_pe();
  npes = shmem_n_pes();
  left = (me + npes - 1) % npes;
  right = (me + 1) % npes;

  int ran = 0;
  for (size_t i = 0; i < test_count; ++i) {
    if (strncmp(tests[i].file, argv[1], strlen(argv[1])) != 0) continue;
    tests[i].run();
    shmem_barrier_all();
    ++ran;
  }
  CHECK(ran > 0);
  shmem_finalize();
  if (me == 0) printf("%s: %d tests on %d PEs\n", argv[1], ran, npes);
  return 0;
}
