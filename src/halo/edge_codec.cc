#include "halo/edge_codec.h"

#include <algorithm>
#include <cstring>

#include "halo/thresholds.h"

namespace halyard {
namespace {

constexpr std::byte kAsItIs{0}, kEncoded{1};
static_assert(1 + codec::kMaxExpansion <= EdgeBuffers::kSpareBytesPerSection);

std::optional<codec::StreamShape> shape_of(Element element, size_t bytes, size_t depth, size_t least_bytes) {
  if (element == Element::kOpaque || bytes == 0 || bytes < least_bytes) return std::nullopt;
  return codec::StreamShape{element, bytes, depth};
}

size_t history_bytes(const HaloEdge& edge, size_t Section::*bytes, size_t depth, size_t least_bytes) {
  size_t total = 0;
  for (const Section& section : edge.sections)
    if (const auto shape = shape_of(section.element, section.*bytes, depth, least_bytes))
      total += shape->history_bytes();
  return total;
}

}  // namespace

size_t EdgeCodec::history_bytes_per_strip(const HaloEdge& edge, size_t least_bytes) {
  return history_bytes(edge, &Section::send_bytes, 1, least_bytes) +
         history_bytes(edge, &Section::receive_bytes, 1, least_bytes);
}

EdgeCodec::EdgeCodec(const HaloEdge& edge, const EdgeBuffers& buffers, size_t depth, size_t least_bytes,
                     bool skips_noise)
    : buffers_(buffers),
      skips_noise_(skips_noise),
      encoder_histories_(history_bytes(edge, &Section::send_bytes, depth, least_bytes)),
      decoder_histories_(history_bytes(edge, &Section::receive_bytes, depth, least_bytes)),
      decoded_(buffers.inbox_capacity()) {
  std::byte* for_encoder = encoder_histories_.data();
  std::byte* for_decoder = decoder_histories_.data();
  size_t output_space = sizeof(StripHeader);
  for (const auto& [send_bytes, receive_bytes, element] : edge.sections) {
    Stream& stream = streams_.emplace_back();
    const auto sent = shape_of(element, send_bytes, depth, least_bytes);
    if (sent) stream.encoder.emplace(*sent, std::exchange(for_encoder, for_encoder + sent->history_bytes()));
    if (const auto received = shape_of(element, receive_bytes, depth, least_bytes))
      stream.decoder.emplace(*received, std::exchange(for_decoder, for_decoder + received->history_bytes()));
    output_space += 1 + (sent ? codec::Encoder::output_space(*sent) : send_bytes);
  }
  for (PrivatePages& output : encoded_) output = PrivatePages(output_space);
}

ByteView EdgeCodec::encode(size_t set, Selection selection, StripHeader header, bool compress) {
  header.restart_histories = std::exchange(wants_restart_, false);
  const ByteSpan strip = buffers_.outgoing(set);
  const auto is_encoded = [&](uint32_t section) {
    return compress && streams_[section].encoder && streams_[section].backoff.strips_left == 0;
  };
  const auto skip = [](Stream& stream) {
    if (stream.encoder) stream.encoder->restart();
    if (stream.backoff.strips_left > 0) --stream.backoff.strips_left;
  };
  if (std::ranges::none_of(selection, is_encoded)) {
    for (const uint32_t section : selection) skip(streams_[section]);
    header_of(strip) = header;
    return strip;
  }

  const ByteSpan output = encoded_[set].span();
  size_t length = sizeof header;
  for (const uint32_t section : selection) {
    const ByteView contents = buffers_.sent_section(strip, section);
    if (contents.empty()) continue;
    output[length++] = is_encoded(section) ? kEncoded : kAsItIs;
    if (is_encoded(section)) {
      length += encode_section(streams_[section], contents, output.subspan(length));
    } else {
      skip(streams_[section]);
      copy_bytes(contents, output.subspan(length));
      length += contents.size();
    }
  }
  header.compressed_bytes = length - sizeof header;
  header_of(output) = header;
  return output.first(length);
}

size_t EdgeCodec::encode_section(Stream& stream, ByteView section, ByteSpan output) {
  const bool warm = stream.encoder->is_warm();
  const size_t length = stream.encoder->encode(section, output);
  if (skips_noise_ && warm) stream.backoff.note(length <= thresholds::kNoiseShare * section.size());
  return length;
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

bool EdgeCodec::decode(size_t set, Selection selection) {
  const ByteSpan inbox(buffers_.incoming(set).data(), buffers_.inbox_capacity());
  const StripHeader header = header_of(inbox);
  if (header.restart_histories)
    for (Stream& stream : streams_)
      if (stream.encoder) stream.encoder->restart();
  if (header.compressed_bytes == 0) return true;

  const ByteView input = inbox.subspan(sizeof header);
  if (header.compressed_bytes <= input.size() && decode_sections(input.first(header.compressed_bytes), selection))
    return true;
  wants_restart_ = true;
  return false;
}

bool EdgeCodec::decode_sections(ByteView input, Selection selection) {
  for (const uint32_t section : selection) {
    const ByteSpan contents = buffers_.received_section(decoded(), section);
    if (contents.empty()) continue;
    if (input.empty()) return false;
    const std::byte method = input[0];
    input = input.subspan(1);
    std::optional<size_t> length;
    if (method == kEncoded && streams_[section].decoder) {
      length = streams_[section].decoder->decode(input, contents);
    } else if (method == kAsItIs && input.size() >= contents.size()) {
      copy_bytes(input.first(contents.size()), contents);
      length = contents.size();
    }
    if (!length) return false;
    input = input.subspan(*length);
  }
  return input.empty();
}

bool EdgeCodec::predict_ahead(Selection selection, bool incoming) {
  const auto predicts = [](auto& coder) {
    if (!coder || !coder->can_predict_ahead()) return false;
    coder->predict_ahead();
    return true;
  };
  return std::ranges::any_of(selection, [&](uint32_t section) {
    return incoming ? predicts(streams_[section].decoder) : predicts(streams_[section].encoder);
  });
}

void EdgeCodec::damage_histories() { std::ranges::fill(decoder_histories_.span(), std::byte{0}); }

}  // namespace halyard
