// A library to preload. It kills the first rank 1 in its set-up, when it comes to make a halo object or commit a grid.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <halyard.h>
#include <signal.h>

static void kill_first_rank_1(void) {
  int rank = 0;
  uint32_t incarnation = 0;
  halyard_rank(&rank);
  halyard_incarnation(&incarnation);
  if (rank == 1 && incarnation == 0) raise(SIGKILL);
  if (incarnation == 0) halyard_barrier(HALYARD_WORLD); /* or another shot might finish before that */
}

halyard_status halyard_halo_create(halyard_group group, const halyard_edge* edges, size_t count, halyard_halo* halo) {
  const __typeof__(&halyard_halo_create) real = dlsym(RTLD_NEXT, "halyard_halo_create");
  kill_first_rank_1();
  return real(group, edges, count, halo);
}

halyard_status halyard_halo_create_typed(halyard_group group, const halyard_edge* edges,
                                         const halyard_strip_type* types, size_t count, halyard_halo* halo) {
  const __typeof__(&halyard_halo_create_typed) real = dlsym(RTLD_NEXT, "halyard_halo_create_typed");
  kill_first_rank_1();
  return real(group, edges, types, count, halo);
}

halyard_status halyard_halo_create_rounded(halyard_group group, const halyard_edge* edges,
                                           const halyard_strip_type* types, const int* bits, size_t count,
                                           halyard_halo* halo) {
  const __typeof__(&halyard_halo_create_rounded) real = dlsym(RTLD_NEXT, "halyard_halo_create_rounded");
  kill_first_rank_1();
  return real(group, edges, types, bits, count, halo);
}

halyard_status halyard_grid_commit(halyard_grid grid) {
  const __typeof__(&halyard_grid_commit) real = dlsym(RTLD_NEXT, "halyard_grid_commit");
  kill_first_rank_1();
  return real(grid);
}
