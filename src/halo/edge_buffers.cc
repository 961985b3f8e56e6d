#include "halo/edge_buffers.h"

#include <utility>

#include "base/assert.h"

namespace halyard {
namespace {

// Enough for any element, and for aligned 128-bit loads.
constexpr size_t kSectionAlignment = 16;

size_t header_bytes(const HaloEdge& edge) {
  HALYARD_ASSERT(edge.selectable || edge.sections.size() == 1);
  return edge.selectable || edge.sections[0].element != Element::kOpaque ? sizeof(StripHeader) : 0;
}

size_t box_bytes(const HaloEdge& edge, size_t Section::*bytes) {
  size_t total = header_bytes(edge);
  for (const Section& section : edge.sections) total += round_up(section.*bytes, kSectionAlignment);
  if (header_bytes(edge) != 0) total += edge.sections.size() * EdgeBuffers::kSpareBytesPerSection;
  return round_up(total, kCacheLine);
}

}  // namespace

size_t EdgeBuffers::memory_needed(const HaloEdge& edge) {
  return kCacheLine + 2 * (box_bytes(edge, &Section::send_bytes) + box_bytes(edge, &Section::receive_bytes));
}

EdgeBuffers::EdgeBuffers(const HaloEdge& edge, std::byte* memory)
    : edge_(edge), header_bytes_(header_bytes(edge)), notes_(reinterpret_cast<EdgeNotes*>(memory)) {
  std::byte* next = memory + kCacheLine;
  for (std::byte*& box : out_.box) box = std::exchange(next, next + box_bytes(edge, &Section::send_bytes));
  for (std::byte*& box : in_.box) box = std::exchange(next, next + box_bytes(edge, &Section::receive_bytes));
  out_.offsets.resize(edge.sections.size());
  in_.offsets.resize(edge.sections.size());
}

void EdgeBuffers::select(Selection selection) {
  const auto lay_out = [&](Direction& direction, size_t Section::*bytes) {
    direction.bytes = header_bytes_;
    for (const uint32_t section : selection) {
      direction.offsets[section] = round_up(direction.bytes, kSectionAlignment);
      direction.bytes = direction.offsets[section] + edge_.sections[section].*bytes;
    }
  };
  lay_out(out_, &Section::send_bytes);
  lay_out(in_, &Section::receive_bytes);
}

}  // namespace halyard
