#include "codec/codec.h"

#include <cfenv>
#include <cmath>
#include <cstring>

#include "base/digest.h"

namespace halyard::codec {
namespace {

// A strip goes through the kernels in chunks, whose residuals stay in the first-level cache.
constexpr size_t kChunkBytes = 2 * kKiB;
constexpr size_t kChunkGroups = kChunkBytes / kMaxGroupBytes;
// Once the history is full, the coefficients are fitted at every this many strips. A fit costs about a third of an
// encoding.
constexpr uint32_t kStripsBetweenFits = 16;
// They are also fitted as soon as the messages have grown by one part in this many, and for as long as each fit
// shrinks them by as much.
constexpr size_t kChangeThatForcesAFit = 32;

// Gives the codec round-to-nearest with no traps, and afterwards restores the program's settings and flags.
class DefaultRounding {
 public:
  DefaultRounding() {
    std::feholdexcept(&saved_);
    std::fesetround(FE_TONEAREST);
  }
  DefaultRounding(const DefaultRounding&) = delete;
  ~DefaultRounding() { std::fesetenv(&saved_); }

 private:
  std::fenv_t saved_;
};

size_t groups_in(const StreamShape& shape) { return shape.tiles() * shape.tile_bytes() / kMaxGroupBytes; }

// Eight widths take five bytes, as bit planes. A width of 32 is written as 31, which is never a width.
size_t packed_widths_bytes(size_t groups) { return (groups + 7) / 8 * 5; }

void pack_widths(const uint8_t* widths, size_t groups, std::byte* packed) {
  for (size_t first = 0; first < groups; first += 8, packed += 5) {
    uint64_t eight = 0;
    std::memcpy(&eight, widths + first, 8);
    const uint64_t planes = transpose_bits(eight - (eight >> 5 & 0x0101010101010101));
    std::memcpy(packed, &planes, 5);
  }
}

// Returns their sum.
size_t unpack_widths(const std::byte* packed, size_t groups, uint8_t* widths) {
  size_t sum = 0;
  for (size_t first = 0; first < groups; first += 8, packed += 5) {
    uint32_t low = 0;
    std::memcpy(&low, packed, 4);
    uint64_t eight = transpose_bits(low | std::to_integer<uint64_t>(packed[4]) << 32);
    eight += (eight + 0x0101010101010101) >> 5 & 0x0101010101010101;
    if (groups - first < 8) eight &= (uint64_t{1} << 8 * (groups - first)) - 1;
    std::memcpy(widths + first, &eight, 8);
    const uint64_t pairs = (eight & 0x00ff00ff00ff00ff) + (eight >> 8 & 0x00ff00ff00ff00ff);
    sum += pairs * 0x0001000100010001 >> 48;
  }
  return sum;
}

struct Chunk {
  size_t offset;  // in the strip
  size_t bytes;   // without the padding of the last tile
  size_t first_tile;
  size_t tiles;
  size_t groups;

  Chunk(const StreamShape& shape, size_t at)
      : offset(at),
        bytes(std::min(kChunkBytes, shape.strip_bytes - at)),
        first_tile(at / shape.tile_bytes()),
        tiles((bytes + shape.tile_bytes() - 1) / shape.tile_bytes()),
        groups(tiles * shape.tile_bytes() / kMaxGroupBytes) {}
  bool is_padded() const { return bytes != groups * kMaxGroupBytes; }
  size_t widths_offset() const { return packed_widths_bytes(offset / kMaxGroupBytes); }
};

struct Scratch {
  alignas(kCacheLine) std::array<uint32_t, kChunkBytes / 4> residuals;
  std::array<std::byte, kChunkBytes + kMaxGroupBytes> padded;
  std::array<uint8_t, kChunkGroups> widths;
};

template <typename Real>
Real coefficient_from(typename Format<Real>::Signed fixed_point) {
  return std::ldexp(static_cast<Real>(fixed_point), -Format<Real>::kFractionBits);
}

// Writes the widths and the planes, and returns the end of the planes.
template <typename Real>
[[gnu::noinline]] std::byte* encode_chunks(const Kernels& kernels, const StreamShape& shape,
                                           const Prediction<Real>& prediction, ByteView strip, std::byte* widths) {
  Scratch scratch;
  std::byte* planes = widths + packed_widths_bytes(groups_in(shape));
  for (size_t at = 0; at < strip.size(); at += kChunkBytes) {
    const Chunk chunk(shape, at);
    const std::byte* values = strip.data() + at;
    if (chunk.is_padded()) {
      scratch.padded = {};
      values = static_cast<const std::byte*>(std::memcpy(scratch.padded.data(), values, chunk.bytes));
    }
    kernels.of<Real>().subtract(prediction, chunk.first_tile, chunk.tiles, values, scratch.residuals.data());
    scratch.widths = {};
    planes = kernels.pack(scratch.residuals.data(), chunk.groups, scratch.widths.data(), planes);
    pack_widths(scratch.widths.data(), chunk.groups, widths + chunk.widths_offset());
  }
  return planes;
}

// `coded` is the widths and the planes. Returns whether its length is the one that the widths give.
template <typename Real>
[[gnu::noinline]] bool decode_chunks(const Kernels& kernels, const StreamShape& shape,
                                     const Prediction<Real>& prediction, ByteView coded, ByteSpan strip) {
  const size_t widths_bytes = packed_widths_bytes(groups_in(shape));
  if (coded.size() < widths_bytes) return false;
  ByteView planes = coded.subspan(widths_bytes);
  Scratch scratch;
  for (size_t at = 0; at < strip.size(); at += kChunkBytes) {
    const Chunk chunk(shape, at);
    const size_t plane_bytes = unpack_widths(coded.data() + chunk.widths_offset(), chunk.groups, scratch.widths.data());
    if (plane_bytes > planes.size()) return false;
    const std::byte* from = planes.data();
    if (plane_bytes + kMaxGroupBytes > planes.size()) {  // the kernel would read beyond the message
      scratch.padded = {};
      from = static_cast<const std::byte*>(std::memcpy(scratch.padded.data(), from, plane_bytes));
    }
    kernels.unpack(from, scratch.widths.data(), chunk.groups, scratch.residuals.data());
    planes = planes.subspan(plane_bytes);

    std::byte* values = chunk.is_padded() ? scratch.padded.data() : strip.data() + at;
    kernels.of<Real>().add(prediction, chunk.first_tile, chunk.tiles, scratch.residuals.data(), values);
    if (chunk.is_padded()) std::memcpy(strip.data() + at, values, chunk.bytes);
  }
  return planes.empty();
}

}  // namespace

size_t Encoder::output_space(const StreamShape& shape) {
  const size_t groups = groups_in(shape);
  return sizeof(MessageHeader) + kMaxDepth * sizeof(double) + packed_widths_bytes(groups) +
         (groups + 1) * kMaxGroupBytes;
}

size_t Encoder::encode(ByteView strip, ByteSpan output) {
  const DefaultRounding rounding;
  const bool floats = history_.shape().element == Element::kFloat32;
  return floats ? encode_as<float>(strip, output) : encode_as<double>(strip, output);
}

template <typename Real>
size_t Encoder::encode_as(ByteView strip, ByteSpan output) {
  const size_t order = history_.size();
  MessageHeader header{0, digest(strip), history_.position(), Method::kPredicted, static_cast<uint8_t>(order), 0};
  std::byte* const body = output.data() + sizeof header;
  std::byte* end = body;
  const bool fitting = needs_fit();
  if (order == 0) {
    history_.store<Real>(strip);
  } else {
    if (fitting) fit<Real>(strip, order);
    Prediction<Real> prediction = history_.prediction<Real>(order);
    const std::array<double, kMaxDepth> coefficients = fit_.coefficients();
    for (size_t term = 0; term < order; ++term, end += sizeof(Real)) {
      const typename Format<Real>::Signed fixed_point =
          std::llrint(std::ldexp(coefficients[term], Format<Real>::kFractionBits));
      std::memcpy(end, &fixed_point, sizeof fixed_point);
      prediction.coefficients[term] = coefficient_from<Real>(fixed_point);
    }
    end = encode_chunks(kernels_, history_.shape(), prediction, strip, end);
  }
  history_.advance();

  if (order == 0 || end >= body + strip.size()) {
    header.method = Method::kStored;
    end = std::copy(strip.begin(), strip.end(), body);
  }
  header.bytes = end - output.data();
  last_fit_gained_ = fitting && header.bytes + header.bytes / kChangeThatForcesAFit < last_bytes_;
  last_bytes_ = header.bytes;
  if (fitting) bytes_after_fit_ = last_bytes_;
  std::memcpy(output.data(), &header, sizeof header);
  return header.bytes;
}

bool Encoder::needs_fit() const {
  const uint32_t position = history_.position();
  return position <= history_.shape().depth || position % kStripsBetweenFits == 0 ||
         last_bytes_ > bytes_after_fit_ + bytes_after_fit_ / kChangeThatForcesAFit || last_fit_gained_;
}

template <typename Real>
void Encoder::fit(ByteView strip, size_t order) {
  const uint32_t position = history_.position();
  if (position == order) fit_.set_order(order);

  // One sample from each of equal stretches of the strip, at an offset that changes from one fit to the next.
  const Prediction<Real> prediction = history_.prediction<Real>(order);
  const size_t values = history_.shape().values(), count = std::min(values, kMaxSamples), stretch = values / count;
  std::array<Sample, kMaxSamples> samples;
  for (size_t each = 0; each < count; ++each) {
    const size_t index = each * stretch + ((each + position) * 0x9e3779b97f4a7c15 >> 32) % stretch;
    typename Format<Real>::Bits value = 0;
    std::memcpy(&value, strip.data() + index * sizeof value, sizeof value);
    samples[each][0] = Arithmetic<Real>::to_history(value);
    const Real* row = prediction.history + index / kTileValues * prediction.row_values + index % kTileValues;
    for (size_t age = 0; age < kMaxDepth; ++age) samples[each][age + 1] = row[prediction.slots[age]];
  }
  fit_.refine({samples.data(), count});
}

std::optional<size_t> Decoder::decode(ByteView input, ByteSpan strip) {
  const DefaultRounding rounding;
  MessageHeader header{};
  if (input.size() >= sizeof header) std::memcpy(&header, input.data(), sizeof header);
  if (header.position == 0) history_.clear();
  if (header.bytes >= sizeof header && header.bytes <= input.size() && header.position == history_.position()) {
    const ByteView body = input.subspan(sizeof header, header.bytes - sizeof header);
    const bool floats = history_.shape().element == Element::kFloat32;
    const bool well_formed = floats ? decode_as<float>(header, body, strip) : decode_as<double>(header, body, strip);
    if (well_formed && digest(strip) == header.checksum) {
      history_.advance();
      return header.bytes;
    }
  }
  history_.clear();
  return std::nullopt;
}

template <typename Real>
bool Decoder::decode_as(const MessageHeader& header, ByteView body, ByteSpan strip) {
  if (header.method == Method::kStored && body.size() == strip.size()) {
    copy_bytes(body, strip);
    history_.store<Real>(strip);
    return true;
  }
  const size_t order = header.order;
  if (header.method != Method::kPredicted || order == 0 || order > history_.size()) return false;
  if (body.size() < order * sizeof(Real)) return false;
  Prediction<Real> prediction = history_.prediction<Real>(order);
  for (size_t term = 0; term < order; ++term) {
    typename Format<Real>::Signed fixed_point = 0;
    std::memcpy(&fixed_point, body.data() + term * sizeof fixed_point, sizeof fixed_point);
    prediction.coefficients[term] = coefficient_from<Real>(fixed_point);
  }
  return decode_chunks(kernels_, history_.shape(), prediction, body.subspan(order * sizeof(Real)), strip);
}

}  // namespace halyard::codec
