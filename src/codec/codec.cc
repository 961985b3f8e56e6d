#include "codec/codec.h"

#include <isa-l/crc64.h>

#include <cfenv>
#include <cmath>
#include <cstring>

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

uint64_t checksum(ByteView strip) {
  return crc64_ecma_refl(0, reinterpret_cast<const unsigned char*>(strip.data()), strip.size());
}

size_t groups_in(const StreamShape& shape) { return shape.padded_bytes() / kMaxGroupBytes; }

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

// Returns the sum of the widths.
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

template <typename Real>
struct Chunk {
  size_t bytes;   // without the padding of the last tile
  size_t first;   // value
  size_t values;  // with that padding
  size_t groups;
  size_t widths_offset;

  Chunk(size_t offset, size_t strip_bytes)
      : bytes(std::min(kChunkBytes, strip_bytes - offset)),
        first(offset / sizeof(Real)),
        values(round_up(bytes / sizeof(Real), kTileValues)),
        groups(values * sizeof(Real) / kMaxGroupBytes),
        widths_offset(packed_widths_bytes(offset / kMaxGroupBytes)) {}
  bool is_padded() const { return bytes != values * sizeof(Real); }
};

struct Scratch {
  alignas(kCacheLine) std::array<uint32_t, kChunkBytes / 4> residuals;
  std::array<std::byte, kChunkBytes + kMaxGroupBytes> padded;
  std::array<uint8_t, kChunkGroups> widths;
};

// Calls `body(Real())` for the history's type, with the default rounding.
template <typename Body>
auto for_element(const History& history, const Body& body) {
  const DefaultRounding rounding;
  return history.shape().element == Element::kFloat32 ? body(0.0F) : body(0.0);
}

template <typename Real>
void predict_all(History& history) {
  history.predict<Real>(history.shape().padded_bytes() / sizeof(Real));
}

// Enters the chunk at offset `at` of the strip into the history, and leaves its residuals in the scratch space.
template <typename Real>
Chunk<Real> subtract_chunk(History& history, ByteView strip, size_t at, Scratch& scratch) {
  const Chunk<Real> chunk(at, strip.size());
  history.predict<Real>(chunk.first + chunk.values);
  const std::byte* values = strip.data() + at;
  if (chunk.is_padded()) {
    scratch.padded = {};
    values = static_cast<const std::byte*>(std::memcpy(scratch.padded.data(), values, chunk.bytes));
  }
  history.kernels().of<Real>().subtract(history.next_slots<Real>(), chunk.first, chunk.values, values,
                                        scratch.residuals.data());
  return chunk;
}

// Enters a strip that came as it is into the history, just as its encoder did.
template <typename Real>
void remember_stored(History& history, ByteView strip) {
  if (history.order() == 0) return history.store<Real>(strip);
  Scratch scratch;
  for (size_t at = 0; at < strip.size(); at += kChunkBytes) subtract_chunk<Real>(history, strip, at, scratch);
}

// Writes the widths and the planes, and returns the end of the planes.
template <typename Real>
std::byte* encode_chunks(History& history, ByteView strip, std::byte* widths) {
  const Kernels& kernels = history.kernels();
  Scratch scratch;
  std::byte* planes = widths + packed_widths_bytes(groups_in(history.shape()));
  for (size_t at = 0; at < strip.size(); at += kChunkBytes) {
    const Chunk<Real> chunk = subtract_chunk<Real>(history, strip, at, scratch);
    scratch.widths = {};
    planes = kernels.pack(scratch.residuals.data(), chunk.groups, scratch.widths.data(), planes);
    pack_widths(scratch.widths.data(), chunk.groups, widths + chunk.widths_offset);
  }
  return planes;
}

// `coded` is the widths and the planes. Returns whether its length is the one that the widths give.
template <typename Real>
bool decode_chunks(History& history, ByteView coded, ByteSpan strip) {
  const size_t widths_bytes = packed_widths_bytes(groups_in(history.shape()));
  if (coded.size() < widths_bytes) return false;
  ByteView planes = coded.subspan(widths_bytes);
  const Kernels& kernels = history.kernels();
  Scratch scratch;
  for (size_t at = 0; at < strip.size(); at += kChunkBytes) {
    const Chunk<Real> chunk(at, strip.size());
    history.predict<Real>(chunk.first + chunk.values);
    const size_t plane_bytes = unpack_widths(coded.data() + chunk.widths_offset, chunk.groups, scratch.widths.data());
    if (plane_bytes > planes.size()) return false;
    const std::byte* from = planes.data();
    if (plane_bytes + kMaxGroupBytes > planes.size()) {  // the kernel would read beyond the message
      scratch.padded = {};
      from = static_cast<const std::byte*>(std::memcpy(scratch.padded.data(), from, plane_bytes));
    }
    kernels.unpack(from, scratch.widths.data(), chunk.groups, scratch.residuals.data());
    planes = planes.subspan(plane_bytes);

    std::byte* values = chunk.is_padded() ? scratch.padded.data() : strip.data() + at;
    kernels.of<Real>().add(history.next_slots<Real>(), chunk.first, chunk.values, scratch.residuals.data(), values);
    if (chunk.is_padded()) std::memcpy(strip.data() + at, values, chunk.bytes);
  }
  return planes.empty();
}

}  // namespace

size_t Encoder::output_space(const StreamShape& shape) {
  return kMaxExpansion + packed_widths_bytes(groups_in(shape)) + shape.padded_bytes() + kMaxGroupBytes;
}

void Encoder::predict_ahead() {
  if (!can_predict_ahead()) return;
  for_element(history_, [&]<typename Real>(Real) {
    sample_history<Real>();
    predict_all<Real>(history_);
  });
}

size_t Encoder::encode(ByteView strip, ByteSpan output) {
  return for_element(history_, [&]<typename Real>(Real) { return encode_as<Real>(strip, output); });
}

template <typename Real>
size_t Encoder::encode_as(ByteView strip, ByteSpan output) {
  if (can_predict_ahead()) sample_history<Real>();
  const bool first = history_.position() == 0, fitting = !samples_.empty();
  const size_t next_order = first ? 1 : fitting ? history_.size() : 0;
  // The first coefficients are zeros, which predict that a strip equals the one before.
  const History::Coefficients coefficients = fitting ? fit<Real>(strip) : History::Coefficients();

  MessageHeader header{0, checksum(strip), history_.position(), Method::kPredicted, static_cast<uint8_t>(next_order),
                       0};
  std::byte* body = output.data() + sizeof header;
  for (size_t term = 0; term < next_order; ++term, body += sizeof(Real))
    std::memcpy(body, &coefficients[term], sizeof(Real));  // the low bytes
  if (first) history_.store<Real>(strip);
  std::byte* end = first ? body + strip.size() : encode_chunks<Real>(history_, strip, body);
  if (end >= body + strip.size()) {
    header.method = Method::kStored;
    end = std::copy(strip.begin(), strip.end(), body);
  }
  header.bytes = end - output.data();
  std::memcpy(output.data(), &header, sizeof header);

  if (!history_.ends_pair()) note_length(end - body, fitting);
  history_.advance();
  if (next_order != 0) history_.set_coefficients(next_order, coefficients);
  return header.bytes;
}

void Encoder::note_length(size_t bytes, bool fitted) {
  if (fit_is_new_) {
    last_fit_gained_ = bytes + bytes / kChangeThatForcesAFit < last_bytes_;
    bytes_after_fit_ = bytes;
  }
  last_bytes_ = bytes;
  fit_is_new_ = fitted;
}

bool Encoder::needs_fit() const {
  const uint32_t position = history_.position();
  return position <= history_.shape().depth || position % kStripsBetweenFits < 2 || last_fit_gained_ ||
         last_bytes_ > bytes_after_fit_ + bytes_after_fit_ / kChangeThatForcesAFit;
}

// There is one sample in each of equal stretches of the strip, at an offset that changes from one fit to the next.
size_t Encoder::sample_place(size_t sample) const {
  const size_t stretch = history_.shape().values() / samples_.size();
  return sample * stretch + ((sample + history_.position()) * 0x9e3779b97f4a7c15 >> 32) % stretch;
}

// Sampling must come before the prediction, which overwrites the oldest strip.
template <typename Real>
void Encoder::sample_history() {
  if (!needs_fit()) return;
  samples_.resize(std::min(history_.shape().values(), kMaxSamples));
  for (size_t age = 0; age < history_.size(); ++age) {
    const Real* strip = history_.strip<Real>(age);
    for (size_t each = 0; each < samples_.size(); ++each) samples_[each][age + 1] = strip[sample_place(each)];
  }
}

template <typename Real>
History::Coefficients Encoder::fit(ByteView strip) {
  for (size_t each = 0; each < samples_.size(); ++each) {
    typename Format<Real>::Bits value = 0;
    std::memcpy(&value, strip.data() + sample_place(each) * sizeof value, sizeof value);
    samples_[each][0] = Arithmetic<Real>::to_history(value);
  }
  if (history_.position() == history_.size()) fit_.set_order(history_.size());
  fit_.refine(samples_);
  samples_.clear();
  History::Coefficients fixed_point{};
  std::ranges::transform(fit_.coefficients(), fixed_point.begin(), [](double coefficient) {
    return std::llrint(std::ldexp(coefficient, Format<Real>::kFractionBits));
  });
  return fixed_point;
}

void Decoder::predict_ahead() {
  if (can_predict_ahead()) for_element(history_, [&]<typename Real>(Real) { predict_all<Real>(history_); });
}

std::optional<size_t> Decoder::decode(ByteView input, ByteSpan strip) {
  MessageHeader header{};
  if (input.size() >= sizeof header) std::memcpy(&header, input.data(), sizeof header);
  if (header.position == 0) history_.clear();
  if (header.bytes >= sizeof header && header.bytes <= input.size() && header.position == history_.position()) {
    const ByteView rest = input.subspan(sizeof header, header.bytes - sizeof header);
    if (for_element(history_, [&]<typename Real>(Real) { return decode_as<Real>(header, rest, strip); }))
      return header.bytes;
  }
  history_.clear();
  return std::nullopt;
}

template <typename Real>
bool Decoder::decode_as(const MessageHeader& header, ByteView rest, ByteSpan strip) {
  const size_t next_order = header.next_order;
  if (next_order > std::min(history_.size() + 1, history_.shape().depth) || rest.size() < next_order * sizeof(Real))
    return false;
  const ByteView body = rest.subspan(next_order * sizeof(Real));
  if (header.method == Method::kStored && body.size() == strip.size()) {
    copy_bytes(body, strip);
    remember_stored<Real>(history_, strip);
  } else if (header.method != Method::kPredicted || history_.order() == 0 ||
             !decode_chunks<Real>(history_, body, strip)) {
    return false;
  }
  if (checksum(strip) != header.checksum) return false;

  History::Coefficients coefficients{};
  for (size_t term = 0; term < next_order; ++term) {
    typename Format<Real>::Signed fixed_point = 0;
    std::memcpy(&fixed_point, rest.data() + term * sizeof fixed_point, sizeof fixed_point);
    coefficients[term] = fixed_point;
  }
  history_.advance();
  if (next_order != 0) history_.set_coefficients(next_order, coefficients);
  return true;
}

}  // namespace halyard::codec
