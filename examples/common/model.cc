#include "model.h"

#include <cmath>

namespace seismic {

Model layered_model(Point size, Metres spacing) {
  constexpr float kSea = 1500, kSand = 2000, kShale = 2600, kLimestone = 3200, kSalt = 4000;
  const auto read = [size](Point top, std::span<float> speeds) {
    // All as fractions of the model, so that it looks the same at any size.
    const double along = 1.0 * top[0] / size[0], across = 1.0 * top[1] / size[1] - 0.5;
    const double dome = std::exp(-std::pow((along - 0.68) / 0.13, 2) - across * across);
    for (int z = 0; z < std::ssize(speeds); ++z) {
      const double depth = 1.0 * (top[2] + z) / size[2];
      speeds[z] = depth > 0.94 - 0.40 * dome                  ? kSalt
                  : depth > 0.66 + 0.06 * along - 0.24 * dome ? kLimestone
                  : depth > 0.38 + 0.12 * along - 0.12 * dome ? kShale
                  : depth > 0.20                              ? kSand
                                                              : kSea;
    }
  };
  return {.size = size, .spacing = spacing, .slowest = kSea, .fastest = kSalt, .read = read};
}

Model uniform_model(Point size, Metres spacing, float speed) {
  const auto read = [=](Point, std::span<float> speeds) { std::ranges::fill(speeds, speed); };
  return {.size = size, .spacing = spacing, .slowest = speed, .fastest = speed, .read = read};
}

Model smoothed(Model model) {
  constexpr int kRadius = 10;  // cells
  model.read = [sharp = model.read, depth = model.size[2]](Point top, std::span<float> result) {
    const int count = static_cast<int>(result.size());
    const int first = std::max(top[2] - kRadius, 0), end = std::min(top[2] + count + kRadius, depth);
    std::vector<float> speeds(end - first);
    sharp({top[0], top[1], first}, speeds);
    for (int z = 0; z < count; ++z) {
      double slowness = 0;
      for (int k = -kRadius; k <= kRadius; ++k)
        slowness += (kRadius - std::abs(k)) / double{speeds[std::clamp(top[2] + z + k, 0, depth - 1) - first]};
      result[z] = kRadius * kRadius / slowness;
    }
  };
  return model;
}

}  // namespace seismic
