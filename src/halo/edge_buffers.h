// One edge's outboxes and inboxes, and the layout of its strips.
//
// A strip is the selected sections, one after another. Unless the edge has just one section, of opaque bytes, a header
// comes before them.
#pragma once

#include <array>

#include "halo/edges.h"
#include "halo/strip_header.h"

namespace halyard {

// One for even steps, and one for odd.
template <typename T>
using Alternating = std::array<T, 2>;

// Section numbers, in rising order.
using Selection = std::span<const uint32_t>;

// What a neighbour writes beside its strips.
struct EdgeNotes {
  uint64_t broken_by = 0;  // one more than the rank whose mistake is why it departs, or 0
  uint64_t departure = 0;  // one more than its count of started steps, when it will start no more
};
static_assert(sizeof(EdgeNotes) <= kCacheLine);

class EdgeBuffers {
 public:
  // A compressed strip may be longer than the strip by this much for each section.
  static constexpr size_t kSpareBytesPerSection = 128;

  static size_t memory_needed(const HaloEdge& edge);
  // `memory` is zeroed, and aligned to a cache line. It and `edge` outlive the object.
  EdgeBuffers(const HaloEdge& edge, std::byte* memory);

  // Lays out the strips of later steps. It must be called before the first.
  void select(Selection selection);

  bool has_header() const { return header_bytes_ != 0; }
  // Whole strips, with their headers.
  ByteSpan outgoing(size_t set) const { return {out_.box[set], out_.bytes}; }
  ByteSpan incoming(size_t set) const { return {in_.box[set], in_.bytes}; }
  size_t inbox_capacity() const { return in_.box[1] - in_.box[0]; }
  // Where a selected section lies within a strip.
  ByteSpan sent_section(ByteSpan strip, size_t section) const {
    return strip.subspan(out_.offsets[section], edge_.sections[section].send_bytes);
  }
  ByteSpan received_section(ByteSpan strip, size_t section) const {
    return strip.subspan(in_.offsets[section], edge_.sections[section].receive_bytes);
  }
  size_t received_offset(size_t section) const { return in_.offsets[section]; }

  EdgeNotes& notes() const { return *notes_; }

 private:
  struct Direction {
    Alternating<std::byte*> box;
    std::vector<size_t> offsets;  // by section
    size_t bytes = 0;
  };

  const HaloEdge& edge_;
  const size_t header_bytes_;
  EdgeNotes* const notes_;
  Direction out_;
  Direction in_;
};

}  // namespace halyard
