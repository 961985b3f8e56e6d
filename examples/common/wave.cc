#include "wave.h"

#include <bit>
#include <cmath>

namespace seismic {
namespace {

float flushed(float value) { return std::abs(value) < kFaintest ? 0 : value; }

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

Box in_snapshot(const Survey& survey, Point source, const Box& block) {
  return block.within({{0, source[1], 0}, {survey.model.size[0], source[1] + 1, survey.model.size[2]}});
}

}  // namespace

Wave::Wave(const Survey& survey, int shot, const Box& block)
    : survey_(survey),
      source_(survey.sources[shot]),
      block_(block),
      computed_(block.grown(survey.margin(survey.ghost_width() - kReach))),
      padded_(block.grown(survey.margin(survey.ghost_width()))),
      receivers_(receivers_in(survey, block)),
      courant_(computed_.cells(), computed_.index(block.low)),
      state_(state_size(survey, block), padded_.index(block.low)),
      scratch_(survey.sponge_cost > 1 ? padded_.cells() : 0, padded_.index(block.low)) {
  const Point size = survey.model.size;
  const Metres spacing = survey.model.spacing;
  const auto nearest = [&](int at, int axis) { return std::clamp(at, 0, size[axis] - 1); };
  const int first = nearest(computed_.low[2], 2);
  std::vector<float> column(nearest(computed_.high[2] - 1, 2) + 1 - first);
  computed_.for_each_column([&](Point top) {
    survey.model.read({nearest(top[0], 0), nearest(top[1], 1), first}, column);
    for (float& speed : column) speed = speed * survey.time_step / spacing[0];
    float* courant = &courant_[computed_.index(top)];
    for (int z = computed_.low[2]; z < computed_.high[2]; ++z) *courant++ = column[nearest(z, 2) - first];
  });
  for (int axis = 0; axis < 3; ++axis) {
    const float ratio = spacing[0] / spacing[axis];
    weight_[axis] = ratio * ratio;
    for (int at = computed_.low[axis]; at < computed_.high[axis]; ++at)
      sponge_[axis].push_back(ratio * damping(at, size[axis]));
  }
  if (survey.is_2d) weight_[1] = 0;
  for (int index = 0; index < survey.noise_sources; ++index)
    if (const NoiseSource source(survey, index); computed_.contains(source.cell())) noise_sources_.push_back(source);
}

size_t Wave::state_size(const Survey& survey, const Box& block) {
  return 2 * block.grown(survey.margin(survey.ghost_width())).cells() +
         receivers_in(survey, block).size() * survey.steps + size_t{1} * block.length(0) * survey.model.size[2];
}

void Wave::advance(const Box& part, int step) {
  compute(part, step, state_.all().subspan((step + 1) % 2 * padded_.cells()));
  Box rest = part;
  for (int axis = 0; axis < 3 && survey_.sponge_cost > 1; ++axis) {
    Box below = rest, above = rest;
    below.high[axis] = rest.low[axis] = std::clamp(0, part.low[axis], part.high[axis]);
    above.low[axis] = rest.high[axis] = std::clamp(survey_.model.size[axis], part.low[axis], part.high[axis]);
    for (const Box& layer : {below, above})
      for (int again = 1; again < survey_.sponge_cost; ++again) compute(layer, step, scratch_.all());
  }
}

void Wave::compute(const Box& part, int step, std::span<float> other) {
  if (part.cells() == 0) return;
  const auto sponge = [&](int axis) { return &sponge_[axis][part.low[axis] - computed_.low[axis]]; };
  sweep({.cells = {part.length(0), part.length(1), part.length(2)},
         .now = field(step, part.low),
         .other = &other[padded_.index(part.low)],
         .dx = ptrdiff_t{padded_.length(2)} * padded_.length(1),
         .dy = survey_.is_2d ? 0 : padded_.length(2),
         .courant = &courant_[computed_.index(part.low)],
         .courant_dx = ptrdiff_t{computed_.length(2)} * computed_.length(1),
         .courant_dy = computed_.length(2),
         .sponge = {sponge(0), sponge(1), sponge(2)},
         .weight_y = weight_[1],
         .weight_z = weight_[2]});
}

void Wave::inject(int step, Point source, double amplitude) {
  if (!computed_.contains(source)) return;
  const auto [dx, dy, dz] = survey_.model.spacing;
  float& cell = *field(step + 1, source);
  cell = flushed(cell + std::pow(courant_[computed_.index(source)], 2) * amplitude / (dy * (dz / dx)));
}

void Wave::finish(int step) {
  const double time = step * survey_.time_step;
  inject(step, source_, ricker(time - survey_.peak_time(), survey_.frequency));
  for (const NoiseSource& source : noise_sources_) inject(step, source.cell(), source.amplitude(time));
  for (size_t i = 0; i < receivers_.size(); ++i) samples(step)[i] = *field(step, survey_.receivers[receivers_[i]]);
  if (step != survey_.snapshot_step()) return;
  for (int x = block_.low[0]; x < block_.high[0]; ++x)
    for (Point p{x, source_[1], 0}; p[2] < survey_.model.size[2]; ++p[2])
      if (block_.contains(p)) snapshot(x)[p[2]] = *field(step, p);
}

std::vector<float> Wave::share() {
  std::vector<float> share;
  for (size_t i = 0; i < receivers_.size(); ++i)
    for (int step = 0; step < survey_.steps; ++step) share.push_back(samples(step)[i]);
  const Box cells = in_snapshot(survey_, source_, block_);
  cells.for_each_column(
      [&](Point top) { std::copy_n(snapshot(top[0]) + top[2], cells.length(2), back_inserter(share)); });
  return share;
}

void Wave::place_share(const Box& block, std::span<const float> share, Recording& whole) const {
  whole.traces.resize(survey_.receivers.size() * survey_.steps);
  whole.snapshot.resize(survey_.model.size[0] * depth());
  const auto take = [&](size_t count, float* place) {
    std::ranges::copy(share.first(count), place);
    share = share.subspan(count);
  };
  for (const size_t receiver : receivers_in(survey_, block))
    take(survey_.steps, &whole.traces[receiver * survey_.steps]);
  const Box cells = in_snapshot(survey_, source_, block);
  cells.for_each_column([&](Point top) { take(cells.length(2), &whole.snapshot[top[0] * depth() + top[2]]); });
}

Recording Wave::recording() {
  Recording recording;
  place_share(block_, share(), recording);
  return recording;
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
