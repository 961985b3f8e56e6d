#include "checkpoint/state/field_codec.h"

#include "base/error.h"
#include "checkpoint/session/thresholds.h"
#include "codec/codec.h"
#include "halo/field.h"

namespace halyard::checkpoint {
namespace {

// Visits the pieces of a field that make up its strip at `offset`, each with its place in `strip`.
void for_each_piece(std::span<const ByteSpan> runs, size_t offset, ByteSpan strip, auto visit) {
  for (size_t run = offset / runs[0].size(), at = offset % runs[0].size(); !strip.empty(); ++run, at = 0) {
    const size_t bytes = std::min(runs[run].size() - at, strip.size());
    visit(runs[run].subspan(at, bytes), strip.first(bytes));
    strip = strip.subspan(bytes);
  }
}

}  // namespace

// In a field of two dimensions, or a thin one, rows serve as planes.
std::optional<FieldCodec> FieldCodec::of(const archive::Entry& entry) {
  if (!entry.field || entry.bytes == 0) return std::nullopt;
  FieldCodec field;
  field.element_ = element_of(static_cast<halyard_field_type>(entry.field->type));
  field.bytes_ = entry.bytes;
  size_t planes = 1;
  for (int each = 2; each >= 0 && planes < kFewestCodedPlanes; --each)
    planes *= entry.field->extent.at(entry.field->axes.at(each));
  field.plane_bytes_ = entry.bytes / planes;
  const bool gains = planes >= kFewestCodedPlanes && field.plane_bytes_ >= kSmallestCodedPlane;
  return gains && field.element_ != Element::kOpaque ? std::optional(field) : std::nullopt;
}

void FieldCodec::for_each_column(FunctionRef<void(size_t, const codec::StreamShape&, std::byte*)> visit) const {
  const size_t columns = (plane_bytes_ - 1) / kLongestCodedStrip + 1;
  codec::StreamShape shape{element_, round_up((plane_bytes_ - 1) / columns + 1, codec::kRoundBytes)};
  Bytes memory(shape.history_bytes() + kCacheLine);
  std::byte* history = memory.data() + -reinterpret_cast<uintptr_t>(memory.data()) % kCacheLine;
  for (size_t from = 0; from < plane_bytes_; from += shape.strip_bytes) {
    shape.strip_bytes = std::min(shape.strip_bytes, plane_bytes_ - from);
    visit(from, shape, history);
  }
}

// The encoder reads a value more than once, and a peer may be writing a ghost cell. So it is always given a copy.
bool FieldCodec::encode(std::span<const ByteSpan> runs, ByteSpan& room, FunctionRef<void()> check) const {
  bool fits = true;
  for_each_column([&](size_t from, const codec::StreamShape& shape, std::byte* history) {
    codec::Encoder encoder(shape, history);
    Bytes strip(shape.strip_bytes);
    for (size_t at = from; at < bytes_; at += plane_bytes_) {
      fits = fits && room.size() >= codec::Encoder::output_space(shape);
      if (!fits) return;
      check();
      for_each_piece(runs, at, strip, [](ByteSpan cells, ByteSpan copy) { copy_bytes(cells, copy); });
      room = room.subspan(encoder.encode(strip, room));
    }
  });
  return fits;
}

void FieldCodec::decode(std::span<const ByteSpan> runs, ByteView& coded, FunctionRef<void()> check) const {
  for_each_column([&](size_t from, const codec::StreamShape& shape, std::byte* history) {
    codec::Decoder decoder(shape, history);
    Bytes strip(shape.strip_bytes);
    for (size_t at = from; at < bytes_; at += plane_bytes_) {
      check();
      const std::optional<size_t> used = decoder.decode(coded, strip);
      if (!used) fail(HALYARD_MISMATCH, "a compressed field of the checkpoint cannot be decoded");
      coded = coded.subspan(*used);
      for_each_piece(runs, at, strip, [](ByteSpan cells, ByteSpan copy) { copy_bytes(copy, cells); });
    }
  });
}

// The other entries come first, then the order of the coded ones, and then those.
void expand_state(const archive::Layout& layout, ByteView state, ByteSpan whole, FunctionRef<void()> check) {
  const auto take = [&](ByteSpan to) {
    if (state.size() < to.size()) fail(HALYARD_MISMATCH, "the checkpoint is shorter than the state");
    copy_bytes(state.first(to.size()), to);
    state = state.subspan(to.size());
  };
  std::map<uint32_t, std::pair<FieldCodec, ByteSpan>> coded;
  ByteSpan rest = whole;
  for (uint32_t index = 0; const archive::Entry& entry : layout.entries()) {
    const ByteSpan place = std::exchange(rest, rest.subspan(entry.bytes)).first(entry.bytes);
    if (const std::optional<FieldCodec> codec = FieldCodec::of(entry))
      coded.try_emplace(index, *codec, place);
    else
      take(place);
    ++index;
  }
  std::vector<uint32_t> order(coded.size());
  take(std::as_writable_bytes(std::span(order)));
  for (const uint32_t index : order) {
    const auto field = coded.extract(index);
    if (!field) fail(HALYARD_MISMATCH, "the checkpoint has other fields compressed");
    field.mapped().first.decode({&field.mapped().second, 1}, state, check);
  }
}

}  // namespace halyard::checkpoint
