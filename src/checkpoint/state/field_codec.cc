#include "checkpoint/state/field_codec.h"

#include "base/error.h"
#include "checkpoint/session/thresholds.h"
#include "codec/codec.h"
#include "codec/volume_format.h"
#include "halo/field.h"

namespace halyard::checkpoint {
namespace {

std::vector<codec::ReferenceVolume>& references_for(const codec::VolumeShape& shape, FieldCodec::Copy& copy) {
  auto& earlier = copy.volumes;
  const auto found = std::ranges::find_if(earlier, [&](const auto& each) { return each.first == shape; });
  std::vector<codec::ReferenceVolume>& references =
      (found != earlier.end() ? *found : earlier.emplace_back(shape, std::vector<codec::ReferenceVolume>())).second;
  if (references.size() > kMostReferences) references.erase(references.begin());
  return references;
}

std::optional<codec::VolumeShape> volume_of(const archive::FieldShape& field, Element element, size_t bytes) {
  codec::VolumeShape volume{element, {}, field.cell_bytes() / size_of(element)};
  for (size_t axis = 0; axis < volume.cells.size(); ++axis)
    volume.cells[axis] = field.extent.at(field.axes.at(2 - axis));
  const auto [x, y, z] = volume.cells;
  const bool is_thick = std::min({x, y, z}) >= kFewestCodedPlanes && x * y * z * field.cell_bytes() == bytes;
  return is_thick && volume.values_in_cell <= codec::kMostValuesInCell ? std::optional(volume) : std::nullopt;
}

[[noreturn]] void fail_to_decode() { fail(HALYARD_MISMATCH, "a compressed field of the checkpoint cannot be decoded"); }

}  // namespace

// In a field of two dimensions, or a thin one, rows serve as planes.
std::optional<FieldCodec> FieldCodec::of(const archive::Entry& entry) {
  const std::vector<archive::Section> sections = entry.described();
  if ((!entry.field && !entry.is_compressible) || entry.bytes == 0 || sections.size() != 1 || !sections[0].is_array() ||
      sections[0].bytes != entry.bytes)
    return std::nullopt;
  const archive::FieldShape& shape = sections[0].shape;
  FieldCodec field;
  field.element_ = element_of(static_cast<halyard_field_type>(shape.type));
  field.bytes_ = entry.bytes;
  size_t planes = 1;
  for (int each = 2; each >= 0 && planes < kFewestCodedPlanes; --each) planes *= shape.extent.at(shape.axes.at(each));
  field.plane_bytes_ = entry.bytes / planes;
  const bool gains = planes >= kFewestCodedPlanes && field.plane_bytes_ >= kSmallestCodedPlane;
  if (!gains || field.element_ == Element::kOpaque) return std::nullopt;
  if (entry.is_compressible) field.volume_ = volume_of(shape, field.element_, entry.bytes);
  return field;
}

// A byte comes first, which says whether a field that can be a volume is one.
bool FieldCodec::encode(codec::Runs runs, ByteSpan& room, Copy& copy, FunctionRef<void()> check) const {
  if (!volume_) return encode_planes(runs, room, check);
  if (room.empty()) return false;
  check();
  const bool is_volume = copy.is_thorough || bytes_ < kLargeFieldBytes;
  std::exchange(room, room.subspan(1))[0] = std::byte{is_volume};
  if (!is_volume) return encode_planes(runs, room, check);
  std::vector<codec::ReferenceVolume>& references = references_for(*volume_, copy);
  std::optional<codec::ReferenceVolume> coded = codec::encode_volume(*volume_, runs, references, room, check);
  if (coded) references.push_back(std::move(*coded));
  return coded.has_value();
}

void FieldCodec::decode(codec::Runs runs, ByteView& coded, Copy& copy, FunctionRef<void()> check) const {
  if (!volume_) return decode_planes(runs, coded, check);
  if (coded.empty()) fail_to_decode();
  if (std::exchange(coded, coded.subspan(1))[0] == std::byte{0}) return decode_planes(runs, coded, check);
  copy.is_thorough |= bytes_ >= kLargeFieldBytes;
  std::vector<codec::ReferenceVolume>& references = references_for(*volume_, copy);
  if (!codec::decode_volume(*volume_, runs, references, coded, check)) fail_to_decode();
  references.push_back({runs, {}});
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
bool FieldCodec::encode_planes(codec::Runs runs, ByteSpan& room, FunctionRef<void()> check) const {
  bool fits = true;
  for_each_column([&](size_t from, const codec::StreamShape& shape, std::byte* history) {
    codec::Encoder encoder(shape, history);
    Bytes strip(shape.strip_bytes);
    for (size_t at = from; at < bytes_; at += plane_bytes_) {
      fits = fits && room.size() >= codec::Encoder::output_space(shape);
      if (!fits) return;
      check();
      codec::read_runs(runs, at, strip);
      room = room.subspan(encoder.encode(strip, room));
    }
  });
  return fits;
}

void FieldCodec::decode_planes(codec::Runs runs, ByteView& coded, FunctionRef<void()> check) const {
  for_each_column([&](size_t from, const codec::StreamShape& shape, std::byte* history) {
    codec::Decoder decoder(shape, history);
    Bytes strip(shape.strip_bytes);
    for (size_t at = from; at < bytes_; at += plane_bytes_) {
      check();
      const std::optional<size_t> used = decoder.decode(coded, strip);
      if (!used) fail_to_decode();
      coded = coded.subspan(*used);
      codec::write_runs(strip, runs, at);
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
  std::vector<uint32_t> indices;
  ByteSpan rest = whole;
  for (uint32_t index = 0; const archive::Entry& entry : layout.entries()) {
    const ByteSpan place = std::exchange(rest, rest.subspan(entry.bytes)).first(entry.bytes);
    if (const std::optional<FieldCodec> codec = FieldCodec::of(entry))
      coded.try_emplace(index, *codec, place), indices.push_back(index);
    else
      take(place);
    ++index;
  }
  std::vector<uint32_t> order(coded.size());
  take(std::as_writable_bytes(std::span(order)));
  if (!std::ranges::is_permutation(order, indices))
    fail(HALYARD_MISMATCH, "the checkpoint has other fields compressed");
  FieldCodec::Copy copy;
  for (const uint32_t index : order) coded.at(index).first.decode({&coded.at(index).second, 1}, state, copy, check);
}

}  // namespace halyard::checkpoint
