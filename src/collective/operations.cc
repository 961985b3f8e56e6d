#include "collective/operations.h"

#include <algorithm>
#include <cstring>
#include <functional>

namespace halyard {
namespace {

// Members each give a different part of a short `whole`, or nothing, and everyone gets all of it.
void merge_parts(TreeChannels& channels, const CollectiveCall& call, ByteView part, size_t offset, ByteSpan whole,
                 AbortCheck abort_check) {
  std::array<std::byte, EagerMessage::kMaxPayload> storage;
  const ByteSpan payload = std::span(storage).first(whole.size());
  std::ranges::fill(payload, std::byte{0});
  std::ranges::copy(part, payload.subspan(offset).begin());
  const auto overlay = [](ByteSpan into, ByteView from) {
    std::ranges::transform(into, from, into.begin(), std::bit_or());
  };
  channels.agree(call, payload, whole, overlay, abort_check);
}

// Calls `visit` for each piece of `data`, so that the levels of the tree can work on different pieces at once.
template <typename Visit>
void in_pieces(ByteSpan data, size_t piece_bytes, const Visit& visit) {
  for (size_t at = 0; at < data.size(); at += piece_bytes)
    visit(data.subspan(at, std::min(piece_bytes, data.size() - at)), at);
}

// Gives everyone the top's `data`.
void broadcast_from_top(TreeChannels& channels, ByteSpan data, AbortCheck abort_check) {
  in_pieces(data, Channel::kSlotBytes, [&](ByteSpan piece, size_t) {
    if (Channel* parent = channels.parent()) parent->read(piece, abort_check);
    for (Channel& child : channels.children()) child.write(piece, abort_check);
  });
}

// Brings `root`'s `data` to the top.
void send_to_top(Group& group, ByteSpan data, Member root, AbortCheck abort_check) {
  const Tree& tree = group.members().tree();
  if (!tree.holds(tree.own(), root)) return;
  TreeChannels& channels = group.channels();
  Channel* source = nullptr;
  for (size_t child = 0; child < tree.children().size(); ++child)
    if (tree.holds(tree.children()[child], root)) source = &channels.children()[child];

  in_pieces(data, Channel::kSlotBytes, [&](ByteSpan piece, size_t) {
    if (source) source->read(piece, abort_check);
    if (Channel* parent = channels.parent()) parent->write(piece, abort_check);
  });
}

// Fills the top's `all`.
void gather(Group& group, ByteView mine, ByteSpan all, AbortCheck abort_check) {
  const Tree& tree = group.members().tree();
  TreeChannels& channels = group.channels();
  const size_t share = mine.size();
  Bytes subtree(tree.own().size() * share);  // in the tree's order
  std::ranges::copy(mine, subtree.begin());
  for (size_t child = 0; child < tree.children().size(); ++child) {
    const Tree::Branch branch = tree.children()[child];
    channels.children()[child].read({&subtree[(branch.begin - tree.own().begin) * share], branch.size() * share},
                                    abort_check);
  }
  if (Channel* parent = channels.parent()) return parent->write(subtree, abort_check);
  for (size_t at = 0; at < tree.order().size(); ++at)
    std::memcpy(&all[tree.order()[at] * share], &subtree[at * share], share);
}

// Fills the top's `result`.
void reduce(TreeChannels& channels, size_t element_bytes, TreeChannels::Fold fold, ByteView mine, ByteSpan result,
            AbortCheck abort_check) {
  const size_t piece_bytes = std::max<size_t>(Channel::kSlotBytes / element_bytes, 1) * element_bytes;
  // A program's elements may be vectors that need more alignment than `new` gives by itself.
  struct alignas(kCacheLine) Line {
    std::array<std::byte, kCacheLine> bytes;
  };
  std::vector<Line> scratch(channels.children().empty() ? 0 : piece_bytes / kCacheLine + 1);

  in_pieces(result, piece_bytes, [&](ByteSpan piece, size_t at) {
    std::memmove(piece.data(), &mine[at], piece.size());
    for (Channel& child : channels.children()) {
      const ByteSpan theirs = std::as_writable_bytes(std::span(scratch)).first(piece.size());
      child.read(theirs, abort_check);
      fold(piece, theirs);
    }
    if (Channel* parent = channels.parent()) parent->write(piece, abort_check);
  });
}

}  // namespace

// Even in a broken group it begins with the quiet, which gives the caller's buffers back.
void barrier(Group& group) {
  Agent& agent = group.agent();
  const auto is_member = [&](Rank rank) { return group.members().contains(rank); };
  try {
    agent.completion().quiet_ranks(agent.completion().default_context(), is_member, group.abort_check());
  } catch (const Error&) {
    group.check();  // its account of the failure comes first
    throw;
  }
  group.agree({CollectiveCall::kSync});
}

void broadcast(Group& group, ByteSpan data, Member root) {
  const CollectiveCall call{CollectiveCall::kBroadcast, {data.size(), static_cast<uint64_t>(root)}};
  group.collectively([&](AbortCheck abort_check) {
    TreeChannels& channels = group.channels();
    if (data.size() <= EagerMessage::kMaxPayload)
      return merge_parts(channels, call, root == group.members().self() ? data : ByteSpan(), 0, data, abort_check);
    channels.agree(call, abort_check);
    send_to_top(group, data, root, abort_check);
    broadcast_from_top(channels, data, abort_check);
  });
}

void allgather(Group& group, ByteView mine, ByteSpan all) {
  const CollectiveCall call{CollectiveCall::kAllgather, {mine.size()}};
  group.collectively([&](AbortCheck abort_check) {
    TreeChannels& channels = group.channels();
    if (all.size() <= EagerMessage::kMaxPayload)
      return merge_parts(channels, call, mine, group.members().self() * mine.size(), all, abort_check);
    channels.agree(call, abort_check);
    gather(group, mine, all, abort_check);
    broadcast_from_top(channels, all, abort_check);
  });
}

void allreduce(Group& group, const CollectiveCall& call, const Reduction& reduction, ByteView mine, ByteSpan result) {
  const auto fold = [&](ByteSpan into, ByteView from) {
    reduction.combine(into.data(), from.data(), into.size() / reduction.element_bytes, reduction.argument);
  };
  group.collectively([&](AbortCheck abort_check) {
    TreeChannels& channels = group.channels();
    if (mine.size() <= EagerMessage::kMaxPayload) return channels.agree(call, mine, result, fold, abort_check);
    channels.agree(call, abort_check);
    reduce(channels, reduction.element_bytes, fold, mine, result, abort_check);
    broadcast_from_top(channels, result, abort_check);
  });
}

}  // namespace halyard
