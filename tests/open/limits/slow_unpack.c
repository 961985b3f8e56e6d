/* Rank 1 times its gets from rank 0, whose function for a strip takes 1.5 s. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#define M(call)                                               \
  do {                                                        \
    if (call) {                                               \
      fprintf(stderr, "%s\n", halyard_last_error()->message); \
      exit(1);                                                \
    }                                                         \
  } while (0)
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + 1e-9 * t.tv_nsec;
}
static void unpack(size_t edge, const void* strip, size_t bytes, void* unused) {
  if (edge == 0) usleep(1500000);
}
int main(void) {
  int rank;
  halyard_halo halo;
  long *word, value;
  double worst = 0;
  M(halyard_init(NULL));
  M(halyard_rank(&rank));
  M(halyard_alloc(8, 0, (void**)&word));
  const halyard_edge centre[] = {{1, 0, 0, 64, 64}, {2, 0, 0, 64, 64}}, leaf[] = {{0, 0, 0, 64, 64}};
  M(halyard_halo_create(HALYARD_WORLD, rank ? leaf : centre, rank ? 1 : 2, &halo));
  for (int step = 0; step < 3; step++) {
    M(halyard_barrier(HALYARD_WORLD));
    if (rank) usleep(rank == 1 ? 50000 : 300000);
    M(halyard_halo_start(halo));
    M(rank                 ? halyard_halo_wait(halo)
      : *getenv("CONTROL") ? halyard_halo_wait_with(halo, unpack, 0)
                           : halyard_halo_wait_each(halo, unpack, 0));
    for (double end = now() + 1; rank == 1 && now() < end; usleep(20000)) {
      const double began = now();
      M(halyard_get(HALYARD_DEFAULT_CONTEXT, &value, word, 8, 0));
      if (now() - began > worst) worst = now() - began;
    }
  }
  if (rank == 1) printf("slowest %.3f\n", worst);
  M(halyard_finalize());
}
