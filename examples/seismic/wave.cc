#include "wave.h"

#include <bit>
#include <cmath>

namespace seismic {
namespace {

// The second derivative, by central differences.
constexpr float kStencil[kReach + 1] = {-205.f / 72, 8.f / 5, -1.f / 5, 8.f / 315, -1.f / 560};

// Ahead of the wave the field fades towards denormal numbers, which are very slow on some processors.
float flushed(float value) { return std::abs(value) < 1e-20f ? 0 : value; }

// It rises as a square, to leave a hundredth of a wave that crosses the sponge and comes back.
float damping(int at, int model_length) {
  const double depth = 1.0 * std::max({0, -at, at + 1 - model_length}) / kSponge;
  return 1.5 * std::log(100) / kSponge * depth * depth;
}

std::vector<size_t> receivers_in(const Survey& survey, const Box& block) {
  std::vector<size_t> indices;
  for (size_t index = 0; index < survey.receivers.size(); ++index)
    if (block.contains(survey.receivers[index])) indices.push_back(index);
  return indices;
}

}  // namespace

Wave::Wave(const Survey& survey, int shot, const Box& block)
    : survey_(survey),
      source_(survey.sources[shot]),
      block_(block),
      computed_(block.grown(survey.ghost_width() - kReach)),
      padded_(block.grown(survey.ghost_width())),
      receivers_(receivers_in(survey, block)),
      state_(state_size(survey, block)) {
  const Point size = survey.model.size;
  const Metres spacing = survey.model.spacing;
  const auto nearest = [&](int at, int axis) { return std::clamp(at, 0, size[axis] - 1); };
  courant_.reserve(computed_.cells());
  computed_.for_each_column([&](Point top) {
    const std::vector<float> speeds = survey.model.column(nearest(top[0], 0), nearest(top[1], 1));
    for (int z = computed_.low[2]; z < computed_.high[2]; ++z)
      courant_.push_back(speeds[nearest(z, 2)] * survey.time_step / spacing[0]);
  });
  for (int axis = 0; axis < 3; ++axis) {
    const float ratio = spacing[0] / spacing[axis];
    weight_[axis] = ratio * ratio;
    for (int at = computed_.low[axis]; at < computed_.high[axis]; ++at)
      sponge_[axis].push_back(ratio * damping(at, size[axis]));
  }
  for (int index = 0; index < survey.noise_sources; ++index)
    if (const NoiseSource source(survey, index); computed_.contains(source.cell())) noise_sources_.push_back(source);
}

size_t Wave::state_size(const Survey& survey, const Box& block) {
  return 2 * block.grown(survey.ghost_width()).cells() + receivers_in(survey, block).size() * survey.steps +
         size_t{1} * block.length(0) * survey.model.size[2];
}

// Wider vectors do the same arithmetic on each cell, so ranks on different processors still get the same bits.
void Wave::advance(const Box& part, int step) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return advance_with_avx2(part, step);
#endif
  advance_with_weights(part, step);
}

#ifdef __x86_64__
[[gnu::target("avx2"), gnu::flatten]] void Wave::advance_with_avx2(const Box& part, int step) {
  advance_with_weights(part, step);
}
#endif

// With cubic cells the weights are the constant 1, and the compiler drops eight multiplications for each cell.
void Wave::advance_with_weights(const Box& part, int step) {
  constexpr std::integral_constant<int, 1> kOne;
  if (weight_[1] == 1 && weight_[2] == 1)
    advance(part, step, kOne, kOne);
  else
    advance(part, step, weight_[1], weight_[2]);
}

template <typename Weight>
void Wave::advance(const Box& part, int step, Weight wy, Weight wz) {
  const ptrdiff_t dy = padded_.length(2), dx = dy * padded_.length(1), length = part.length(2);
  if (length == 0) return;
  const float centre = (1 + wy + wz) * kStencil[0];
  part.for_each_column([&](Point top) {
    const float* now = field(step, top);
    float* other = field(step + 1, top);  // the step before, until it is overwritten by the step after
    const float* courant = &courant_[computed_.index(top)];
    const float* sponge_z = &sponge_[2][top[2] - computed_.low[2]];
    const float sponge_xy = sponge_[0][top[0] - computed_.low[0]] + sponge_[1][top[1] - computed_.low[1]];
#pragma omp simd
    for (ptrdiff_t z = 0; z < length; ++z) {
      const float* u = now + z;
      float laplacian = centre * *u;
      for (int k = 1; k <= kReach; ++k)
        laplacian += kStencil[k] * (wz * (u[k] + u[-k]) + wy * (u[k * dy] + u[-k * dy]) + (u[k * dx] + u[-k * dx]));
      const float loss = courant[z] * (sponge_xy + sponge_z[z]);
      other[z] = flushed((2 * *u - (1 - loss) * other[z] + courant[z] * courant[z] * laplacian) / (1 + loss));
    }
  });
}

void Wave::inject(int step, Point source, double amplitude) {
  const auto [dx, dy, dz] = survey_.model.spacing;
  float& cell = *field(step + 1, source);
  cell = flushed(cell + std::pow(courant_[computed_.index(source)], 2) * amplitude / (dy * (dz / dx)));
}

void Wave::finish(int step) {
  const double time = step * survey_.time_step;
  if (computed_.contains(source_)) inject(step, source_, ricker(time - survey_.peak_time(), survey_.frequency));
  for (const NoiseSource& source : noise_sources_) inject(step, source.cell(), source.amplitude(time));
  for (size_t i = 0; i < receivers_.size(); ++i) samples(step)[i] = *field(step, survey_.receivers[receivers_[i]]);
  if (step != survey_.snapshot_step()) return;
  for (int x = block_.low[0]; x < block_.high[0]; ++x)
    for (Point p{x, source_[1], 0}; p[2] < survey_.model.size[2]; ++p[2])
      if (block_.contains(p)) snapshot(x)[p[2]] = *field(step, p);
}

Recording Wave::recording() {
  const size_t length = survey_.model.size[0], steps = survey_.steps;
  Recording share{std::vector<float>(survey_.receivers.size() * steps), std::vector<float>(length * depth())};
  for (size_t step = 0; step < steps; ++step)
    for (size_t i = 0; i < receivers_.size(); ++i) share.traces[receivers_[i] * steps + step] = samples(step)[i];
  for (int x = std::max(block_.low[0], 0); x < std::min<int>(block_.high[0], length); ++x)
    std::copy_n(snapshot(x), depth(), &share.snapshot[x * depth()]);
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
