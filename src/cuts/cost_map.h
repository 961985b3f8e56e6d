// What a grid's cells cost, and the cuts that even that out.
#pragma once

#include <span>
#include <vector>

#include "base/box_copy.h"
#include "base/function_ref.h"
#include "halyard/grid.h"

namespace halyard {

// For each axis, the first cell of each block, and then the grid's length. A list with a value for each block has the
// first axis varying fastest.
using Cuts = std::array<std::vector<int64_t>, kAxes>;

class CostMap {
 public:
  // Rises along an axis, and says how the cost of a part is spread within it.
  using Spread = FunctionRef<double(int axis, int64_t cell)>;

  // `costs` has the whole cost of each part that `edges` make.
  CostMap(Cuts edges, std::vector<double> costs) : edges_(std::move(edges)), costs_(std::move(costs)) {}
  // Those that the options declare. Throws if they are not valid.
  explicit CostMap(const halyard_grid_options& options);

  std::vector<double> of_blocks(const Cuts& cuts, Spread spread) const;
  std::vector<double> of_blocks(const Cuts& cuts) const;

 private:
  Cuts edges_;
  std::vector<double> costs_;
};

// Gives each block's time with those cuts.
using Times = FunctionRef<std::vector<double>(const Cuts&)>;

// Moves the cuts so that the slowest block is as quick as it can be made. The result is
// never worse than `start`. An axis stays as it is if it has no room for blocks of `thinnest` cells.
Cuts balance_cuts(const Cuts& start, Cells thinnest, Times times);

}  // namespace halyard
