// Strips of floats like those of a wavefield in mid-run, which the receiver can make again to check every byte.
//
// Two band-limited random waves cross each strip in opposite directions. There are no zeros and no quiet regions. The
// bandwidth and the noise are set so that the strips compress a little less well than halyard-seismic's do when its
// wave fills the model. journal/benchmark-strips.md has the comparison.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace halyard::bench {

class Wavefield {
 public:
  // It is the same in every process, on every processor.
  Wavefield();

  // `strip` is aligned for floats, and holds a whole number of them. `stream` tells one edge from another.
  void fill(std::span<std::byte> strip, uint64_t stream, uint64_t step) const;
  // How many bytes differ from what `fill` writes.
  uint64_t count_wrong(std::span<const std::byte> strip, uint64_t stream, uint64_t step) const;
  // How many bytes hold values that are further from those than rounding to `bits` allows.
  uint64_t count_too_far(std::span<const std::byte> strip, uint64_t stream, uint64_t step, int bits) const;
  // No value of the stream is more than twice this.
  static float amplitude(uint64_t stream);

 private:
  template <typename Visit>
  void for_each_run(size_t values, uint64_t stream, uint64_t step, const Visit& visit) const;

  // Each is periodic, with a row of cells for each step.
  std::array<std::vector<float>, 2> waves_;
};

}  // namespace halyard::bench
