// Times the grid object against the halo object with careful packing by hand, on the same arrays and in turn.
//
//   halyard run -n 27 -- grid-packing
//
// The hand-written loops know every size at compile time, as the best real codes do. Before each exchange every cell of
// the block is rewritten, which leaves the caches as a solver's step does, and after it every ghost cell is checked.
// Only the exchange is timed. Each figure is the median over the steps, averaged over the ranks.
#include <fmt/format.h>
#include <halyard.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <vector>

namespace {

void must(halyard_status status) {
  if (status == HALYARD_OK) return;
  fmt::print(stderr, "grid-packing: {}\n", halyard_last_error()->message);
  halyard_abort(1);
  std::exit(1);
}

// Each rank has kFields periodic blocks of kCells cubed, with kGhost ghost cells on every side.
template <typename Real, int kCells, int kGhost, int kFields>
class Comparison {
 public:
  Comparison() {
    int ranks = 0;
    must(halyard_size(&ranks));
    halyard_grid_options options{.size = sizeof options, .dimensions = 3, .periodic = {1, 1, 1}};
    std::vector<int> unused(ranks);
    must(halyard_grid_propose(HALYARD_WORLD, options.blocks, unused.data()));
    for (int axis = 0; axis < 3; ++axis) options.cells[axis] = int64_t{kCells} * options.blocks[axis];
    must(halyard_grid_create(HALYARD_WORLD, &options, &grid_));
    must(halyard_grid_block(grid_, &block_));
    for (std::vector<Real>& array : arrays_) {
      array.resize(size_t{kSide} * kSide * kSide);
      const halyard_field field{.size = sizeof field,
                                .type = sizeof(Real) == 4 ? HALYARD_FIELD_FLOAT : HALYARD_FIELD_DOUBLE,
                                .ghost = {{kGhost, kGhost}, {kGhost, kGhost}, {kGhost, kGhost}},
                                .data = array.data()};
      must(halyard_grid_add_field(grid_, &field, nullptr));
    }
    must(halyard_grid_commit(grid_));

    constexpr size_t kBytes = sizeof(Real) * kCells * kCells * kGhost * kFields;
    std::array<halyard_edge, 6> edges{};
    for (int side = 0; side < 6; ++side)
      edges[side] = {block_.neighbour[side / 2][side % 2], side, side ^ 1, kBytes, kBytes};
    must(halyard_halo_create(HALYARD_WORLD, edges.data(), edges.size(), &halo_));
  }
  Comparison(const Comparison&) = delete;
  ~Comparison() {
    must(halyard_halo_destroy(halo_));
    must(halyard_grid_destroy(grid_));
  }

  // Microseconds for an exchange by hand, and for one by the grid object.
  std::array<double, 2> measure(int steps) {
    std::array<std::vector<double>, 2> times;
    for (int step = 0; step < 2 * steps; ++step) {
      const int by_grid = step / kStepsInARow % 2;
      write_block(step);
      must(halyard_sync(HALYARD_WORLD));
      const auto began = std::chrono::steady_clock::now();
      if (by_grid)
        must(halyard_grid_exchange(grid_, nullptr, 0));
      else
        exchange_by_hand();
      times[by_grid].push_back(
          std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - began).count());
      must(halyard_sync(HALYARD_WORLD));
      check_ghosts(step);
    }
    std::array<double, 2> medians{};
    for (const int which : {0, 1}) {
      std::ranges::sort(times[which]);
      medians[which] = times[which][times[which].size() / 2];
    }
    int ranks = 0;
    must(halyard_size(&ranks));
    must(halyard_allreduce(HALYARD_WORLD, medians.data(), medians.data(), 2, HALYARD_DOUBLE, HALYARD_SUM));
    return {medians[0] / ranks, medians[1] / ranks};
  }

 private:
  static constexpr int kSide = kCells + 2 * kGhost;
  static constexpr int kStepsInARow = 10;

  // Calls `visit(i, j, k, length)` for each row of the slab that starts at index `first` along the side's axis.
  static void for_each_row(int side, int first, auto visit) {
    const int axis = side / 2;
    for (int i = 0; i < (axis == 0 ? kGhost : kCells); ++i)
      for (int j = 0; j < (axis == 1 ? kGhost : kCells); ++j)
        visit(i + (axis == 0 ? first : 0), j + (axis == 1 ? first : 0), axis == 2 ? first : 0,
              axis == 2 ? kGhost : kCells);
  }
  static size_t index(int i, int j, int k) { return (size_t{kSide} * (i + kGhost) + j + kGhost) * kSide + k + kGhost; }

  // Plain loops, which the compiler unrolls and vectorises. A memcpy of constant size is slower, since GCC turns one of
  // a few hundred bytes into `rep movs`.
  template <int kAxis, bool kPack>
  [[gnu::noinline]] static void copy_face(Real* __restrict array, Real* __restrict strip, int first) {
    constexpr int kRows = kAxis == 1 ? kGhost : kCells, kLength = kAxis == 2 ? kGhost : kCells;
    array += index(kAxis == 0 ? first : 0, kAxis == 1 ? first : 0, kAxis == 2 ? first : 0);
    for (int i = 0; i < (kAxis == 0 ? kGhost : kCells); ++i)
      for (int j = 0; j < kRows; ++j)
#pragma omp simd
        for (int k = 0; k < kLength; ++k) {
          Real& cell = array[(i * kSide + j) * kSide + k];
          Real& packed = strip[(i * kRows + j) * kLength + k];
          (kPack ? packed : cell) = kPack ? cell : packed;
        }
  }

  template <bool kPack>
  void copy_faces(int side, Real* strip, int first) {
    constexpr std::array kCopy{copy_face<0, kPack>, copy_face<1, kPack>, copy_face<2, kPack>};
    for (int field = 0; field < kFields; ++field)
      kCopy[side / 2](arrays_[field].data(), strip + field * kCells * kCells * kGhost, first);
  }

  void exchange_by_hand() {
    for (int side = 0; side < 6; ++side) {
      void* outbox = nullptr;
      must(halyard_halo_outbox(halo_, side, &outbox));
      copy_faces<true>(side, static_cast<Real*>(outbox), side % 2 ? kCells - kGhost : 0);
    }
    must(halyard_halo_start(halo_));
    must(halyard_halo_wait(halo_));
    for (int side = 0; side < 6; ++side) {
      const void* inbox = nullptr;
      must(halyard_halo_inbox(halo_, side, &inbox));
      copy_faces<false>(side, static_cast<Real*>(const_cast<void*>(inbox)), side % 2 ? kCells : -kGhost);
    }
  }

  // Every value is a whole number below 2^24, so a float holds it exactly.
  uint32_t term(int axis, int local) const {
    const int64_t cells = int64_t{kCells} * block_.blocks[axis];
    return (block_.first[axis] + local + cells) % cells * std::array{40961, 1021, 1}[axis];
  }
  static Real value(uint32_t terms, int field, int step) { return (terms + 7919 * field + 104729 * step) & 0xffffff; }

  void write_block(int step) {
    for (int field = 0; field < kFields; ++field)
      for (int i = 0; i < kCells; ++i)
        for (int j = 0; j < kCells; ++j) {
          Real* row = &arrays_[field][index(i, j, 0)];
          const uint32_t terms = term(0, i) + term(1, j) + term(2, 0);
          for (int k = 0; k < kCells; ++k) row[k] = value(terms + k, field, step);
        }
  }

  void check_ghosts(int step) const {
    for (int field = 0; field < kFields; ++field)
      for (int side = 0; side < 6; ++side)
        for_each_row(side, side % 2 ? kCells : -kGhost, [&](int i, int j, int k, int length) {
          const uint32_t terms = term(0, i) + term(1, j) + term(2, k);
          for (int at = 0; at < length; ++at) {
            if (arrays_[field][index(i, j, k + at)] == value(terms + at, field, step)) continue;
            fmt::print(stderr, "grid-packing: a ghost cell is wrong at step {}\n", step);
            std::exit(1);
          }
        });
  }

  halyard_grid grid_ = nullptr;
  halyard_halo halo_ = nullptr;
  halyard_block block_{};
  std::array<std::vector<Real>, kFields> arrays_;
};

template <typename Real, int kCells, int kGhost, int kFields = 1>
void compare(int steps) {
  const auto [by_hand, by_grid] = Comparison<Real, kCells, kGhost, kFields>().measure(steps);
  int rank = 0;
  must(halyard_rank(&rank));
  if (rank == 0)
    fmt::print("{} x {:6} {:3}^3, ghost {}: by hand {:7.1f} us, grid {:7.1f} us, ratio {:.2f}\n", kFields,
               sizeof(Real) == 4 ? "float" : "double", kCells, kGhost, by_hand, by_grid, by_grid / by_hand);
}

}  // namespace

int main() {
  must(halyard_init(nullptr));
  compare<float, 64, 4>(300);
  compare<float, 64, 4, 3>(100);
  compare<float, 160, 4>(30);
  compare<float, 40, 3>(500);
  compare<double, 64, 1>(200);
  compare<float, 32, 1>(1000);
  compare<double, 12, 1>(3000);
  must(halyard_finalize());
}
