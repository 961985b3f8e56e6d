// The codec's one pass over a strip, compiled for each instruction set. All give the same bytes.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "codec/element.h"
#include "codec/rounded_format.h"

namespace halyard::codec {

struct Weights {
  std::array<double, kMaxDepth> values{};  // floats use these rounded; zeros after the first `count`
  size_t count = 1;
};

// The parts of the history that one strip touches. Each has a tile for each round, in the order of the pass.
struct Pass {
  const Weights& weights;
  size_t leader;                                 // the team that makes its predictions in this pass
  std::array<const std::byte*, kMaxDepth> past;  // the leader's earlier strips, newest first
  std::array<std::byte*, 2> present;             // by team: this strip's prediction, which the strip then replaces
  std::byte* future;                             // for the leader's prediction of the next strip
  Scale* scales;                                 // for both tiles of each round
};

// Each enters the strip into the history, and gives its checksum. Strips and bodies may be unaligned.
struct ElementKernels {
  struct Encoded {
    uint64_t checksum;
    std::byte* end;
  };
  Encoded (*encode)(const Pass&, Method, ByteView strip, std::byte* flags, std::byte* body);
  // `flags` is null if there are none. Returns nothing if the body is not as long as its codes say.
  std::optional<uint64_t> (*decode)(const Pass&, Method, const std::byte* flags, ByteView body, ByteSpan strip);
  uint64_t (*store)(const Pass&, ByteView strip, bool as_decoder);
};

// The quantum's exponent, and the bits that the largest multiple of it has.
struct Quantum {
  int exponent;
  int bits;
};

// As Pass, for rounded strips. The weights are in the quanta of this strip.
struct RoundedPass {
  Quantum quantum;
  size_t leader;
  size_t order;  // how many of the leader's earlier strips are read
  std::array<const std::byte*, kMaxRoundedDepth> past;
  std::array<std::byte*, 2> present;
  std::byte* future;
  std::array<float, kMaxRoundedDepth> first_weights, second_weights;  // of those strips, in the two predictions
  float own_weight;                                                   // of this strip, in the second
  float follower_weight;                                              // of the follower's prediction
};

// See rounded_format.h.
struct RoundedKernels {
  struct Survey {
    Quantum quantum;
    bool is_finite;
  };
  Survey (*survey)(ByteView strip, int bits);
  void (*round)(Quantum, ByteView from, ByteSpan to);
  // These two enter the strip into the history, and give its checksum. The body starts with the widths.
  ElementKernels::Encoded (*encode)(const RoundedPass&, ByteView strip, std::byte* body);
  std::optional<uint64_t> (*decode)(const RoundedPass&, ByteView body, ByteSpan strip);
};

struct VolumeKernels;  // see brick.h

struct Kernels {
  ElementKernels floats, doubles;
  const RoundedKernels& (*rounded)(Element);
  const VolumeKernels& (*volume)(Element);
  bool is_emulated;  // and then too slow to gain on any network

  const ElementKernels& of(Element element) const { return element == Element::kFloat32 ? floats : doubles; }
};

struct InstructionSet {
  const char* name;
  const Kernels* kernels;
};
// The kernels that this processor can run, the best first. There is always at least one set.
std::vector<InstructionSet> instruction_sets();
const Kernels& best_kernels();

}  // namespace halyard::codec
