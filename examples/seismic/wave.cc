#include "wave.h"

#include <bit>
#include <cmath>
#include <numbers>

namespace seismic {
namespace {

// The second derivative, by central differences.
constexpr float kStencil[kReach + 1] = {-205.f / 72, 8.f / 5, -1.f / 5, 8.f / 315, -1.f / 560};

// Ahead of the wave the field fades towards denormal numbers, which are very slow on some processors.
float flushed(float value) { return std::abs(value) < 1e-20f ? 0 : value; }

double ricker(double time, double frequency) {
  const double phase = std::pow(std::numbers::pi * frequency * time, 2);
  return (1 - 2 * phase) * std::exp(-phase);
}

// It rises as a square, to leave a hundredth of a wave that crosses the sponge and comes back.
float damping(int at, int model_length) {
  const double depth = 1.0 * std::max({0, -at, at + 1 - model_length}) / kSponge;
  return 1.5 * std::log(100) / kSponge * depth * depth;
}

uint64_t mix_bits(uint64_t x) {
  x = (x ^ x >> 31) * 0x9e3779b97f4a7c15;
  x = (x ^ x >> 29) * 0xd6e8feb86659fd93;
  return x ^ x >> 32;
}

}  // namespace

Wave::Wave(const Survey& survey, int shot, const Box& block)
    : survey_(survey),
      source_(survey.source(shot)),
      block_(block),
      padded_(block.grown(kReach)),
      state_(state_size(survey, block)) {
  const Point size = survey.model.size;
  const auto nearest = [&](int at, int axis) { return std::clamp(at, 0, size[axis] - 1); };
  courant_.reserve(block.cells());
  block.for_each_column([&](Point top) {
    const std::vector<float> speeds = survey.model.column(nearest(top[0], 0), nearest(top[1], 1));
    for (int z = block.low[2]; z < block.high[2]; ++z)
      courant_.push_back(speeds[nearest(z, 2)] * survey.time_step / survey.spacing);
  });
  for (int axis = 0; axis < 3; ++axis)
    for (int at = block.low[axis]; at < block.high[axis]; ++at) sponge_[axis].push_back(damping(at, size[axis]));
}

size_t Wave::state_size(const Survey& survey, const Box& block) {
  return 2 * block.grown(kReach).cells() + block.length(0) * (size_t{0} + survey.steps + survey.model.size[2]);
}

void Wave::advance(const Box& part, int step) {
  const ptrdiff_t dy = padded_.length(2), dx = dy * padded_.length(1), length = part.length(2);
  if (length == 0) return;
  part.for_each_column([&](Point top) {
    const float* now = field(step, top);
    float* other = field(step + 1, top);  // the step before, until it is overwritten by the step after
    const float* courant = &courant_[block_.index(top)];
    const float* sponge_z = &sponge_[2][top[2] - block_.low[2]];
    const float sponge_xy = sponge_[0][top[0] - block_.low[0]] + sponge_[1][top[1] - block_.low[1]];
#pragma omp simd
    for (ptrdiff_t z = 0; z < length; ++z) {
      const float* u = now + z;
      float laplacian = 3 * kStencil[0] * *u;
      for (int k = 1; k <= kReach; ++k)
        laplacian += kStencil[k] * ((u[k] + u[-k]) + (u[k * dy] + u[-k * dy]) + (u[k * dx] + u[-k * dx]));
      const float loss = courant[z] * (sponge_xy + sponge_z[z]);
      other[z] = flushed((2 * *u - (1 - loss) * other[z] + courant[z] * courant[z] * laplacian) / (1 + loss));
    }
  });
}

void Wave::finish(int step) {
  if (block_.contains(source_)) {
    const double wavelet = ricker(step * survey_.time_step - survey_.peak_time(), survey_.frequency);
    float& cell = *field(step + 1, source_);
    cell = flushed(cell + std::pow(courant_[block_.index(source_)], 2) * wavelet / survey_.spacing);
  }
  for (int x = block_.low[0]; x < block_.high[0]; ++x) {
    Point p = survey_.receiver(x);
    if (block_.contains(p)) trace(x)[step] = *field(step, p);
    if (step != survey_.snapshot_step()) continue;
    for (p[2] = 0; p[2] < survey_.model.size[2]; ++p[2])
      if (block_.contains(p)) snapshot(x)[p[2]] = *field(step, p);
  }
}

void Wave::pack(const Box& part, int step, float* strip) {
  part.for_each_column([&](Point top) { std::copy_n(field(step, top), part.length(2), strip + part.index(top)); });
}

void Wave::unpack(const Box& part, int step, const float* strip) {
  part.for_each_column([&](Point top) { std::copy_n(strip + part.index(top), part.length(2), field(step, top)); });
}

Recording Wave::recording() {
  const size_t receivers = survey_.model.size[0], steps = survey_.steps;
  Recording share{std::vector<float>(receivers * steps), std::vector<float>(receivers * depth())};
  for (int x = std::max(block_.low[0], 0); x < std::min<int>(block_.high[0], receivers); ++x) {
    std::copy_n(trace(x), steps, &share.traces[x * steps]);
    std::copy_n(snapshot(x), depth(), &share.snapshot[x * depth()]);
  }
  return share;
}

uint64_t Wave::checksum(int step) {
  const Box grid = survey_.grid();
  uint64_t sum = 0;
  block_.for_each_column([&](Point p) {
    for (; p[2] < block_.high[2]; ++p[2])
      sum += mix_bits(mix_bits(grid.index(p)) ^ std::bit_cast<uint32_t>(*field(step, p)));
  });
  return sum;
}

}  // namespace seismic
