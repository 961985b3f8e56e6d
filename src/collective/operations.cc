#include "collective/operations.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "collective/partial_results.h"

namespace halyard {
namespace {

using thresholds::kMostEagerBytes;

// Whether data that is too long for one eager message goes round the ring.
bool takes_ring(const Group& group, size_t bytes) {
  return group.members().size() > 1 && bytes / group.members().size() >= thresholds::kLeastRingShareBytes;
}

// The round that checks the arguments of a call whose data follows. It returns the members' notes.
uint32_t open_long_call(Group& group, const CollectiveCall& call, bool by_ring, AbortCheck abort_check,
                        uint32_t notes = 0) {
  if (by_ring) group.ring().expect_writes();
  return group.channels().agree(call, abort_check, notes);
}

// Calls `visit` for each piece of `data`. Empty data is one empty piece, since the arguments must still be checked.
template <typename Visit>
void in_pieces(ByteSpan data, size_t piece_bytes, const Visit& visit) {
  for (size_t at = 0; at == 0 || at < data.size(); at += piece_bytes)
    visit(data.subspan(at, std::min(piece_bytes, data.size() - at)), at);
}

// Copies the members' shares from the tree's order to the group's.
void reorder(const Tree& tree, ByteView in_tree_order, ByteSpan all) {
  const size_t share = all.size() / tree.order().size();
  for (size_t at = 0; share != 0 && at < tree.order().size(); ++at)
    std::memcpy(&all[tree.order()[at] * share], &in_tree_order[at * share], share);
}

// Along the tree, data moves a slot at a time, so that all its levels work at once. A pipe is null at the top.
void relay_stream(Pipe* from, std::span<Pipe* const> to, ByteSpan data, AbortCheck abort_check) {
  in_pieces(data, thresholds::kTreeSlotBytes, [&](ByteSpan piece, size_t) {
    if (from) from->read(piece, abort_check);
    for (Pipe* pipe : to) pipe->write(piece, abort_check);
  });
}

size_t count_partial_results(const Tree& tree, const Reduction& reduction, Tree::Branch branch) {
  return reduction.rounds ? PartialResults(branch, tree.order().size()).count() : 1;
}

// Adds the partial results of `branch`, which `next` gives in turn, to those of the members from `first` up to it.
void fold_branch(const Tree& tree, const Reduction& reduction, size_t first, Tree::Branch branch, const auto& slot,
                 const auto& next) {
  if (!reduction.rounds) return reduction.fold(slot(0), next());
  const auto take = [&](size_t at, bool is_new) {
    const ByteView theirs = next();
    is_new ? copy_bytes(theirs, slot(at)) : reduction.fold(slot(at), theirs);
  };
  const auto join = [&](size_t at) { reduction.fold(slot(at), slot(at + 1)); };
  PartialResults({first, branch.begin}, tree.order().size()).extend_to(branch.end, take, join);
}

void allreduce_along_tree(Group& group, const Reduction& reduction, ByteView mine, ByteSpan result,
                          AbortCheck abort_check) {
  const Tree& tree = group.members().tree();
  TreeChannels& channels = group.channels();
  const size_t element_bytes = reduction.element_bytes;
  const size_t piece_bytes = std::max<size_t>(thresholds::kTreeSlotBytes / element_bytes, 1) * element_bytes;
  // A program's elements may be vectors that need more alignment than `new` gives by itself.
  struct alignas(kCacheLine) Line {
    std::array<std::byte, kCacheLine> bytes;
  };
  std::map<size_t, std::vector<Line>> buffers;  // for what is read, and then for the slots after the first

  in_pieces(result, piece_bytes, [&](ByteSpan piece, size_t at) {
    const auto buffer = [&](size_t index) {
      std::vector<Line>& lines = buffers.try_emplace(index, piece.size() / kCacheLine + 1).first->second;
      return std::as_writable_bytes(std::span(lines)).first(piece.size());
    };
    const auto slot = [&](size_t index) { return index == 0 ? piece : buffer(index); };
    copy_bytes(mine.subspan(at, piece.size()), piece);
    for (size_t child = 0; child < tree.children().size(); ++child) {
      const auto next = [&] { return channels.children()[child]->read(buffer(0), abort_check), buffer(0); };
      fold_branch(tree, reduction, tree.own().begin, tree.children()[child], slot, next);
    }
    if (Pipe* parent = channels.parent())
      for (size_t index = 0, count = count_partial_results(tree, reduction, tree.own()); index < count; ++index)
        parent->write(slot(index), abort_check);
  });
  relay_stream(channels.parent(), channels.children(), result, abort_check);
}

// The data goes up to the tree's top, and from there to every member. The root's own is not overwritten.
void broadcast_along_tree(Group& group, ByteSpan data, Member root, AbortCheck abort_check) {
  const Tree& tree = group.members().tree();
  TreeChannels& channels = group.channels();
  Pipe* const parent = channels.parent();
  Pipe* source = nullptr;
  for (size_t child = 0; child < tree.children().size(); ++child)
    if (tree.holds(tree.children()[child], root)) source = channels.children()[child];
  if (tree.holds(tree.own(), root)) relay_stream(source, {&parent, parent != nullptr}, data, abort_check);

  Bytes returned(root == group.members().self() && parent ? thresholds::kTreeSlotBytes : 0);
  in_pieces(data, thresholds::kTreeSlotBytes, [&](ByteSpan piece, size_t) {
    relay_stream(parent, channels.children(), returned.empty() ? piece : ByteSpan(returned).first(piece.size()),
                 abort_check);
  });
}

void allgather_along_tree(Group& group, ByteView mine, ByteSpan all, AbortCheck abort_check) {
  const Tree& tree = group.members().tree();
  TreeChannels& channels = group.channels();
  const size_t share = mine.size();
  Bytes subtree(tree.own().size() * share);  // in the tree's order
  copy_bytes(mine, subtree);
  for (size_t child = 0; child < tree.children().size(); ++child) {
    const Tree::Branch branch = tree.children()[child];
    channels.children()[child]->read({&subtree[(branch.begin - tree.own().begin) * share], branch.size() * share},
                                     abort_check);
  }
  Pipe* const parent = channels.parent();
  parent ? parent->write(subtree, abort_check) : reorder(tree, subtree, all);
  relay_stream(parent, channels.children(), all, abort_check);
}

// The eager forms carry their data on the round that checks the arguments.

void broadcast_eagerly(Group& group, const CollectiveCall& call, ByteSpan data, Member root, AbortCheck abort_check) {
  const Tree& tree = group.members().tree();
  const bool is_root = root == group.members().self();
  const size_t position = std::ranges::find(tree.order(), root) - tree.order().begin();
  const auto bytes = [&](Tree::Branch branch) { return position - branch.begin < branch.size() ? data.size() : 0; };
  const auto take_roots = [&](size_t, ByteSpan into, Tree::Branch branch, ByteView from) {
    copy_bytes(from.first(bytes(branch)), into);
  };
  const auto outcome = group.channels().agree(call, {is_root ? data : ByteSpan(), bytes, take_roots}, abort_check);
  if (!is_root) copy_bytes(outcome.payload, data);
}

void allgather_eagerly(Group& group, const CollectiveCall& call, ByteView mine, ByteSpan all, AbortCheck abort_check) {
  const auto bytes = [&](Tree::Branch branch) { return branch.size() * mine.size(); };
  const auto append = [&](size_t first, ByteSpan into, Tree::Branch branch, ByteView from) {
    copy_bytes(from.first(bytes(branch)), into.subspan(bytes({first, branch.begin})));
  };
  reorder(group.members().tree(), group.channels().agree(call, {mine, bytes, append}, abort_check).payload, all);
}

bool allreduce_eagerly(Group& group, const CollectiveCall& call, const Reduction& reduction, ByteView mine,
                       ByteSpan result, size_t slots, AbortCheck abort_check) {
  const Tree& tree = group.members().tree();
  const size_t each = mine.size();
  const auto bytes = [&](Tree::Branch branch) {
    return slots == 1 ? each : count_partial_results(tree, reduction, branch) * each;
  };
  const auto fold = [&](size_t first, ByteSpan into, Tree::Branch branch, ByteView from) {
    if (slots == 1) return reduction.fold(into, from);
    const auto slot = [&](size_t index) { return into.subspan(index * each, each); };
    const auto next = [&] { return std::exchange(from, from.subspan(each)).first(each); };
    fold_branch(tree, reduction, first, branch, slot, next);
  };
  const auto [folded, notes] =
      group.channels().agree(call, {mine, bytes, fold, reduction.notes, slots * each}, abort_check);
  if (notes & ArgumentCheck::kSumMayOverflow) return false;
  copy_bytes(folded.first(each), result);
  return true;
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

void broadcast(Group& group, ByteSpan data, Member root, uint64_t type) {
  const CollectiveCall call{CollectiveCall::kBroadcast, {data.size(), static_cast<uint64_t>(root)}, type};
  group.collectively([&](AbortCheck abort_check) {
    if (data.size() <= kMostEagerBytes)
      return in_pieces(data, EagerMessage::kMaxPayload,
                       [&](ByteSpan piece, size_t) { broadcast_eagerly(group, call, piece, root, abort_check); });
    // The tree carries a broadcast only once, so it loses later than with a reduction.
    const bool by_ring = takes_ring(group, data.size() / 2);
    open_long_call(group, call, by_ring, abort_check);
    by_ring ? group.ring().broadcast(data, root, abort_check) : broadcast_along_tree(group, data, root, abort_check);
  });
}

void allgather(Group& group, ByteView mine, ByteSpan all, uint64_t type) {
  const CollectiveCall call{CollectiveCall::kAllgather, {mine.size()}, type};
  group.collectively([&](AbortCheck abort_check) {
    if (all.size() <= EagerMessage::kMaxPayload) return allgather_eagerly(group, call, mine, all, abort_check);
    // A gather takes half as many steps as the others.
    const bool by_ring = takes_ring(group, 2 * all.size());
    open_long_call(group, call, by_ring, abort_check);
    by_ring ? group.ring().allgather(mine, all, abort_check) : allgather_along_tree(group, mine, all, abort_check);
  });
}

bool allreduce(Group& group, const CollectiveCall& call, const Reduction& reduction, ByteView mine, ByteSpan result) {
  bool is_reduced = true;
  group.collectively([&](AbortCheck abort_check) {
    const Members& members = group.members();
    const size_t slots = reduction.rounds && !members.tree().is_flat() ? PartialResults::most(members.size()) : 1;
    const size_t piece_bytes = EagerMessage::kMaxPayload / slots / reduction.element_bytes * reduction.element_bytes;
    // The ring has other brackets, so this choice must not depend on the hosts.
    const bool by_ring = mine.size() > EagerMessage::kMaxPayload &&
                         reduction.element_bytes <= EagerMessage::kMaxPayload && takes_ring(group, mine.size());
    if (!by_ring && mine.size() <= kMostEagerBytes / slots && piece_bytes != 0)
      return in_pieces(result, piece_bytes, [&](ByteSpan piece, size_t at) {
        is_reduced &=
            allreduce_eagerly(group, call, reduction, mine.subspan(at, piece.size()), piece, slots, abort_check);
      });
    is_reduced =
        open_long_call(group, call, by_ring, abort_check, reduction.notes & ArgumentCheck::kSumMayOverflow) == 0;
    if (!is_reduced || mine.empty()) return;
    by_ring ? group.ring().allreduce(reduction, mine, result, abort_check)
            : allreduce_along_tree(group, reduction, mine, result, abort_check);
  });
  return is_reduced;
}

}  // namespace halyard
