// Stands between a program and the library. The first rank 1 dies in its set-up, when it comes to make a halo object.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <halyard.h>
#include <signal.h>

halyard_status halyard_halo_create(halyard_group group, const halyard_edge* edges, size_t count, halyard_halo* halo) {
  const __typeof__(&halyard_halo_create) real = dlsym(RTLD_NEXT, "halyard_halo_create");
  int rank = 0;
  uint32_t incarnation = 0;
  halyard_rank(&rank);
  halyard_incarnation(&incarnation);
  if (rank == 1 && incarnation == 0) raise(SIGKILL);
  return real(group, edges, count, halo);
}
