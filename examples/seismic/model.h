// The speed of sound in each cell of the earth, in metres a second.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "box.h"

namespace seismic {

using Metres = std::array<double, 3>;  // along x, y and depth

constexpr double kDefaultSpacing = 10;  // metres

struct Model {
  Point size{};
  Metres spacing{};  // between neighbouring cells
  float slowest = 0;
  float fastest = 0;
  uint64_t digest = 0;  // of the speeds, so that ranks can compare the files that they have read
  // From the surface down. A rank asks only for its own columns, so none has to hold the whole model.
  std::function<std::vector<float>(int x, int y)> column;
};

// Sea, dipping sediments and a salt dome.
Model layered_model(Point size, Metres spacing);
Model uniform_model(Point size, Metres spacing, float speed);

}  // namespace seismic
