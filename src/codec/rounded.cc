#include "codec/rounded.h"

#include <cmath>
#include <cstring>
#include <limits>

#include "codec/default_arithmetic.h"

namespace halyard::codec {
namespace {

// An earlier strip counts in the quanta of the present one. One that is further off than this predicts nothing.
constexpr int kMostDoublings = 12;

// The weight of each earlier strip, in a prediction of the form that format.h describes.
RoundedHistory::StripWeights by_strip(const Weights& weights) {
  const auto& w = weights.values;
  std::array<double, kMaxDepth> result{1 + w[0] + w[1], -w[1]};
  for (size_t k = 2; k < weights.count; ++k) result[k - 2] += w[k], result[k - 1] -= 2 * w[k], result[k] += w[k];
  RoundedHistory::StripWeights rounded;
  std::copy_n(result.begin(), rounded.size(), rounded.begin());
  return rounded;
}

template <typename Real>
bool is_possible(Quantum quantum) {
  using Limits = std::numeric_limits<Real>;
  return quantum.exponent >= Limits::min_exponent - 1 && quantum.exponent <= Limits::max_exponent - quantum.bits;
}

}  // namespace

void round_strip(Element element, int bits, ByteView from, ByteSpan to, const Kernels& kernels) {
  const DefaultArithmetic arithmetic;
  const RoundedKernels& own = kernels.rounded(element);
  own.round(own.survey(from, bits).quantum, from, to);
}

float RoundedHistory::scale(size_t age, int exponent) const {
  if (age >= slots_.size()) return 0;
  const int doublings = exponents_[slots_.past(age)] - exponent;
  if (std::abs(doublings) > kMostDoublings) return 0;
  return static_cast<float>(1 << (doublings + kMostDoublings)) / (1 << kMostDoublings);
}

RoundedPass RoundedHistory::advance(const RoundedHeader& header, const StripWeights& weights) {
  const size_t slot = slots_.next();
  RoundedPass pass{.quantum = {header.exponent, shape_.bits},
                   .leader = slots_.leader(),
                   .order = std::min<size_t>(header.weights, slots_.size()),
                   .present = {part(slot, 0), part(slot, 1)},
                   .own_weight = weights[0],
                   .follower_weight = scale(0, header.exponent)};
  for (size_t age = 0; age < pass.order; ++age) {
    pass.past[age] = past(age);
    pass.first_weights[age] = weights[age] * scale(age, header.exponent);
    if (age + 1 < header.weights) pass.second_weights[age] = weights[age + 1] * scale(age, header.exponent);
  }
  exponents_[slot] = header.exponent;
  slots_.advance(header.next_depth);
  pass.future = part(slots_.next(), pass.leader);
  return pass;
}

size_t RoundedEncoder::output_space(const StreamShape& shape) {
  const size_t tiles = tiles_in(shape.values());
  return sizeof(RoundedHeader) + sizeof(RoundedHistory::StripWeights) + width_bytes(tiles) +
         tiles * kMaxRoundedTileBytes + kMaxLaneStateBytes;
}

RoundedEncoder::RoundedEncoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels)
    : kernels_(kernels.rounded(shape.element)),
      shape_{shape.element, shape.strip_bytes, RoundedHistory::most_depth(shape), shape.bits},
      history_(shape, history_memory),
      tuner_(shape_) {}

// From the leader's tiles. A run lies within a line, so its integers are in the same halves of neighbouring words.
template <typename Real>
void RoundedEncoder::take_samples(ByteView strip, int exponent, size_t order, uint64_t number, Batch& batch) const {
  const size_t values = shape_.values(), tiles = tiles_in(values), leader = history_.slots().leader();
  const size_t own_values = (tiles + 1 - leader) / 2 * kTileValues;
  if (own_values == 0) return batch.fill({});
  std::array<size_t, kBatchValues / kRunValues> firsts, offsets;
  for (size_t each = 0; each < firsts.size(); ++each) {
    const size_t own = sampled_place(number * firsts.size() + each, own_values / kRunValues) * kRunValues;
    const size_t tile = own / kTileValues * 2 + leader;
    firsts[each] = tile * kTileValues + own % kTileValues;
    offsets[each] = (tiles - 1 - tile) / 2 * kPackedTileBytes + own / 32 % 2 * kLineBytes + own % 16 * 4;
    for (size_t age = 0; age < order; ++age) __builtin_prefetch(history_.past(age) + offsets[each]);
  }

  const double up = std::ldexp(1, -exponent);
  for (size_t each = 0; each < firsts.size(); ++each) {
    std::array<Real, kRunValues> run{};
    if (firsts[each] < values)
      std::memcpy(&run, &strip[firsts[each] * sizeof(Real)],
                  std::min(kRunValues, values - firsts[each]) * sizeof(Real));
    std::ranges::transform(run, &batch[0][each * kRunValues], [&](Real value) { return value * up; });
  }
  for (size_t age = 0; age < order; ++age) {
    const double factor = history_.scale(age, exponent);
    for (size_t each = 0; each < firsts.size(); ++each) {
      std::array<uint32_t, kRunValues> words;
      std::memcpy(&words, history_.past(age) + offsets[each], sizeof words);
      std::ranges::transform(words, &batch[age + 1][each * kRunValues],
                             [&](uint32_t word) { return static_cast<int16_t>(word >> (firsts[each] & 16)) * factor; });
    }
  }
}

size_t RoundedEncoder::encode(ByteView strip, ByteSpan output) {
  const DefaultArithmetic arithmetic;
  const RoundedKernels::Survey survey = kernels_.survey(strip, shape_.bits);
  if (!survey.is_finite) return restart(), 0;
  const int exponent = survey.quantum.exponent;
  RoundedHeader header{.position = history_.slots().position(), .exponent = static_cast<int16_t>(exponent)};
  if (header.position == 0) weights_ = {}, tuner_ = Tuner(shape_);

  const auto take = [&](size_t order, uint64_t number, Batch& batch) {
    if (shape_.element == Element::kFloat32) return take_samples<float>(strip, exponent, order, number, batch);
    take_samples<double>(strip, exponent, order, number, batch);
  };
  weights_ = tuner_.study(history_.slots().size(), header.position, take).value_or(weights_);
  header.weights = weights_.count;
  header.next_depth = tuner_.depth();
  const RoundedHistory::StripWeights weights = by_strip(weights_);
  std::memcpy(&output[sizeof header], &weights, sizeof weights);

  const RoundedPass pass = history_.advance(header, weights);
  const auto [checksum, end] = kernels_.encode(pass, strip, &output[sizeof header + header.weights * sizeof(float)]);
  header.checksum = checksum;
  header.bytes = end - output.data();
  if (header.bytes > strip.size()) return restart(), 0;
  if (header.position != 0) tuner_.note_length(header.bytes);
  std::memcpy(output.data(), &header, sizeof header);
  return header.bytes;
}

std::optional<size_t> RoundedDecoder::decode(ByteView input, ByteSpan strip) {
  const DefaultArithmetic arithmetic;
  RoundedHeader header{};
  if (input.size() >= sizeof header) std::memcpy(&header, input.data(), sizeof header);
  if (header.position == 0) history_.clear();
  if (header.bytes >= sizeof header && header.bytes <= input.size() && header.position == history_.slots().position() &&
      decode_rest(header, input.subspan(sizeof header, header.bytes - sizeof header), strip))
    return header.bytes;
  history_.clear();
  return std::nullopt;
}

bool RoundedDecoder::decode_rest(const RoundedHeader& header, ByteView rest, ByteSpan strip) {
  const size_t weights_bytes = header.weights * sizeof(float);
  const size_t most_depth = RoundedHistory::most_depth(shape_);
  if (header.weights > most_depth || rest.size() < weights_bytes) return false;
  if (header.next_depth < kMinDepth || header.next_depth > most_depth) return false;
  const auto fits = shape_.element == Element::kFloat32 ? is_possible<float> : is_possible<double>;
  if (!fits({header.exponent, shape_.bits})) return false;

  RoundedHistory::StripWeights weights{};
  std::memcpy(&weights, rest.data(), weights_bytes);
  // The comparison is false for a NaN too.
  const auto is_bounded = [](float weight) { return std::abs(weight) <= kLargestRoundedWeight; };
  return std::ranges::all_of(weights, is_bounded) &&
         kernels_.decode(history_.advance(header, weights), rest.subspan(weights_bytes), strip) == header.checksum;
}

}  // namespace halyard::codec
