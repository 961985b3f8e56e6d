#include "halo/edge_codec.h"

#include <algorithm>
#include <cstring>

#include "halo/thresholds.h"

namespace halyard {
namespace {

constexpr std::byte kAsItIs{0}, kEncoded{1};
static_assert(1 + codec::kMaxExpansion <= EdgeBuffers::kSpareBytesPerSection);

std::optional<codec::StreamShape> shape_of(const Section& section, size_t bytes, size_t depth, size_t least_bytes) {
  if (section.element == Element::kOpaque || bytes == 0 || bytes < least_bytes) return std::nullopt;
  return codec::StreamShape{section.element, bytes, depth, section.bits, thresholds::kFirstHistoryStrips};
}

size_t history_bytes_of(const codec::StreamShape& shape) {
  return shape.bits != 0 ? codec::RoundedHistory::bytes_for(shape) : shape.history_bytes();
}

// It takes its history from `memory`.
template <typename Exact, typename Rounded>
void make_coder(std::optional<std::variant<Exact, Rounded>>& coder, const codec::StreamShape& shape,
                std::byte*& memory) {
  std::byte* const history = std::exchange(memory, memory + history_bytes_of(shape));
  if (shape.bits != 0)
    coder.emplace(std::in_place_type<Rounded>, shape, history);
  else
    coder.emplace(std::in_place_type<Exact>, shape, history);
}

size_t one_way_history_bytes(const HaloEdge& edge, size_t Section::*bytes, size_t depth, size_t least_bytes) {
  size_t total = 0;
  for (const Section& section : edge.sections)
    if (const auto shape = shape_of(section, section.*bytes, depth, least_bytes)) total += history_bytes_of(*shape);
  return total;
}

}  // namespace

size_t EdgeCodec::history_bytes(const HaloEdge& edge, size_t depth, size_t least_bytes) {
  return one_way_history_bytes(edge, &Section::send_bytes, depth, least_bytes) +
         one_way_history_bytes(edge, &Section::receive_bytes, depth, least_bytes);
}

EdgeCodec::EdgeCodec(const HaloEdge& edge, const EdgeBuffers& buffers, ByteSpan histories, size_t depth,
                     size_t least_bytes, bool skips_noise)
    : buffers_(buffers),
      skips_noise_(skips_noise),
      decoder_histories_(histories.last(one_way_history_bytes(edge, &Section::receive_bytes, depth, least_bytes))) {
  std::byte* for_encoder = histories.data();
  std::byte* for_decoder = decoder_histories_.data();
  size_t output_space = sizeof(StripHeader);
  for (const Section& section : edge.sections) {
    Stream& stream = streams_.emplace_back();
    stream.section = section;
    const auto sent = shape_of(section, section.send_bytes, depth, least_bytes);
    if (sent) make_coder(stream.encoder, *sent, for_encoder);
    if (const auto received = shape_of(section, section.receive_bytes, depth, least_bytes))
      make_coder(stream.decoder, *received, for_decoder);
    const auto space = section.bits != 0 ? codec::RoundedEncoder::output_space : codec::Encoder::output_space;
    output_space += 1 + std::max(sent ? space(*sent) : 0, section.send_bytes);
  }
  for (PrivatePages& output : encoded_) output = PrivatePages(output_space);
}

bool EdgeCodec::can_compress(Selection selection) const {
  return std::ranges::any_of(selection, [&](uint32_t section) { return streams_[section].can_compress(); });
}

ByteView EdgeCodec::encode(ByteSpan strip, size_t set, Selection selection, bool compress) {
  header_of(strip).restart_histories = std::exchange(wants_restart_, false);
  const auto skip = [](Stream& stream) {
    stream.restart();
    if (stream.backoff.strips_left > 0) --stream.backoff.strips_left;
  };
  if (!compress || !can_compress(selection)) {
    for (const uint32_t section : selection) skip(streams_[section]);
    return strip;
  }

  const ByteSpan output = encoded_[set].span();
  size_t length = sizeof(StripHeader);
  for (const uint32_t section : selection) {
    const ByteView contents = buffers_.sent_section(strip, section);
    if (contents.empty()) continue;
    Stream& stream = streams_[section];
    const ByteSpan rest = output.subspan(length + 1);
    const size_t encoded = stream.can_compress() ? encode_section(stream, contents, rest) : 0;
    if (encoded == 0) skip(stream), copy_bytes(contents, rest);
    output[length] = encoded != 0 ? kEncoded : kAsItIs;
    length += 1 + (encoded != 0 ? encoded : contents.size());
  }
  header_of(output) = header_of(strip);
  header_of(output).compressed_bytes = length - sizeof(StripHeader);
  return output.first(length);
}

size_t EdgeCodec::encode_section(Stream& stream, ByteView section, ByteSpan output) {
  const auto encode = [&](auto& encoder) {
    const bool warm = encoder.is_warm();
    const size_t length = encoder.encode(section, output);
    if (skips_noise_ && warm) stream.backoff.note(length <= thresholds::kNoiseShare * section.size());
    return length;
  };
  return std::visit(encode, *stream.encoder);
}

void EdgeCodec::Stream::restart() {
  if (encoder) std::visit([](auto& chosen) { chosen.restart(); }, *encoder);
}

void EdgeCodec::NoiseBackoff::note(bool shrank) {
  if (shrank) {
    *this = {.failures_allowed = thresholds::kStripsToRecoverFromAJump};
  } else if (failures_allowed > 0) {
    --failures_allowed;
  } else {
    strips_left = last_pause = std::clamp(last_pause * thresholds::kNoisePauseGrowth,
                                          thresholds::kFirstNoisePauseStrips, thresholds::kLongestNoisePauseStrips);
  }
}

bool EdgeCodec::open_strip(ByteSpan strip) {
  const StripHeader header = header_of(strip);
  if (header.restart_histories)
    for (Stream& stream : streams_) stream.restart();
  const ByteView room = ByteView(strip.data(), buffers_.inbox_capacity()).subspan(sizeof header);
  unread_ = header.compressed_bytes <= room.size() ? room.first(header.compressed_bytes) : ByteView();
  return header.compressed_bytes != 0;
}

bool EdgeCodec::decode(size_t section, ByteSpan contents) {
  const std::optional<size_t> length = decode_section(streams_[section], contents);
  unread_ = length ? unread_.subspan(1 + *length) : ByteView();
  wants_restart_ |= !length;
  return length.has_value();
}

// Returns the length of what follows the section's first byte.
std::optional<size_t> EdgeCodec::decode_section(Stream& stream, ByteSpan contents) const {
  if (unread_.empty()) return std::nullopt;
  const ByteView input = unread_.subspan(1);
  if (unread_[0] == kEncoded && stream.decoder)
    return std::visit([&](auto& decoder) { return decoder.decode(input, contents); }, *stream.decoder);
  if (unread_[0] != kAsItIs || input.size() < contents.size()) return std::nullopt;
  deliver(stream.section, input.first(contents.size()), contents);
  return contents.size();
}

void EdgeCodec::damage_histories() { std::ranges::fill(decoder_histories_, std::byte{0}); }

}  // namespace halyard
