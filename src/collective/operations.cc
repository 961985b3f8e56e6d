#include "collective/operations.h"

#include <algorithm>
#include <cstring>

namespace halyard {
namespace {

using thresholds::kMostEagerBytes;

using Fold = FunctionRef<void(ByteSpan into, ByteView from)>;

// Copies the members' shares from the tree's order to the group's.
void reorder(const Tree& tree, ByteView in_tree_order, ByteSpan all) {
  const size_t share = all.size() / tree.order().size();
  for (size_t at = 0; share != 0 && at < tree.order().size(); ++at)
    std::memcpy(&all[tree.order()[at] * share], &in_tree_order[at * share], share);
}

// Calls `visit` for each piece of `data`. Empty data is one empty piece, since the arguments must still be checked.
template <typename Visit>
void in_pieces(ByteSpan data, size_t piece_bytes, const Visit& visit) {
  for (size_t at = 0; at == 0 || at < data.size(); at += piece_bytes)
    visit(data.subspan(at, std::min(piece_bytes, data.size() - at)), at);
}

// Streams the `data` of the tree's top to every member.
void broadcast_from_top(TreeChannels& channels, ByteSpan data, AbortCheck abort_check) {
  in_pieces(data, Channel::kSlotBytes, [&](ByteSpan piece, size_t) {
    if (Channel* parent = channels.parent()) parent->read(piece, abort_check);
    for (Channel& child : channels.children()) child.write(piece, abort_check);
  });
}

// The part in that of a broadcast's root, whose data comes back to it and must not be overwritten.
void forward_own(TreeChannels& channels, ByteSpan data, AbortCheck abort_check) {
  Bytes returned(channels.parent() ? Channel::kSlotBytes : 0);
  in_pieces(data, Channel::kSlotBytes, [&](ByteView piece, size_t) {
    if (Channel* parent = channels.parent()) parent->read(std::span(returned).first(piece.size()), abort_check);
    for (Channel& child : channels.children()) child.write(piece, abort_check);
  });
}

// Streams the `data` of `root` up to the tree's top.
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

// Gathers every member's share into `all` at the tree's top.
void gather(Group& group, ByteView mine, ByteSpan all, AbortCheck abort_check) {
  const Tree& tree = group.members().tree();
  TreeChannels& channels = group.channels();
  const size_t share = mine.size();
  Bytes subtree(tree.own().size() * share);  // in the tree's order
  copy_bytes(mine, subtree);
  for (size_t child = 0; child < tree.children().size(); ++child) {
    const Tree::Branch branch = tree.children()[child];
    channels.children()[child].read({&subtree[(branch.begin - tree.own().begin) * share], branch.size() * share},
                                    abort_check);
  }
  if (Channel* parent = channels.parent()) return parent->write(subtree, abort_check);
  reorder(tree, subtree, all);
}

// Reduces every member's data into `result` at the tree's top.
void reduce(TreeChannels& channels, size_t element_bytes, Fold fold, ByteView mine, ByteSpan result,
            AbortCheck abort_check) {
  const size_t piece_bytes = std::max<size_t>(Channel::kSlotBytes / element_bytes, 1) * element_bytes;
  // A program's elements may be vectors that need more alignment than `new` gives by itself.
  struct alignas(kCacheLine) Line {
    std::array<std::byte, kCacheLine> bytes;
  };
  std::vector<Line> scratch(channels.children().empty() ? 0 : piece_bytes / kCacheLine + 1);

  in_pieces(result, piece_bytes, [&](ByteSpan piece, size_t at) {
    if (!piece.empty()) std::memmove(piece.data(), &mine[at], piece.size());
    for (Channel& child : channels.children()) {
      const ByteSpan theirs = std::as_writable_bytes(std::span(scratch)).first(piece.size());
      child.read(theirs, abort_check);
      fold(piece, theirs);
    }
    if (Channel* parent = channels.parent()) parent->write(piece, abort_check);
  });
}

// The eager forms carry their data on the round that checks the arguments, so they cross the tree only once each way.

void broadcast_eagerly(Group& group, const CollectiveCall& call, ByteSpan data, Member root, AbortCheck abort_check) {
  const Tree& tree = group.members().tree();
  const bool is_root = root == group.members().self();
  const auto take_roots = [&](size_t child, ByteSpan into, ByteView from) {
    if (tree.holds(tree.children()[child], root)) copy_bytes(from.first(data.size()), into);
  };
  const TreeChannels::Payload payload{is_root ? data : ByteSpan(), tree.holds(tree.own(), root) ? data.size() : 0,
                                      data.size()};
  const ByteView result = group.channels().agree(call, payload, take_roots, abort_check);
  if (!is_root) copy_bytes(result, data);
}

void allgather_eagerly(Group& group, const CollectiveCall& call, ByteView mine, ByteSpan all, AbortCheck abort_check) {
  const Tree& tree = group.members().tree();
  const size_t share = mine.size();
  const auto append = [&](size_t child, ByteSpan into, ByteView from) {
    const Tree::Branch branch = tree.children()[child];
    std::memcpy(&into[(branch.begin - tree.own().begin) * share], from.data(), branch.size() * share);
  };
  reorder(tree, group.channels().agree(call, {mine, tree.own().size() * share, all.size()}, append, abort_check), all);
}

void allreduce_eagerly(Group& group, const CollectiveCall& call, Fold fold, ByteView mine, ByteSpan result,
                       AbortCheck abort_check) {
  const size_t bytes = mine.size();
  const auto merge = [&](size_t, ByteSpan into, ByteView from) { fold(into.first(bytes), from.first(bytes)); };
  copy_bytes(group.channels().agree(call, {mine, bytes, bytes}, merge, abort_check), result);
}

}  // namespace

// The quiet comes first even in a broken group, because it is what releases the caller's buffers.
void barrier(Group& group) {
  Agent& agent = group.agent();
  const auto is_member = [&](Rank rank) { return group.members().contains(rank); };
  try {
    agent.completion().quiet_ranks(agent.completion().default_context(), is_member, group.abort_check());
  } catch (const Error&) {
    group.check();  // the group's error is preferred, as other collective calls report that
    throw;
  }
  group.agree({CollectiveCall::kBarrier});
  agent.completion().default_context().untouch_if(is_member);  // only now, since a barrier that fails covers nothing
}

void broadcast(Group& group, ByteSpan data, Member root) {
  const CollectiveCall call{CollectiveCall::kBroadcast, {data.size(), static_cast<uint64_t>(root)}};
  group.collectively(call.kind, [&](AbortCheck abort_check) {
    TreeChannels& channels = group.channels();
    if (data.size() <= kMostEagerBytes)
      return in_pieces(data, EagerMessage::kMaxPayload,
                       [&](ByteSpan piece, size_t) { broadcast_eagerly(group, call, piece, root, abort_check); });
    channels.agree(call, abort_check);
    send_to_top(group, data, root, abort_check);
    if (root == group.members().self())
      forward_own(channels, data, abort_check);
    else
      broadcast_from_top(channels, data, abort_check);
  });
}

void allgather(Group& group, ByteView mine, ByteSpan all) {
  const CollectiveCall call{CollectiveCall::kAllgather, {mine.size()}};
  group.collectively(call.kind, [&](AbortCheck abort_check) {
    TreeChannels& channels = group.channels();
    if (all.size() <= EagerMessage::kMaxPayload) return allgather_eagerly(group, call, mine, all, abort_check);
    channels.agree(call, abort_check);
    gather(group, mine, all, abort_check);
    broadcast_from_top(channels, all, abort_check);
  });
}

void allreduce(Group& group, const CollectiveCall& call, const Reduction& reduction, ByteView mine, ByteSpan result) {
  const auto fold = [&](ByteSpan into, ByteView from) {
    reduction.combine(into.data(), from.data(), into.size() / reduction.element_bytes, reduction.argument);
  };
  group.collectively(call.kind, [&](AbortCheck abort_check) {
    TreeChannels& channels = group.channels();
    const size_t piece_bytes = EagerMessage::kMaxPayload / reduction.element_bytes * reduction.element_bytes;
    if (mine.size() <= kMostEagerBytes && piece_bytes != 0)
      return in_pieces(result, piece_bytes, [&](ByteSpan piece, size_t at) {
        allreduce_eagerly(group, call, fold, mine.subspan(at, piece.size()), piece, abort_check);
      });
    channels.agree(call, abort_check);
    reduce(channels, reduction.element_bytes, fold, mine, result, abort_check);
    broadcast_from_top(channels, result, abort_check);
  });
}

}  // namespace halyard
