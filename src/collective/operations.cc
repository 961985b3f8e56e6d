#include "collective/operations.h"

#include <algorithm>
#include <cstring>
#include <functional>

namespace halyard {
namespace {

// Members each give a different part of a short `whole`, or nothing, and everyone gets all of it.
void piece_together(Wiring& wiring, const Call& call, ByteView part, size_t offset, ByteSpan whole, Concern concern) {
  std::array<std::byte, Letter::kMaxPayload> storage;
  const ByteSpan payload = std::span(storage).first(whole.size());
  std::ranges::fill(payload, std::byte{0});
  std::ranges::copy(part, payload.subspan(offset).begin());
  const auto overlay = [](ByteSpan into, ByteView from) {
    std::ranges::transform(into, from, into.begin(), std::bit_or());
  };
  wiring.agree(call, payload, whole, overlay, concern);
}

// Calls `visit` for each piece of `data`, so that the levels of the tree can work on different pieces at once.
template <typename Visit>
void in_pieces(ByteSpan data, size_t piece_bytes, const Visit& visit) {
  for (size_t at = 0; at < data.size(); at += piece_bytes)
    visit(data.subspan(at, std::min(piece_bytes, data.size() - at)), at);
}

// Gives everyone the top's `data`.
void spread(Wiring& wiring, ByteSpan data, Concern concern) {
  in_pieces(data, Lane::kSlotBytes, [&](ByteSpan piece, size_t) {
    if (Lane* parent = wiring.parent()) parent->read(piece, concern);
    for (Lane& child : wiring.children()) child.write(piece, concern);
  });
}

// Brings `root`'s `data` to the top.
void lift(Group& group, ByteSpan data, Member root, Concern concern) {
  const Tree& tree = group.members().tree();
  if (!tree.holds(tree.own(), root)) return;
  Wiring& wiring = group.wiring();
  Lane* source = nullptr;
  for (size_t child = 0; child < tree.children().size(); ++child)
    if (tree.holds(tree.children()[child], root)) source = &wiring.children()[child];

  in_pieces(data, Lane::kSlotBytes, [&](ByteSpan piece, size_t) {
    if (source) source->read(piece, concern);
    if (Lane* parent = wiring.parent()) parent->write(piece, concern);
  });
}

// Fills the top's `all`.
void gather(Group& group, ByteView mine, ByteSpan all, Concern concern) {
  const Tree& tree = group.members().tree();
  Wiring& wiring = group.wiring();
  const size_t share = mine.size();
  Bytes subtree(tree.own().size() * share);  // in the tree's order
  std::ranges::copy(mine, subtree.begin());
  for (size_t child = 0; child < tree.children().size(); ++child) {
    const Tree::Branch branch = tree.children()[child];
    wiring.children()[child].read({&subtree[(branch.begin - tree.own().begin) * share], branch.size() * share},
                                  concern);
  }
  if (Lane* parent = wiring.parent()) return parent->write(subtree, concern);
  for (size_t at = 0; at < tree.order().size(); ++at)
    std::memcpy(&all[tree.order()[at] * share], &subtree[at * share], share);
}

// Fills the top's `result`.
void reduce(Wiring& wiring, size_t element_bytes, Wiring::Fold fold, ByteView mine, ByteSpan result, Concern concern) {
  const size_t piece_bytes = std::max<size_t>(Lane::kSlotBytes / element_bytes, 1) * element_bytes;
  // A program's elements may be vectors that need more alignment than `new` gives by itself.
  struct alignas(kCacheLine) Line {
    std::array<std::byte, kCacheLine> bytes;
  };
  std::vector<Line> scratch(wiring.children().empty() ? 0 : piece_bytes / kCacheLine + 1);

  in_pieces(result, piece_bytes, [&](ByteSpan piece, size_t at) {
    std::memmove(piece.data(), &mine[at], piece.size());
    for (Lane& child : wiring.children()) {
      const ByteSpan theirs = std::as_writable_bytes(std::span(scratch)).first(piece.size());
      child.read(theirs, concern);
      fold(piece, theirs);
    }
    if (Lane* parent = wiring.parent()) parent->write(piece, concern);
  });
}

}  // namespace

// Even in a broken group it begins with the quiet, which gives the caller's buffers back.
void barrier(Group& group) {
  Agent& agent = group.agent();
  const auto is_member = [&](Rank rank) { return group.members().contains(rank); };
  try {
    agent.quiet_ranks(agent.default_context(), is_member, group.concern());
  } catch (const Error&) {
    group.check();  // its account of the failure comes first
    throw;
  }
  group.agree({Call::kSync});
}

void broadcast(Group& group, ByteSpan data, Member root) {
  const Call call{Call::kBroadcast, {data.size(), static_cast<uint64_t>(root)}};
  group.collectively([&](Concern concern) {
    Wiring& wiring = group.wiring();
    if (data.size() <= Letter::kMaxPayload)
      return piece_together(wiring, call, root == group.members().self() ? data : ByteSpan(), 0, data, concern);
    wiring.agree(call, concern);
    lift(group, data, root, concern);
    spread(wiring, data, concern);
  });
}

void allgather(Group& group, ByteView mine, ByteSpan all) {
  const Call call{Call::kAllgather, {mine.size()}};
  group.collectively([&](Concern concern) {
    Wiring& wiring = group.wiring();
    if (all.size() <= Letter::kMaxPayload)
      return piece_together(wiring, call, mine, group.members().self() * mine.size(), all, concern);
    wiring.agree(call, concern);
    gather(group, mine, all, concern);
    spread(wiring, all, concern);
  });
}

void allreduce(Group& group, const Call& call, const Reduction& reduction, ByteView mine, ByteSpan result) {
  const auto fold = [&](ByteSpan into, ByteView from) {
    reduction.combine(into.data(), from.data(), into.size() / reduction.element_bytes, reduction.argument);
  };
  group.collectively([&](Concern concern) {
    Wiring& wiring = group.wiring();
    if (mine.size() <= Letter::kMaxPayload) return wiring.agree(call, mine, result, fold, concern);
    wiring.agree(call, concern);
    reduce(wiring, reduction.element_bytes, fold, mine, result, concern);
    spread(wiring, result, concern);
  });
}

}  // namespace halyard
