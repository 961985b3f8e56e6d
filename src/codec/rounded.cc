#include "codec/rounded.h"

#include <cmath>
#include <cstring>
#include <limits>

#include "codec/default_arithmetic.h"

namespace halyard::codec {
namespace {

// An earlier strip counts in the quanta of the present one. One that is further off than this predicts nothing.
constexpr int kMostDoublings = 12;
static_assert(4 * (kLargestWeight + 1) * (1 << kMostDoublings) < kLargestRoundedWeight);

// The weight of each earlier strip, in a prediction of the form that format.h describes.
std::array<double, kMaxDepth> by_strip(const Weights& weights) {
  const auto& w = weights.values;
  std::array<double, kMaxDepth> result{1 + w[0] + w[1], -w[1]};
  for (size_t k = 2; k < weights.count; ++k) result[k - 2] += w[k], result[k - 1] -= 2 * w[k], result[k] += w[k];
  return result;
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

RoundedHistory::RoundedHistory(const StreamShape& shape, std::byte* memory) {
  for (size_t slot = 0; slot < most_depth(shape); ++slot) slots_[slot].tiles = memory + slot * slot_bytes(shape);
}

RoundedPass RoundedHistory::advance(Quantum quantum, size_t depth) {
  RoundedPass pass{.quantum = quantum, .present = slots_[depth - 1].tiles};
  std::ranges::transform(slots_, pass.past.begin(), &Slot::tiles);
  std::rotate(slots_.begin(), slots_.begin() + depth - 1, slots_.begin() + depth);
  slots_[0].exponent = quantum.exponent;
  size_ = std::min(size_ + 1, depth);
  if (++position_ == 0) position_ = uint32_t{1} << 31;
  return pass;
}

size_t RoundedEncoder::output_space(const StreamShape& shape) {
  const size_t tiles = tiles_in(shape.values());
  return sizeof(RoundedHeader) + sizeof(RoundedPass::weights) + width_bytes(tiles) + tiles * kMaxRoundedTileBytes +
         kMaxLaneStateBytes;
}

RoundedEncoder::RoundedEncoder(const StreamShape& shape, std::byte* history_memory, const Kernels& kernels)
    : kernels_(kernels.rounded(shape.element)),
      shape_{shape.element, shape.strip_bytes, RoundedHistory::most_depth(shape), shape.bits},
      history_(shape, history_memory),
      tuner_(shape_) {}

double RoundedEncoder::scale(size_t age, int exponent) const {
  const int doublings = history_.exponent(age) - exponent;
  if (std::abs(doublings) > kMostDoublings) return 0;
  return static_cast<double>(1 << (doublings + kMostDoublings)) / (1 << kMostDoublings);
}

// A run lies within a line, so its integers are in the same halves of neighbouring words.
template <typename Real>
void RoundedEncoder::take_samples(ByteView strip, int exponent, size_t order, uint64_t number, Batch& batch) const {
  const size_t values = shape_.values(), last_tile = tiles_in(values) - 1;
  std::array<size_t, kBatchValues / kRunValues> firsts, offsets;
  for (size_t each = 0; each < firsts.size(); ++each) {
    const size_t first = sampled_place(number * firsts.size() + each, values) / kRunValues * kRunValues;
    firsts[each] = first;
    offsets[each] = (last_tile - first / kTileValues) * kPackedTileBytes + first / 32 % 2 * kLineBytes + first % 16 * 4;
    for (size_t age = 0; age < order; ++age) __builtin_prefetch(history_.past(age) + offsets[each]);
  }

  const double up = std::ldexp(1, -exponent);
  for (size_t each = 0; each < firsts.size(); ++each) {
    std::array<Real, kRunValues> run{};
    std::memcpy(&run, &strip[firsts[each] * sizeof(Real)], std::min(kRunValues, values - firsts[each]) * sizeof(Real));
    std::ranges::transform(run, &batch[0][each * kRunValues], [&](Real value) { return value * up; });
  }
  for (size_t age = 0; age < order; ++age) {
    const double factor = scale(age, exponent);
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
  RoundedHeader header{.position = history_.position(), .exponent = static_cast<int16_t>(exponent)};
  if (header.position == 0) weights_ = {}, tuner_ = Tuner(shape_);

  const auto take = [&](size_t order, uint64_t number, Batch& batch) {
    if (shape_.element == Element::kFloat32) return take_samples<float>(strip, exponent, order, number, batch);
    take_samples<double>(strip, exponent, order, number, batch);
  };
  weights_ = tuner_.study(history_.size(), header.position, take).value_or(weights_);
  header.weights = std::min(weights_.count, history_.size());
  header.depth = tuner_.depth();
  std::array<float, kMaxRoundedDepth> weights{};
  const auto unscaled = by_strip(weights_);
  for (size_t age = 0; age < header.weights; ++age)
    weights[age] = static_cast<float>(unscaled[age] * scale(age, exponent));
  std::memcpy(&output[sizeof header], &weights, sizeof weights);

  RoundedPass pass = history_.advance(survey.quantum, header.depth);
  pass.order = header.weights, pass.weights = weights;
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
  if (header.bytes >= sizeof header && header.bytes <= input.size() && header.position == history_.position() &&
      decode_rest(header, input.subspan(sizeof header, header.bytes - sizeof header), strip))
    return header.bytes;
  history_.clear();
  return std::nullopt;
}

bool RoundedDecoder::decode_rest(const RoundedHeader& header, ByteView rest, ByteSpan strip) {
  const size_t weights_bytes = header.weights * sizeof(float);
  if (header.weights > history_.size() || rest.size() < weights_bytes) return false;
  if (header.depth < kMinDepth || header.depth > RoundedHistory::most_depth(shape_)) return false;
  const Quantum quantum{header.exponent, shape_.bits};
  if (!(shape_.element == Element::kFloat32 ? is_possible<float> : is_possible<double>)(quantum)) return false;

  RoundedPass pass = history_.advance(quantum, header.depth);
  pass.order = header.weights;
  std::memcpy(&pass.weights, rest.data(), weights_bytes);
  // The comparison is false for a NaN too.
  const auto is_bounded = [](float weight) { return std::abs(weight) < kLargestRoundedWeight; };
  return std::ranges::all_of(pass.weights, is_bounded) &&
         kernels_.decode(pass, rest.subspan(weights_bytes), strip) == header.checksum;
}

}  // namespace halyard::codec
