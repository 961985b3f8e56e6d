/* Valid as C99, C11 and C++11. */
#include <mpp/shmemx.h>
#include <pshmem.h>
#include <string.h>

static int box = -1;

int main(void) {
  char name[SHMEM_MAX_NAME_LEN];
  shmem_init();
  shmem_info_get_name(name);
  shmem_int_p(&box, 1, (shmem_my_pe() + 1) % shmem_n_pes());
  shmem_finalize();
  return box == 1 && strcmp(name, "Halyard") == 0 ? 0 : 1;
}
