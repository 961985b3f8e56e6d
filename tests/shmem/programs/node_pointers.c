/* Its set-up takes a pointer to each PE of the shared team, as OpenSHMEM allows. It then outlives one failure. */
#include <shmemx.h>

#include "shmem/check.h"

int main(void) {
  shmem_init();
  const long* word = shmem_calloc(1, sizeof *word);
  for (int member = 0; member < shmem_team_n_pes(SHMEM_TEAM_SHARED); ++member)
    CHECK(shmem_ptr(word, shmem_team_translate_pe(SHMEM_TEAM_SHARED, member, SHMEM_TEAM_WORLD)) != NULL);
  if (shmemx_incarnation() == 0) {
    shmem_barrier_all();
    puts("set up");
    for (;; sleep_ms(10)) shmem_barrier_all();
  }
  shmem_finalize();
  return 0;
}
