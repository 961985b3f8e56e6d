// The speed of sound in each cell of the earth, in metres a second.
#pragma once

#include <functional>
#include <vector>

#include "box.h"

namespace seismic {

struct Model {
  Point size{};
  float fastest = 0;
  // From the surface down. A rank asks only for its own columns, so none has to hold the whole model.
  std::function<std::vector<float>(int x, int y)> column;
};

// Sea, dipping sediments and a salt dome.
Model layered_model(Point size);
Model uniform_model(Point size, float speed);

}  // namespace seismic
