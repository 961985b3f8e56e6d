// Exact compression of a field for a checkpoint in memory. The halo's codec predicts a strip from the strips before it.
// Here those are the same cells of the planes before. journal/save-cost.md has the ratios.
#pragma once

#include "archive/part.h"
#include "base/function_ref.h"
#include "codec/history.h"

namespace halyard::checkpoint {

class FieldCodec {
 public:
  // Nothing unless the entry is a field with enough floats or doubles to gain.
  static std::optional<FieldCodec> of(const archive::Entry& entry);

  // `runs` are the field's memory, in pieces of one size. These two take what they use off the front of their second
  // argument, and run `check` between strips. This one returns false if `room` is too short.
  bool encode(std::span<const ByteSpan> runs, ByteSpan& room, FunctionRef<void()> check) const;
  // Throws unless `coded` begins with what `encode` has made of such a field.
  void decode(std::span<const ByteSpan> runs, ByteView& coded, FunctionRef<void()> check) const;

 private:
  // A *column* is the same stretch of each plane's bytes, and is one stream to the codec.
  void for_each_column(FunctionRef<void(size_t from, const codec::StreamShape&, std::byte* history)> visit) const;

  Element element_ = Element::kOpaque;
  size_t bytes_ = 0;
  size_t plane_bytes_ = 0;
};

// Writes out to `whole` a state that KeptMemory has compressed, from its layout alone.
void expand_state(const archive::Layout& layout, ByteView state, ByteSpan whole, FunctionRef<void()> check);

}  // namespace halyard::checkpoint
