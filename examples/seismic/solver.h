// One rank's block of the wave, and the grid object that joins it to its neighbours'.
#pragma once

#include "team.h"
#include "wave.h"

namespace seismic {

class Solver {
 public:
  // Collective over the team.
  Solver(const Survey& survey, const Team& team);

  void step(int step);
  Wave& wave() { return wave_; }
  halyard_grid grid() const { return grid_; }
  Point blocks() const { return {block_.blocks[0], block_.blocks[1], block_.blocks[2]}; }

 private:
  Box in_model(const halyard_box& box) const;
  Box whole_block() const { return in_model({{}, {block_.cells[0], block_.cells[1], block_.cells[2]}}); }

  const Survey& survey_;
  halyard_grid grid_;
  halyard_block block_;
  Wave wave_;
  halyard_regions regions_{};
};

}  // namespace seismic
