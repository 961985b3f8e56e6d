#include "model.h"

#include <cmath>

namespace seismic {

Model layered_model(Point size, Metres spacing) {
  constexpr float kSea = 1500, kSand = 2000, kShale = 2600, kLimestone = 3200, kSalt = 4000;
  const auto column = [size](int x, int y) {
    // All as fractions of the model, so that it looks the same at any size.
    const double along = 1.0 * x / size[0], across = 1.0 * y / size[1] - 0.5;
    const double dome = std::exp(-std::pow((along - 0.68) / 0.13, 2) - across * across);
    std::vector<float> speeds(size[2]);
    for (int z = 0; z < size[2]; ++z) {
      const double depth = 1.0 * z / size[2];
      speeds[z] = depth > 0.94 - 0.40 * dome                  ? kSalt
                  : depth > 0.66 + 0.06 * along - 0.24 * dome ? kLimestone
                  : depth > 0.38 + 0.12 * along - 0.12 * dome ? kShale
                  : depth > 0.20                              ? kSand
                                                              : kSea;
    }
    return speeds;
  };
  return {.size = size, .spacing = spacing, .slowest = kSea, .fastest = kSalt, .column = column};
}

Model uniform_model(Point size, Metres spacing, float speed) {
  const auto column = [=](int, int) { return std::vector<float>(size[2], speed); };
  return {.size = size, .spacing = spacing, .slowest = speed, .fastest = speed, .column = column};
}

}  // namespace seismic
