// Placing members on a 3-D grid so that few of the faces between them cross from one host to another.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "collective/tree.h"

namespace halyard {

using Shape = std::array<int, 3>;

// Fills in the zeros so that the grid has `cells` cells and is as near a cube as can be, the longer sides first.
Shape complete_shape(Shape wanted, int cells);

// The member in each cell, with x varying fastest. `hosts` has each member's host.
std::vector<Member> place_on_grid(Shape shape, std::span<const HostIndex> hosts);

}  // namespace halyard
