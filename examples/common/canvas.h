// What drawing a picture needs.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "output_file.h"

namespace seismic {

using Colour = std::array<uint8_t, 3>;

inline Colour blend(Colour from, Colour to, float amount) {
  for (int i = 0; i < 3; ++i) from[i] = std::lerp(from[i], to[i], std::clamp(amount, 0.f, 1.f));
  return from;
}

// Columns of samples, which can be read between the samples too.
struct Panel {
  std::vector<float> samples;
  int columns;

  // `across` and `down` go from 0 to 1.
  float at(float across, float down) const {
    const int rows = samples.size() / columns;
    const float x = across * (columns - 1), y = down * (rows - 1);
    const auto in_column = [&](int column) {
      const float* values = &samples[size_t{1} * std::min(column, columns - 1) * rows];
      return std::lerp(values[static_cast<int>(y)], values[std::min<int>(y + 1, rows - 1)], y - std::floor(y));
    };
    return std::lerp(in_column(x), in_column(x + 1), x - std::floor(x));
  }

  // Lets the samples above a percentile saturate, so that weak events can be seen beside strong ones.
  void normalise(int percentile) {
    std::vector<float> sizes = samples;
    for (float& size : sizes) size = std::abs(size);
    const auto clip = sizes.begin() + sizes.size() * percentile / 100;
    std::ranges::nth_element(sizes, clip);
    const float scale = std::max({*clip, std::ranges::max(sizes) / 1000, 1e-20f});
    for (float& sample : samples) sample /= scale;
  }
};

// Returns the bytes of the file. The pixels are in rows, from the top.
std::string encode_png(const Maker& maker, const std::vector<Colour>& pixels, uint32_t width);

}  // namespace seismic
