// Exact compression of a field for a checkpoint in memory. One that is thick along three axes can be coded as a volume.
// For any other, the halo's codec predicts each plane from the planes before. journal/save-at-size.md has the ratios.
#pragma once

#include "archive/part.h"
#include "base/function_ref.h"
#include "codec/history.h"
#include "codec/volume.h"

namespace halyard::checkpoint {

class FieldCodec {
 public:
  // What the fields of one copy share.
  struct Copy {
    // Whether even a large field is coded as a volume. The decoder sets it if one was.
    bool is_thorough = false;
    // The latest volumes of each shape. They may be other time levels of the next.
    std::vector<std::pair<codec::VolumeShape, std::vector<codec::ReferenceVolume>>> volumes{};
  };

  // Nothing unless the entry is a field with enough floats or doubles to gain. It goes by `is_compressible`.
  static std::optional<FieldCodec> of(const archive::Entry& entry);

  // These two take what they use off the front of their second argument, and run `check` between strips. This one
  // returns false if `room` is too short.
  bool encode(codec::Runs runs, ByteSpan& room, Copy& copy, FunctionRef<void()> check) const;
  // Throws unless `coded` begins with what `encode` has made of such a field.
  void decode(codec::Runs runs, ByteView& coded, Copy& copy, FunctionRef<void()> check) const;

 private:
  bool encode_planes(codec::Runs runs, ByteSpan& room, FunctionRef<void()> check) const;
  void decode_planes(codec::Runs runs, ByteView& coded, FunctionRef<void()> check) const;
  // A *column* is the same stretch of each plane's bytes, and is one stream to the codec.
  void for_each_column(FunctionRef<void(size_t from, const codec::StreamShape&, std::byte* history)> visit) const;

  Element element_ = Element::kOpaque;
  size_t bytes_ = 0;
  size_t plane_bytes_ = 0;
  std::optional<codec::VolumeShape> volume_;
};

// Writes out to `whole` a state that KeptMemory has compressed, from its layout alone.
void expand_state(const archive::Layout& layout, ByteView state, ByteSpan whole, FunctionRef<void()> check);

}  // namespace halyard::checkpoint
