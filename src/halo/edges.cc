#include "halo/edges.h"

#include <algorithm>
#include <atomic>
#include <set>

#include "base/digest.h"
#include "codec/rounded.h"

namespace halyard {
namespace {

constexpr uint64_t kBuckets = 64;

std::atomic<bool> has_rounded = false;

uint64_t word(int value) { return static_cast<uint32_t>(value); }

// An edge's term and that of its mirror image cancel.
uint64_t term(const HaloEdge& edge, Member self) {
  uint64_t forward = mix(word(self), word(edge.member), word(edge.send_tag), word(edge.receive_tag));
  uint64_t mirrored = mix(word(edge.member), word(self), word(edge.receive_tag), word(edge.send_tag));
  for (const auto& [send_bytes, receive_bytes, element, bits] : edge.sections) {
    forward = mix(forward, send_bytes, receive_bytes, element, bits);
    mirrored = mix(mirrored, receive_bytes, send_bytes, element, bits);
  }
  return forward - mirrored;
}

std::string describe(const HaloEdge& edge) {
  size_t send_bytes = 0, receive_bytes = 0;
  for (const Section& section : edge.sections) send_bytes += section.send_bytes, receive_bytes += section.receive_bytes;
  const Element element = edge.sections.size() == 1 ? edge.sections[0].element : Element::kOpaque;
  const char* type = element == Element::kFloat32 ? " of floats" : element == Element::kFloat64 ? " of doubles" : "";
  const int bits = edge.sections.size() == 1 ? edge.sections[0].bits : 0;
  return fmt::format(" (sends {} bytes{}{} with tag {}, receives {} with tag {})", send_bytes, type,
                     bits != 0 ? fmt::format(" rounded to {} bits", bits) : "", edge.send_tag, receive_bytes,
                     edge.receive_tag);
}

void check_section(const Section& section, size_t most_bytes) {
  check_rounding(section.element, section.bits, "an edge");
  if (section.bits != 0) has_rounded = true;
  for (const size_t bytes : {section.send_bytes, section.receive_bytes}) {
    if (bytes > most_bytes)
      fail(HALYARD_INVALID_ARGUMENT, "a strip of {} bytes is longer than the limit of {}", bytes, most_bytes);
    if (bytes % size_of(section.element) != 0)
      fail(HALYARD_INVALID_ARGUMENT, "a strip of {} bytes is not a whole number of values of {} bytes", bytes,
           size_of(section.element));
  }
}

[[noreturn]] void throw_mismatch(std::span<const HaloEdge> edges, Member self, Member low, Member high) {
  const std::string who = low == high ? fmt::format("member {}'s edges to itself do not match", low)
                                      : fmt::format("the edges between members {} and {} do not match", low, high);
  std::string listed;
  if (self == low || self == high) {
    const Member other = self == low ? high : low;
    for (const HaloEdge& edge : edges)
      if (edge.member == other) listed += describe(edge);
    listed = fmt::format("; member {} lists{}", self, listed.empty() ? " none" : listed);
  }
  fail(HALYARD_MISMATCH, "{}: each needs one back, of the same type, with the tags and sizes swapped{}", who, listed);
}

}  // namespace

void deliver(const Section& section, ByteView from, ByteSpan to) {
  if (section.bits != 0)
    codec::round_strip(section.element, section.bits, from, to);
  else if (from.data() != to.data())
    copy_bytes(from, to);
}

void check_rounding(Element element, int bits, std::string_view what) {
  if (bits == 0) return;
  if (element == Element::kOpaque)
    fail(HALYARD_INVALID_ARGUMENT, "{} cannot be rounded, since it holds neither floats nor doubles", what);
  if (bits < kFewestRoundedBits || bits > kMostRoundedBits)
    fail(HALYARD_INVALID_ARGUMENT, "{} cannot be rounded to {} bits: give {} to {}, or 0 to keep it exact", what, bits,
         kFewestRoundedBits, kMostRoundedBits);
}

bool has_rounded_strips() { return has_rounded; }

void check_edges(std::span<const HaloEdge> edges, const Members& members, size_t most_bytes) {
  std::set<std::pair<Member, int>> sent;
  std::set<std::pair<Member, int>> received;
  for (const HaloEdge& edge : edges) {
    HALYARD_ASSERT(edge.sections.size() == edges[0].sections.size());
    for (const Section& section : edge.sections) check_section(section, most_bytes);
    if (edge.member == HALYARD_NO_MEMBER) continue;
    members.require(edge.member, "an edge's member");
    if (!sent.emplace(edge.member, edge.send_tag).second || !received.emplace(edge.member, edge.receive_tag).second)
      fail(HALYARD_INVALID_ARGUMENT, "two edges to member {} share a send tag or a receive tag; give each its own",
           edge.member);
  }
}

uint64_t imbalance_of(std::span<const HaloEdge> edges, Member self) {
  uint64_t sum = 0;
  for (const HaloEdge& edge : edges)
    if (edge.member != HALYARD_NO_MEMBER) sum += term(edge, self);
  return sum;
}

// Each pair of members has a number. Everyone sums the terms by ranges of those numbers, and then looks more closely
// into a range whose sum is not zero.
void match_edges(std::span<const HaloEdge> edges, const Members& members, ControlExchange& control) {
  const Member self = members.self();
  const uint64_t size = members.size();
  uint64_t first = 0;
  uint64_t width = size * size;
  do {
    width = (width + kBuckets - 1) / kBuckets;
    std::array<uint64_t, kBuckets> sums{};
    for (const HaloEdge& edge : edges) {
      if (edge.member == HALYARD_NO_MEMBER) continue;
      const uint64_t pair = std::min(self, edge.member) * size + std::max(self, edge.member);
      if (pair >= first && (pair - first) / width < kBuckets) sums[(pair - first) / width] += term(edge, self);
    }
    control.sum(sums);
    const auto* const wrong = std::ranges::find_if(sums, [](uint64_t sum) { return sum != 0; });
    if (wrong == sums.end()) return;
    first += (wrong - sums.begin()) * width;
  } while (width > 1);
  throw_mismatch(edges, self, static_cast<Member>(first / size), static_cast<Member>(first % size));
}

}  // namespace halyard
