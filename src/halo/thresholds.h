// The halo layer's thresholds, each with its reason. The unit is in the type or at the end of the name.
#pragma once

#include <cstddef>
#include <cstdint>

namespace halyard::thresholds {

// The grid object

// Sums of cell counts over all the faces of a decomposition must fit in 64 bits.
constexpr int64_t kMaxGridCells = int64_t{1} << 56;
// How many of the shapes with the least surface are placed on the hosts and compared. Placing one takes milliseconds
// at 4,096 members, and this covers the six orders of the best three factors.
constexpr size_t kShapesToPlace = 8;
// A shape with a larger surface must send at least one part in this many less between hosts to be chosen.
constexpr int64_t kShapeTieDivisor = 50;
// Runs of cells shorter than twice this are copied by inline code. For longer ones the call of memcpy is repaid by its
// wider vectors.
constexpr size_t kLargestInlineCopyBytes = 64;

}  // namespace halyard::thresholds
