#include "halo/edges.h"

#include <algorithm>
#include <set>

#include "base/digest.h"

namespace halyard {
namespace {

constexpr uint64_t kBuckets = 64;

uint64_t word(int value) { return static_cast<uint32_t>(value); }

// An edge's term and that of its mirror image cancel.
uint64_t term(const halyard_edge& edge, Member self) {
  const auto& [member, send_tag, receive_tag, send_bytes, receive_bytes] = edge;
  return mix(word(self), word(member), word(send_tag), word(receive_tag), send_bytes, receive_bytes) -
         mix(word(member), word(self), word(receive_tag), word(send_tag), receive_bytes, send_bytes);
}

[[noreturn]] void throw_fault(std::span<const halyard_edge> edges, Member self, Member low, Member high) {
  const std::string who = low == high ? fmt::format("member {}'s edges to itself do not match", low)
                                      : fmt::format("the edges between members {} and {} do not match", low, high);
  std::string listed;
  if (self == low || self == high) {
    const Member other = self == low ? high : low;
    for (const halyard_edge& edge : edges)
      if (edge.member == other)
        listed += fmt::format(" (sends {} bytes with tag {}, receives {} with tag {})", edge.send_bytes, edge.send_tag,
                              edge.receive_bytes, edge.receive_tag);
    listed = fmt::format("; member {} lists{}", self, listed.empty() ? " none" : listed);
  }
  fail(HALYARD_MISMATCH, "{}: each needs one back, with the tags and sizes swapped{}", who, listed);
}

}  // namespace

void check_edges(std::span<const halyard_edge> edges, const Members& members, size_t most_bytes) {
  std::set<std::pair<Member, int>> sent;
  std::set<std::pair<Member, int>> received;
  for (const halyard_edge& edge : edges) {
    members.require(edge.member, "an edge's member");
    if (const size_t bytes = std::max(edge.send_bytes, edge.receive_bytes); bytes > most_bytes)
      fail(HALYARD_INVALID_ARGUMENT, "a strip of {} bytes is longer than the limit of {}", bytes, most_bytes);
    if (!sent.emplace(edge.member, edge.send_tag).second || !received.emplace(edge.member, edge.receive_tag).second)
      fail(HALYARD_INVALID_ARGUMENT, "two edges to member {} share a send tag or a receive tag; give each its own",
           edge.member);
  }
}

// Each pair of members has a number. Everyone sums the terms by ranges of those numbers, and then looks more closely
// into a range whose sum is not zero. When all is well that is one round.
void match_edges(std::span<const halyard_edge> edges, const Members& members, ControlExchange& control) {
  const Member self = members.self();
  const uint64_t size = members.size();
  uint64_t first = 0;
  uint64_t width = size * size;
  do {
    width = (width + kBuckets - 1) / kBuckets;
    std::array<uint64_t, kBuckets> sums{};
    for (const halyard_edge& edge : edges) {
      const uint64_t pair = std::min(self, edge.member) * size + std::max(self, edge.member);
      if (pair >= first && (pair - first) / width < kBuckets) sums[(pair - first) / width] += term(edge, self);
    }
    control.sum(sums);
    const auto* const wrong = std::ranges::find_if(sums, [](uint64_t sum) { return sum != 0; });
    if (wrong == sums.end()) return;
    first += (wrong - sums.begin()) * width;
  } while (width > 1);
  throw_fault(edges, self, static_cast<Member>(first / size), static_cast<Member>(first % size));
}

}  // namespace halyard
