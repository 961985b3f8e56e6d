// One rank's block of the wave, and the halo exchange that joins it to its neighbours'.
#pragma once

#include <vector>

#include "team.h"
#include "wave.h"

namespace seismic {

class Solver {
 public:
  // Collective over the team.
  Solver(const Survey& survey, const Team& team);

  void step(int step);
  Wave& wave() { return wave_; }

 private:
  Point shape_;
  std::vector<int> members_;  // who is at each place of that shape
  Point place_;
  Box block_;
  Wave wave_;

  std::vector<int> sides_;  // the side of the block that each edge of the halo crosses
  halyard_halo halo_ = nullptr;
};

}  // namespace seismic
