// The speed of sound in each cell of the earth, in metres a second.
#pragma once

#include <complex>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "box.h"

namespace seismic {

using Metres = std::array<double, 3>;  // along x, y and depth

constexpr double kDefaultSpacing = 10;  // metres
constexpr double kMetresPerFoot = 0.3048;

using Place = std::complex<double>;  // x and y, in metres

// Where the model lies on the map.
struct MapFrame {
  Place origin = 0;  // of its first column
  Place x_axis = 1;
  bool is_mirrored = false;  // its y axis points to the right of its x axis

  Place from_map(Place place) const { return mirrored((place - origin) / x_axis); }
  Place to_map(Place place) const { return origin + mirrored(place) * x_axis; }
  Place mirrored(Place place) const { return is_mirrored ? std::conj(place) : place; }
};

struct Model {
  Point size{};
  Metres spacing{};  // between neighbouring cells
  float slowest = 0;
  float fastest = 0;
  uint64_t digest = 0;  // of the speeds, so that ranks can compare the files that they have read
  MapFrame frame;
  double top = 0;  // the depth of its first cells below elevation 0, in metres
  // Fills `speeds` from `top` down. A rank asks only for its own cells, so none has to hold the whole model.
  std::function<void(Point top, std::span<float> speeds)> read;

  // From the surface to the bottom.
  std::vector<float> column(int x, int y) const {
    std::vector<float> speeds(size[2]);
    read({x, y, 0}, speeds);
    return speeds;
  }
};

// Sea, dipping sediments and a salt dome.
Model layered_model(Point size, Metres spacing);
Model uniform_model(Point size, Metres spacing, float speed);
// Blurs each column, so that it reflects little, but a wave takes as long to cross it.
Model smoothed(Model model);

}  // namespace seismic
