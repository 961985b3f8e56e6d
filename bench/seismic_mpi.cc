// The twin of halyard-seismic on MPI, for comparing speeds. It shares the example's physics and command line, and
// prints the same checksum. It has no checkpoints, one shot, and no output files.
//
// It is written as a careful MPI programmer would: each host holds a compact brick of blocks, the requests are
// persistent, receives are posted before the strips are packed, the interior is computed while they travel, MPI is
// polled meanwhile so that rendezvous transfers make progress, and each strip is unpacked as soon as it arrives. Its
// waits yield the core, because MPICH's own only spin, which is very slow when a host has more ranks than cores.
#include <fmt/format.h>
#include <mpi.h>
#include <sched.h>

#include <cstring>
#include <limits>
#include <thread>

#include "errors.h"
#include "stopwatch.h"
#include "wave.h"

namespace seismic {
namespace {

// The interior is computed in slabs of about this many cells, some 50 us of work, with a poll of MPI between them.
constexpr size_t kCellsBetweenPolls = 32768;

std::vector<Point> factorizations(int count) {
  std::vector<Point> found;
  for (int z = 1; z <= count; ++z)
    for (int y = 1; count % z == 0 && y <= count / z; ++y)
      if (count / z % y == 0) found.push_back({count / z / y, y, z});
  return found;
}

// Of the ways to cut the grid into `count` parts that are `allowed`, the one with the least area between them.
std::optional<Point> least_area(const Box& grid, int count, auto allowed) {
  std::optional<Point> best;
  size_t least = std::numeric_limits<size_t>::max();
  for (const Point shape : factorizations(count)) {
    size_t area = 0;
    for (int axis = 0; axis < 3; ++axis) area += (shape[axis] - 1) * (grid.cells() / grid.length(axis));
    if (area < least && allowed(shape)) least = area, best = shape;
  }
  return best;
}

Point unravel(int index, Point shape) {
  return {index / shape[2] / shape[1], index / shape[2] % shape[1], index % shape[2]};
}

// A Cartesian communicator in which each host has one brick, if the hosts have equal numbers of ranks.
MPI_Comm make_cartesian(const Box& grid, Point shape) {
  int rank = 0, ranks = 0, local_rank = 0, local_ranks = 0, host = 0;
  MPI_Comm local, leaders, ordered, cartesian;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, rank, MPI_INFO_NULL, &local);
  MPI_Comm_rank(local, &local_rank);
  MPI_Comm_size(local, &local_ranks);
  MPI_Comm_split(MPI_COMM_WORLD, local_rank, rank, &leaders);
  MPI_Comm_rank(leaders, &host);
  int extremes[2] = {local_ranks, -local_ranks};
  MPI_Allreduce(MPI_IN_PLACE, extremes, 2, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
  MPI_Bcast(&host, 1, MPI_INT, 0, local);

  const auto divides = [&](Point hosts) {
    return !(shape[0] % hosts[0] || shape[1] % hosts[1] || shape[2] % hosts[2]);
  };
  const auto hosts = extremes[0] == -extremes[1] ? least_area(grid, ranks / local_ranks, divides) : std::nullopt;
  int position = rank;
  if (hosts) {
    const Point brick{shape[0] / (*hosts)[0], shape[1] / (*hosts)[1], shape[2] / (*hosts)[2]};
    const Point outer = unravel(host, *hosts), inner = unravel(local_rank, brick);
    position = 0;
    for (int axis = 0; axis < 3; ++axis) position = position * shape[axis] + outer[axis] * brick[axis] + inner[axis];
  }
  const int periodic[3] = {};
  MPI_Comm_split(MPI_COMM_WORLD, 0, position, &ordered);
  MPI_Cart_create(ordered, 3, shape.data(), periodic, 0, &cartesian);
  for (MPI_Comm* used : {&local, &leaders, &ordered}) MPI_Comm_free(used);
  return cartesian;
}

Box own_block(const Box& grid, MPI_Comm cartesian) {
  Point shape, periodic, place;
  MPI_Cart_get(cartesian, 3, shape.data(), periodic.data(), place.data());
  Box block;
  for (int axis = 0; axis < 3; ++axis) {
    block.low[axis] = grid.low[axis] + grid.length(axis) * place[axis] / shape[axis];
    block.high[axis] = grid.low[axis] + grid.length(axis) * (place[axis] + 1) / shape[axis];
  }
  return block;
}

// Cuts a slab off one side of `box`, or all that is left, and returns it.
Box peel(Box& box, int side, int cells) {
  const int axis = side / 2, thickness = std::min(cells, box.length(axis));
  Box slab = box;
  if (side % 2)
    slab.low[axis] = box.high[axis] -= thickness;
  else
    slab.high[axis] = box.low[axis] += thickness;
  return slab;
}

class MpiSolver {
 public:
  MpiSolver(const Survey& survey, MPI_Comm cartesian)
      : block_(own_block(survey.grid(), cartesian)), interior_(block_), wave_(survey, 0, block_) {
    for (int side = 0; side < kSides; ++side) {
      int neighbours[2];
      MPI_Cart_shift(cartesian, side / 2, 1, &neighbours[0], &neighbours[1]);
      const int neighbour = neighbours[side % 2];
      if (neighbour == MPI_PROC_NULL) continue;
      Box whole = block_;
      const Box source = peel(whole, side, kReach);
      const int count = static_cast<int>(source.cells());
      Face& face = faces_.emplace_back(
          Face{source, block_.outside(side, kReach), std::vector<float>(count), std::vector<float>(count)});
      MPI_Send_init(face.out.data(), count, MPI_FLOAT, neighbour, side, cartesian, &sends_.emplace_back());
      MPI_Recv_init(face.in.data(), count, MPI_FLOAT, neighbour, side ^ 1, cartesian, &receives_.emplace_back());
      boundary_.push_back(peel(interior_, side, side / 2 == 2 ? kShortestRow : kReach));
    }
    if (interior_.length(2) < std::min(kShortestRow, block_.length(2))) interior_ = {}, boundary_ = {block_};
  }
  MpiSolver(const MpiSolver&) = delete;
  ~MpiSolver() {
    MPI_Waitall(faces(), sends_.data(), statuses_.data());
    for (MPI_Request& request : sends_) MPI_Request_free(&request);
    for (MPI_Request& request : receives_) MPI_Request_free(&request);
  }

  void step(int step) {
    for (MPI_Request& request : receives_) MPI_Start(&request);
    for (int i = 0; i < faces(); ++i) {
      finish_send(sends_[i]);  // the previous step's
      for_each_column(faces_[i].source, step, faces_[i].out.data(),
                      [](const float* cells, float* strip, size_t bytes) { std::memcpy(strip, cells, bytes); });
      MPI_Start(&sends_[i]);
    }
    int missing = faces();
    const int planes = std::max<int>(1, kCellsBetweenPolls / std::max(1, interior_.length(1) * interior_.length(2)));
    for (Box slab = interior_; slab.low[0] < interior_.high[0]; slab.low[0] = slab.high[0]) {
      slab.high[0] = std::min(slab.low[0] + planes, interior_.high[0]);
      wave_.advance(slab, step);
      if (missing > 0) missing -= unpack_arrivals(step);
    }
    while (missing > 0 && (missing -= unpack_arrivals(step)) > 0) sched_yield();
    for (const Box& part : boundary_) wave_.advance(part, step);
    wave_.finish(step);
  }

  Wave& wave() { return wave_; }

 private:
  struct Face {
    Box source;  // the cells that the neighbour needs
    Box ghosts;  // those that it sends
    std::vector<float> out;
    std::vector<float> in;
  };

  int faces() const { return static_cast<int>(faces_.size()); }

  // Columns across a depth face are kReach long, and the compiler copies those with one instruction.
  void for_each_column(const Box& part, int step, float* strip, auto copy) {
    const Box padded = block_.grown(kReach);
    float* level = wave_.level(step).data();
    const auto walk = [&](auto length) {
      part.for_each_column([&](Point top) {
        copy(level + padded.index(top), strip, length * sizeof(float));
        strip += length;
      });
    };
    if (part.length(2) == kReach)
      walk(std::integral_constant<int, kReach>());
    else
      walk(part.length(2));
  }

  void finish_send(MPI_Request& request) {
    for (int done = 0; MPI_Test(&request, &done, statuses_.data()), !done;) sched_yield();
  }

  int unpack_arrivals(int step) {
    int count = 0, arrived[kSides];
    MPI_Testsome(faces(), receives_.data(), &count, arrived, statuses_.data());
    for (const int i : std::span(arrived, count))
      for_each_column(faces_[i].ghosts, step, faces_[i].in.data(),
                      [](float* cells, const float* strip, size_t bytes) { std::memcpy(cells, strip, bytes); });
    return count;
  }

  const Box block_;
  Box interior_;
  std::vector<Box> boundary_;  // the cells that wait for ghost cells, in the boxes of halyard_grid_vector_regions
  Wave wave_;
  std::vector<Face> faces_;
  std::vector<MPI_Request> sends_;
  std::vector<MPI_Request> receives_;
  std::array<MPI_Status, kSides> statuses_{};
};

void run(const Options& survey, int rank, int ranks) {
  if (survey.shots > 1 || survey.exchange_every > 1 || survey.bits != 0 || !survey.crashes.empty() ||
      !survey.image_file.empty() || !survey.traces_file.empty())
    fail("the MPI twin has no --shots, --exchange-every, --bits, --crash, --image or --traces");
  const Box grid = survey.grid();
  const std::optional<Point> shape = least_area(grid, ranks, [&](Point blocks) {
    return std::ranges::all_of(Point{0, 1, 2}, [&](int axis) {
      return grid.length(axis) / blocks[axis] >= kReach &&
             (survey.blocks[axis] == 0 || survey.blocks[axis] == blocks[axis]);
    });
  });
  if (!shape) fail("the grid is too small for {} ranks", ranks);
  if (rank == 0) fmt::print("{}", describe(survey, *shape));

  MpiSolver solver(survey, make_cartesian(grid, *shape));
  Stopwatch stopwatch(survey);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int step = 0; step < survey.steps; ++step) {
    stopwatch.begin_step(step);
    solver.step(step);
  }
  if (rank == 0 && stopwatch.running()) fmt::print("{}\n", stopwatch.report());
  uint64_t checksum = solver.wave().checksum(survey.steps);
  MPI_Allreduce(MPI_IN_PLACE, &checksum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) fmt::print("checksum {:016x}\n", checksum);
}

}  // namespace
}  // namespace seismic

int main(int argc, char** argv) try {
  int rank = 0, ranks = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  std::string help;
  const std::optional<seismic::Options> survey = seismic::read_options(argc, argv, ranks, help);
  if (survey) seismic::run(*survey, rank, ranks);
  if (rank == 0) fmt::print("{}", help);
  // Over UCX's TCP transport, MPICH 4.0 often hangs in MPI_Finalize: some ranks wait in the launcher's barrier while
  // others wait for them to acknowledge a disconnection. Entering it together makes that rarer.
  std::fflush(stdout);
  MPI_Barrier(MPI_COMM_WORLD);
  std::this_thread::sleep_for(std::chrono::milliseconds(300));
  MPI_Finalize();
} catch (const std::exception& error) {
  fmt::print(stderr, "seismic-mpi: {}\n", error.what());
  MPI_Abort(MPI_COMM_WORLD, 2);
}
