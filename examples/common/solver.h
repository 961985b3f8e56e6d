// The grid object that joins one rank's block of a wave to its neighbours'.
#pragma once

#include "errors.h"
#include "wave.h"

namespace seismic {

class Solver {
 public:
  // Cuts the grid into a block for each member of the group.
  Solver(const Survey& survey, halyard_group group);

  // Both are collective. Any waves of whole_block() can share the solver. The first step connects it, unless
  // the grid was needed sooner.
  void connect(Wave& wave);
  void advance(Wave& wave, int step);
  // Sends what `step` needs ahead of its advance, so that other work can be done while it travels.
  void send(Wave& wave, int step);

  // Collective. Member 0 gets what all the blocks have recorded, and the others nothing.
  Recording gather(Wave& wave) const;

  // For a checkpoint: a like grid, whose fields are the wave's two time levels without their ghost cells.
  halyard_grid own_cells(Wave& wave) const;

  Box whole_block() const { return cells_of(block_); }
  halyard_grid grid() const { return grid_; }
  Point blocks() const { return {block_.blocks[0], block_.blocks[1], block_.blocks[2]}; }

 private:
  Box in_model(const halyard_box& box) const { return in_model(block_, box); }
  Box in_model(const halyard_block& block, const halyard_box& box) const;
  Box cells_of(const halyard_block& block) const {
    return in_model(block, {{}, {block.cells[0], block.cells[1], block.cells[2]}});
  }

  const Survey& survey_;
  halyard_group group_;
  halyard_grid grid_;
  halyard_block block_;
  halyard_regions regions_{};
  bool is_connected_ = false;
  bool has_sent_ = false;
};

}  // namespace seismic
