// One rank's part in the halo exchange: six strips out and six in, on a periodic grid, each one checked.
#pragma once

#include <halyard.h>

#include <array>
#include <optional>

#include "base/function_ref.h"
#include "bench/benchmarks.h"
#include "bench/floor.h"
#include "bench/wavefield.h"

namespace halyard::bench {

class HaloExchange {
 public:
  static constexpr uint64_t kNoEnd = UINT64_MAX;

  explicit HaloExchange(const HaloOptions& options);

  // Numbers the steps from `first`, and stops before `end`. No strip of another epoch passes for one of this.
  void restart(uint64_t epoch, uint64_t first, uint64_t end);
  // Ends the run on every rank, at one and the same step, as soon as the news can have reached them all.
  void ask_to_end() { end_ = std::min(end_, step_ + diameter()); }
  bool ended() const { return step_ >= end_; }

  // Makes one step, and returns the time that it spent in the library.
  Duration step();

  uint64_t next_step() const { return step_; }
  uint64_t wrong_bytes() const { return wrong_bytes_; }
  const std::array<int, 3>& shape() const { return shape_; }
  uint64_t diameter() const { return std::max(1, shape_[0] / 2 + shape_[1] / 2 + shape_[2] / 2); }
  int edges_leaving_host() const;

 private:
  size_t strip_bytes(int sender, int edge) const;
  size_t trailer_bytes() const;
  void write_rounded_end(std::byte* trailer, float one) const;
  uint64_t read_rounded_end(const std::byte* trailer) const;
  Duration compute_time() const;
  void as_own_work(FunctionRef<void()> work);
  void start();
  void wait();
  // The trailer follows `body`.
  void write_strip(int edge, std::span<std::byte> body);
  void check_strip(int edge, std::span<const std::byte> body);

  const HaloOptions& options_;
  std::optional<Wavefield> wavefield_;
  int rank_;
  std::array<int, 3> shape_;
  std::array<halyard_edge, kEdges> edges_{};
  halyard_halo halo_ = nullptr;  // lasts until halyard_finalize
  std::optional<Floor> floor_;   // in its place
  uint64_t epoch_ = 0;
  uint64_t step_ = 0;
  uint64_t end_ = 0;
  uint64_t wrong_bytes_ = 0;
  Duration own_work_{};  // in this step
};

}  // namespace halyard::bench
