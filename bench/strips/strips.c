/* usage: strips FLOATS STEPS
 * Six strips go from one array to another through the halo object. Every rank solves the same wave equation on a
 * string, and sends six stretches of it, so each can check every value that it gets. strips.f90 and strips.py do the
 * same. With -DBOXES it uses the outboxes and inboxes, and otherwise the calls that lend. */
#include <halyard.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { kEdges = 6, kShifts = 64, kWarmUp = 20 };
static int rank;
static size_t floats;
static float *u, *ghosts;

static void must(halyard_status status) {
  if (status != HALYARD_OK) fprintf(stderr, "%s\n", halyard_last_error()->message), exit(1);
}

static const float* stretch(int sender, size_t edge) { return u + (sender * kEdges + edge) % kShifts; }

static void pack(size_t edge, void* strip, size_t bytes, void* unused) { memcpy(strip, stretch(rank, edge), bytes); }

static void unpack(size_t edge, const void* strip, size_t bytes, void* unused) {
  memcpy(ghosts + edge * floats, strip, bytes);
}

static void exchange(halyard_halo halo) {
#ifdef BOXES
  for (size_t edge = 0; edge < kEdges; ++edge) {
    void* strip = NULL;
    must(halyard_halo_outbox(halo, edge, &strip));
    pack(edge, strip, floats * sizeof *u, NULL);
  }
  must(halyard_halo_start(halo));
  must(halyard_halo_wait(halo));
  for (size_t edge = 0; edge < kEdges; ++edge) {
    const void* strip = NULL;
    must(halyard_halo_inbox(halo, edge, &strip));
    unpack(edge, strip, floats * sizeof *u, NULL);
  }
#else
  must(halyard_halo_start_with(halo, pack, NULL));
  must(halyard_halo_wait_with(halo, unpack, NULL));
#endif
}

static void find_edges(halyard_edge* edges) {
  int ranks = 0, shape[3] = {0}, place = 0;
  must(halyard_size(&ranks));
  int members[ranks];
  must(halyard_grid_propose(HALYARD_WORLD, shape, members));
  while (members[place] != rank) ++place;
  const int strides[] = {1, shape[0], shape[0] * shape[1]};
  for (int edge = 0; edge < kEdges; ++edge) {
    const int side = shape[edge / 2], stride = strides[edge / 2], here = place / stride % side;
    const int there = (here + (edge % 2 ? 1 : side - 1)) % side;
    edges[edge] = (halyard_edge){members[place + (there - here) * stride], edge, edge ^ 1, 4 * floats, 4 * floats};
  }
}

static double seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

int main(int count, char** arguments) {
  if (count != 3) return fprintf(stderr, "usage: strips FLOATS STEPS\n"), 2;
  floats = atol(arguments[1]);
  const int steps = atoi(arguments[2]);
  const size_t cells = floats + kShifts;
  u = calloc(cells, sizeof *u), ghosts = calloc(kEdges * floats, sizeof *u);
  float* old = calloc(cells, sizeof *u);
  for (size_t i = 1; i + 1 < cells; ++i) u[i] = old[i] = sin(0.2 * i + 9 * sin(0.011 * i) + 2 * sin(0.037 * i));

  must(halyard_init(NULL));
  must(halyard_rank(&rank));
  halyard_edge edges[kEdges];
  halyard_strip_type types[kEdges];
  find_edges(edges);
  for (int edge = 0; edge < kEdges; ++edge) types[edge] = HALYARD_STRIP_FLOAT;
  halyard_halo halo = NULL;
  must(halyard_halo_create_typed(HALYARD_WORLD, edges, types, kEdges, &halo));

  double began = 0;
  for (int step = -kWarmUp; step < steps; ++step) {
    if (step == 0) began = seconds();
    float* const next = old;
    for (size_t i = 1; i + 1 < cells; ++i) next[i] = 1.75f * u[i] - old[i] + 0.125f * (u[i - 1] + u[i + 1]);
    old = u, u = next;
    exchange(halo);
    for (size_t edge = 0; edge < kEdges; ++edge)
      if (memcmp(ghosts + edge * floats, stretch(edges[edge].member, edge ^ 1), floats * sizeof *u) != 0)
        return fprintf(stderr, "a wrong strip at step %d\n", step), 1;
  }
  if (rank == 0) printf("{\"steps_per_s\":%.1f}\n", steps / (seconds() - began));
  must(halyard_finalize());
}
