/* The grid object's exchange, from array to array on a periodic grid, by Halyard or by one of its peers.
 *
 *   peers METHOD STEPS X Y Z [dirty]      on X * Y * Z ranks
 *
 * Build with          METHOD
 *   cc -DHALYARD      grid
 *   mpicc             subarray (derived types), neighbour (MPI_Neighbor_alltoallw), or packed (by hand)
 *   mpicc -DPETSC     dmda, which needs -DDOUBLES too
 *
 * A block is 64^3 floats with 4 ghost cells, or with -DDOUBLES 32^3 doubles with 8. Either has six faces of 64 KiB.
 * One cell of each face is written and checked in each timed step, and every cell in a last, untimed one. With "dirty"
 * each step rewrites the faces first, as a solver does. The faces are nearly constant, so turn compression off. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#ifdef DOUBLES
typedef double real;
enum { kCells = 32, kGhost = 8 };
#else
typedef float real;
enum { kCells = 64, kGhost = 4 };
#endif
enum { kPadded = kCells + 2 * kGhost, kFaces = 6, kFaceCells = kCells * kCells * kGhost, kWarmUp = 100 };
enum Layer { kOwn, kGhosts };

/* Face f is across axis f / 2, and f ^ 1 is its opposite. */
static _Alignas(4096) real u[kPadded * kPadded * kPadded];
static int rank, shape[3], neighbour[kFaces];
static const char* method;

static void die(const char* why) { fprintf(stderr, "peers: %s\n", why), exit(1); }
static int uses(const char* name) { return strcmp(method, name) == 0; }

static int depth(int face, enum Layer layer) { return face % 2 ? kCells + kGhost * layer : kGhost - kGhost * layer; }

static real* corner(int face, enum Layer layer) {
  const long stride = face < 2 ? kPadded * kPadded : face < 4 ? kPadded : 1;
  return u + (kGhost * kPadded + kGhost) * kPadded + kGhost + (depth(face, layer) - kGhost) * stride;
}

/* Runs `body` for each cell of a face, with `at` as its offset from the corner and `dense` as its number. The bounds
 * are constants, so that packing by hand gets the compiler's best. */
#define EACH_OF(X, Y, Z, body)                                                            \
  for (long x = 0; x < (X); ++x)                                                          \
    for (long y = 0; y < (Y); ++y)                                                        \
      for (long z = 0; z < (Z); ++z) {                                                    \
        const long at = (x * kPadded + y) * kPadded + z, dense = (x * (Y) + y) * (Z) + z; \
        (void)dense, body;                                                                \
      }
#define EACH_CELL(face, body)             \
  if ((face) < 2) {                       \
    EACH_OF(kGhost, kCells, kCells, body) \
  } else if ((face) < 4) {                \
    EACH_OF(kCells, kGhost, kCells, body) \
  } else {                                \
    EACH_OF(kCells, kCells, kGhost, body) \
  }

#ifdef HALYARD
#include <halyard.h>
static halyard_grid grid;

static void must(halyard_status status) {
  if (status != HALYARD_OK) die(halyard_last_error()->message);
}

static void start(void) {
  if (!uses("grid")) die("the method must be grid");
  halyard_grid_options options = {.size = sizeof options, .dimensions = 3, .periodic = {1, 1, 1}};
  for (int axis = 0; axis < 3; ++axis) options.cells[axis] = kCells * (options.blocks[axis] = shape[axis]);
  const halyard_field field = {.size = sizeof field,
                               .type = sizeof(real) == sizeof(double) ? HALYARD_FIELD_DOUBLE : HALYARD_FIELD_FLOAT,
                               .ghost = {{kGhost, kGhost}, {kGhost, kGhost}, {kGhost, kGhost}},
                               .data = u};
  halyard_block block;
  must(halyard_init(NULL));
  must(halyard_rank(&rank));
  must(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  must(halyard_grid_block(grid, &block));
  must(halyard_grid_add_field(grid, &field, NULL));
  must(halyard_grid_commit(grid));
  for (int face = 0; face < kFaces; ++face) neighbour[face] = block.neighbour[face / 2][face % 2];
}

static void exchange(void) { must(halyard_grid_exchange(grid, NULL, 0)); }
static void finish(void) { must(halyard_finalize()); }

#else
#include <mpi.h>

static void find_neighbours(void) {
  int ranks = 0;
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  if (ranks != shape[0] * shape[1] * shape[2]) die("X * Y * Z must be the number of ranks");
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int axis = 2, unit = 1; axis >= 0; unit *= shape[axis--])
    for (int side = 0, at = rank / unit % shape[axis]; side < 2; ++side)
      neighbour[2 * axis + side] = rank + ((at + shape[axis] + 2 * side - 1) % shape[axis] - at) * unit;
}

#ifdef PETSC
#include <petscdmda.h>
static DM dmda;
static Vec local;

static void must(PetscErrorCode code) { PetscCallAbort(PETSC_COMM_WORLD, code); }

/* PETSc's x is the fastest axis. */
static void start(void) {
  if (!uses("dmda")) die("the method must be dmda");
  must(PetscInitializeNoArguments());
  find_neighbours();
  must(DMDACreate3d(PETSC_COMM_WORLD, DM_BOUNDARY_PERIODIC, DM_BOUNDARY_PERIODIC, DM_BOUNDARY_PERIODIC,
                    DMDA_STENCIL_STAR, kCells * shape[2], kCells * shape[1], kCells * shape[0], shape[2], shape[1],
                    shape[0], 1, kGhost, NULL, NULL, NULL, &dmda));
  must(DMSetUp(dmda));
  must(DMCreateLocalVector(dmda, &local));
  must(VecPlaceArray(local, u));
}

static void exchange(void) {
  must(DMLocalToLocalBegin(dmda, local, INSERT_VALUES, local));
  must(DMLocalToLocalEnd(dmda, local, INSERT_VALUES, local));
}

static void finish(void) { PetscFinalize(); }

#else
/* Message f leaves by face f, and arrives at face f ^ 1. */
static MPI_Datatype sent[kFaces], received[kFaces];
static MPI_Request requests[2 * kFaces];
static MPI_Comm graph = MPI_COMM_NULL;
static real outboxes[kFaces][kFaceCells], inboxes[kFaces][kFaceCells];
static int packs;
static const int kOnes[] = {1, 1, 1, 1, 1, 1};

static MPI_Datatype cell_type(void) { return sizeof(real) == sizeof(double) ? MPI_DOUBLE : MPI_FLOAT; }

static MPI_Datatype face_type(int face, enum Layer layer) {
  int sizes[] = {kCells, kCells, kCells}, starts[] = {kGhost, kGhost, kGhost};
  sizes[face / 2] = kGhost, starts[face / 2] = depth(face, layer);
  MPI_Datatype type;
  MPI_Type_create_subarray(3, (int[]){kPadded, kPadded, kPadded}, sizes, starts, MPI_ORDER_C, cell_type(), &type);
  MPI_Type_commit(&type);
  return type;
}

/* MPIs differ in how they match two edges to one neighbour, so it first asks which message comes where. */
static void make_graph(void) {
  int sources[kFaces], faces[kFaces], arrived[kFaces];
  for (int face = 0; face < kFaces; ++face) sources[face] = neighbour[face ^ 1], faces[face] = face;
  MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, kFaces, sources, kOnes, kFaces, neighbour, kOnes, MPI_INFO_NULL, 0,
                                 &graph);
  MPI_Neighbor_alltoall(faces, 1, MPI_INT, arrived, 1, MPI_INT, graph);
  for (int edge = 0; edge < kFaces; ++edge) received[edge] = face_type(arrived[edge] ^ 1, kGhosts);
}

static void start(void) {
  packs = uses("packed");
  if (!packs && !uses("subarray") && !uses("neighbour")) die("the method must be subarray, neighbour or packed");
  MPI_Init(NULL, NULL);
  find_neighbours();
  for (int face = 0; face < kFaces; ++face) {
    sent[face] = packs ? cell_type() : face_type(face, kOwn);
    received[face] = packs ? cell_type() : face_type(face ^ 1, kGhosts);
    const int count = packs ? kFaceCells : 1;
    MPI_Recv_init(packs ? inboxes[face ^ 1] : u, count, received[face], neighbour[face ^ 1], face, MPI_COMM_WORLD,
                  &requests[face]);
    MPI_Send_init(packs ? outboxes[face] : u, count, sent[face], neighbour[face], face, MPI_COMM_WORLD,
                  &requests[kFaces + face]);
  }
  if (uses("neighbour")) make_graph();
}

static void pack(int face, real* restrict to, const real* restrict from) { EACH_CELL(face, to[dense] = from[at]) }
static void unpack(int face, real* restrict to, const real* restrict from) { EACH_CELL(face, to[at] = from[dense]) }

static void exchange(void) {
  static const MPI_Aint kZeros[kFaces];
  if (graph != MPI_COMM_NULL) {
    MPI_Neighbor_alltoallw(u, kOnes, kZeros, sent, u, kOnes, kZeros, received, graph);
    return;
  }
  MPI_Startall(kFaces, requests);
  for (int face = 0; face < kFaces; ++face) {
    if (packs) pack(face, outboxes[face], corner(face, kOwn));
    MPI_Start(&requests[kFaces + face]);
  }
  MPI_Status statuses[2 * kFaces];
  MPI_Waitall(2 * kFaces, requests, statuses);
  for (int face = 0; face < kFaces && packs; ++face) unpack(face, corner(face, kGhosts), inboxes[face]);
}

static void finish(void) { MPI_Finalize(); }
#endif
#endif

static double seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + 1e-9 * time.tv_nsec;
}

/* A cell that is in no other face. */
static real* middle(int face, enum Layer layer) {
  const long all_axes = (kPadded + 1) * kPadded + 1, across = face < 2 ? kPadded * kPadded : face < 4 ? kPadded : 1;
  return corner(face, layer) + kCells / 2 * (all_axes - across);
}

/* A float holds it exactly. */
static real stamp(long number, int of_rank) { return (real)((number * 4099 + of_rank) & 0xffffff); }

static void step(int number, int dirty) {
  for (int face = 0; face < kFaces && dirty; ++face) {
    real* const own = corner(face, kOwn);
    EACH_CELL(face, own[at] = (real)number)
  }
  for (int face = 0; face < kFaces; ++face) *middle(face, kOwn) = stamp(number * kFaces + face, rank);
  exchange();
  for (int face = 0; face < kFaces; ++face)
    if (*middle(face, kGhosts) != stamp(number * kFaces + (face ^ 1), neighbour[face])) die("a wrong cell");
}

static void check_every_cell(void) {
  for (size_t at = 0; at < sizeof u / sizeof *u; ++at) u[at] = stamp(at, rank);
  exchange();
  long wrong = 0;
  for (int face = 0; face < kFaces; ++face) {
    const long from = corner(face ^ 1, kOwn) - u;
    EACH_CELL(face, wrong += corner(face, kGhosts)[at] != stamp(from + at, neighbour[face]))
  }
  if (wrong) die("wrong cells in the last step");
}

int main(int count, char** arguments) {
  if (count != 6 && count != 7) die("usage: peers METHOD STEPS X Y Z [dirty]");
  method = arguments[1];
  const int steps = atoi(arguments[2]), dirty = count == 7;
  for (int axis = 0; axis < 3; ++axis) shape[axis] = atoi(arguments[3 + axis]);
  if (steps < 1 || shape[0] < 1 || shape[1] < 1 || shape[2] < 1) die("STEPS, X, Y and Z must be positive");
  start();
  for (int number = 0; number < kWarmUp; ++number) step(number, dirty);
  const double began = seconds();
  for (int number = 0; number < steps; ++number) step(kWarmUp + number, dirty);
  const double elapsed = seconds() - began;
  check_every_cell();
  if (rank == 0) printf("{\"steps_per_s\":%.1f}\n", steps / elapsed), fflush(stdout);
  finish();
}
