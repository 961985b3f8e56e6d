#include "codec/codec.h"

#include <cstring>

#include "codec/default_arithmetic.h"

namespace halyard::codec {
namespace {

// Weights travel in the type of the strip's values.
template <typename Real>
void write_weights(const Weights& weights, std::byte* to) {
  std::array<Real, kMaxDepth> rounded;
  std::ranges::copy(weights.values, rounded.begin());
  std::memcpy(to, rounded.data(), weights.count * sizeof(Real));
}

template <typename Real>
Weights read_weights(const std::byte* from, size_t count) {
  std::array<Real, kMaxDepth> rounded{};
  std::memcpy(rounded.data(), from, count * sizeof(Real));
  Weights weights{.count = count};
  std::ranges::copy(rounded, weights.values.begin());
  return weights;
}

}  // namespace

size_t Encoder::output_space(const StreamShape& shape) {
  return kMaxExpansion + tile_flag_bytes(shape.rounds()) + shape.rounds() * kMaxCodedRoundBytes + kMaxLaneStateBytes;
}

size_t Encoder::encode(ByteView strip, ByteSpan output) {
  const DefaultArithmetic arithmetic;
  const Element element = history_.shape().element;
  MessageHeader header{.position = history_.position()};
  if (header.position == 0) weights_ = {}, tuner_ = Tuner(history_.shape());

  std::byte* body = output.data() + sizeof header;
  if (const std::optional<Weights> weights = tuner_.study(history_, strip)) {
    weights_ = *weights;
    header.weights = weights_.count;
    (element == Element::kFloat32 ? write_weights<float> : write_weights<double>)(weights_, body);
    body += weights_.count * size_of(element);
  }
  header.method = tuner_.method();
  header.next_depth = tuner_.depth();

  const Pass pass = history_.advance(weights_, header.next_depth);
  size_t length = strip.size();
  if (header.position == 0) {
    header.checksum = kernels_.store(pass, strip, false);
  } else {
    const ByteSpan flags = output.first(output_space(history_.shape())).last(tile_flag_bytes(rounds_in(strip.size())));
    std::ranges::fill(flags, std::byte{0});
    auto [checksum, end] = kernels_.encode(pass, header.method, strip, flags.data(), body);
    header.has_flags = std::ranges::max(flags) != std::byte{0};
    if (header.has_flags) end = static_cast<std::byte*>(std::memmove(end, flags.data(), flags.size())) + flags.size();
    header.checksum = checksum;
    length = std::min<size_t>(end - body, strip.size());
    tuner_.note_length(length);
  }
  if (length == strip.size()) {
    header.method = Method::kStored, header.has_flags = 0;
    std::memcpy(body, strip.data(), length);
  }
  header.bytes = body + length - output.data();
  std::memcpy(output.data(), &header, sizeof header);
  return header.bytes;
}

std::optional<size_t> Decoder::decode(ByteView input, ByteSpan strip) {
  const DefaultArithmetic arithmetic;
  MessageHeader header{};
  if (input.size() >= sizeof header) std::memcpy(&header, input.data(), sizeof header);
  if (header.position == 0) history_.clear(), weights_ = {};
  if (header.bytes >= sizeof header && header.bytes <= input.size() && header.position == history_.position() &&
      decode_rest(header, input.subspan(sizeof header, header.bytes - sizeof header), strip))
    return header.bytes;
  history_.clear();
  return std::nullopt;
}

bool Decoder::decode_rest(const MessageHeader& header, ByteView rest, ByteSpan strip) {
  const StreamShape& shape = history_.shape();
  const size_t weights_bytes = header.weights * size_of(shape.element);
  if (header.weights > history_.size() || rest.size() < weights_bytes) return false;
  if (header.next_depth < kMinDepth || header.next_depth > shape.depth) return false;
  const auto read = shape.element == Element::kFloat32 ? read_weights<float> : read_weights<double>;
  if (header.weights != 0) weights_ = read(rest.data(), header.weights);

  const ByteView body = rest.subspan(weights_bytes);
  const Pass pass = history_.advance(weights_, header.next_depth);
  if (header.method == Method::kSingles || header.method == Method::kPairs) {
    const size_t flag_bytes = header.has_flags ? tile_flag_bytes(shape.rounds()) : 0;
    if (body.size() < flag_bytes) return false;
    const std::byte* flags = header.has_flags ? body.last(flag_bytes).data() : nullptr;
    return kernels_.decode(pass, header.method, flags, body.first(body.size() - flag_bytes), strip) == header.checksum;
  }
  if (header.method != Method::kStored || body.size() != strip.size()) return false;
  copy_bytes(body, strip);
  return kernels_.store(pass, strip, true) == header.checksum;
}

}  // namespace halyard::codec
