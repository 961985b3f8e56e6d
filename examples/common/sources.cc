#include "sources.h"

#include <cmath>
#include <numbers>

namespace seismic {
namespace {

// The first draws of a source's random sequence are its cell's three indices, and then these.
enum Draw : uint64_t { kInterval = 3, kDelay, kFirstStrength };

}  // namespace

double ricker(double time, double frequency) {
  const double phase = std::pow(std::numbers::pi * frequency * time, 2);
  return (1 - 2 * phase) * std::exp(-phase);
}

uint64_t mix_bits(uint64_t x) {
  x = (x ^ x >> 31) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 29) * 0xd6e8feb86659fd93;
  return x ^ x >> 32;
}

NoiseSource::NoiseSource(const Survey& survey, int index) : survey_(&survey), seed_(mix_bits(index + 1)) {
  for (int axis = 0; axis < 3; ++axis) cell_[axis] = static_cast<int>(uniform(axis) * survey.model.size[axis]);
}

double NoiseSource::uniform(uint64_t draw) const { return (mix_bits(seed_ + draw) >> 11) * 0x1p-53; }

double NoiseSource::amplitude(double time) const {
  const double duration = 2 * survey_->peak_time();  // of one wavelet
  const double interval = duration * (1 + uniform(kInterval));
  time -= duration * uniform(kDelay);
  if (time < 0) return 0;
  const auto firing = static_cast<uint64_t>(time / interval);
  const double strength = 2 * uniform(kFirstStrength + firing) - 1;
  return strength * ricker(time - firing * interval - survey_->peak_time(), survey_->frequency);
}

}  // namespace seismic
