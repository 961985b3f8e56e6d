// The thresholds for cutting a grid, each with its reason.
#pragma once

#include <cstddef>
#include <cstdint>

namespace halyard::thresholds {

// Sums of cell counts over all the faces of a decomposition must fit in 64 bits.
constexpr int64_t kMaxGridCells = int64_t{1} << 56;
// How many of the shapes with the least surface are placed on the hosts and compared. Placing one takes milliseconds
// at 4,096 members, and this covers the six orders of the best three factors.
constexpr size_t kShapesToPlace = 8;
// A shape with a larger surface must send at least one part in this many less between hosts to be chosen.
constexpr int64_t kShapeTieDivisor = 50;
// So many boxes of costs cut a grid into 65 parts along each axis at most, which takes a tenth of a second to balance.
constexpr size_t kMostCostBoxes = 32;
constexpr double kDearestCell = 1e12;
// Cuts that went the whole way would swing to and fro across the edge of a dear layer.
constexpr double kShareOfWayToEqualSlabs = 0.5;
constexpr int kRoundsOfCutting = 25;

}  // namespace halyard::thresholds
