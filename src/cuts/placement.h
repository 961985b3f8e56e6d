// Placing members on a 3-D grid so that few of the faces between them cross from one host to another.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/ids.h"

namespace halyard {

using Shape = std::array<int, 3>;

// Fills in the zeros so that the grid has `cells` cells and is as near a cube as can be, the longer sides first.
Shape complete_shape(Shape wanted, int cells);

// What a face between two hosts costs, by axis. A wrapping face joins the two ends of its axis.
struct FaceCosts {
  std::array<int64_t, 3> inner{};
  std::array<int64_t, 3> wrapping{};
};

// The member in each cell, with x varying fastest. `hosts` has each member's host.
std::vector<Member> place_on_grid(Shape shape, const FaceCosts& costs, std::span<const HostIndex> hosts);
// The same for equal faces, on a grid that may or may not wrap around. Wrapping faces only break ties.
std::vector<Member> place_on_grid(Shape shape, std::span<const HostIndex> hosts);

int64_t cost_between_hosts(Shape shape, const FaceCosts& costs, std::span<const Member> cells,
                           std::span<const HostIndex> hosts);

}  // namespace halyard
