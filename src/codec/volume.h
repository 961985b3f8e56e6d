// Lossless compression of an array of floats or doubles that has three dimensions. volume_format.h has the method.
#pragma once

#include <optional>
#include <vector>

#include "base/function_ref.h"
#include "codec/kernels.h"

namespace halyard::codec {

// An array's memory, in pieces of one size.
using Runs = std::span<const ByteSpan>;

// These two count the offset as if the pieces were joined.
void read_runs(Runs runs, size_t offset, ByteSpan to);
void write_runs(ByteView from, Runs runs, size_t offset);

struct VolumeShape {
  Element element = Element::kFloat32;
  std::array<size_t, 3> cells{};  // from the slowest axis
  size_t values_in_cell = 1;      // up to kMostValuesInCell

  bool operator==(const VolumeShape&) const = default;
};

// An array of the same shape that has been coded before this one.
struct ReferenceVolume {
  Runs runs;
  // For the encoder: the checksum of each brick as it was coded, unless it is of no use. A brick that has changed since
  // is not relied on.
  std::vector<std::optional<uint64_t>> checksums;
};

using References = std::span<const ReferenceVolume>;

// The encoder writes no more between two calls of `check`.
constexpr size_t kMostBytesBetweenChecks = 32 * kKiB;

// These two take what they use off the front of `room` or `coded`. This one returns the array as a reference for
// later ones, or nothing if `room` is too short.
std::optional<ReferenceVolume> encode_volume(const VolumeShape& shape, Runs runs, References references, ByteSpan& room,
                                             FunctionRef<void()> check, const Kernels& kernels = best_kernels());
// `coded` is not trusted. Returns false unless it gives the very values that were encoded.
bool decode_volume(const VolumeShape& shape, Runs runs, References references, ByteView& coded,
                   FunctionRef<void()> check, const Kernels& kernels = best_kernels());

}  // namespace halyard::codec
