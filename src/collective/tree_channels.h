// A member's lanes to its parent and children, and the round up and down the tree that every collective call starts
// with. That round is also what makes it safe to reuse a letter's place: a child writes again only after its parent's
// answer, and a parent only after its child's next letter.
#pragma once

#include "collective/channel.h"

namespace halyard {

class TreeChannels {
 public:
  TreeChannels(Agent& agent, Arena& arena, const Members& members);

  // What the group's own puts travel on.
  Context& context() const { return context_; }

  // Gives the topic under which the members show how far they have come.
  void name(uint64_t topic) { topic_ = topic; }

  // Starts afresh, and swaps addresses with the partners. Nothing may be on its way here.
  void open(ControlExchange& control);

  // Returns once every member has entered. If their calls differ, it throws at every member.
  void agree(const CollectiveCall& call, AbortCheck abort_check);
  // The same, with data on both of the round's messages. `own` goes at the start of this member's payload, and `merge`
  // adds each child's payload to it. Returns the top's payload, which is valid until the next call.
  struct Payload {
    ByteView own;
    size_t up_bytes = 0;    // how much of its payload this member sends to its parent
    size_t down_bytes = 0;  // how much of the top's every member gets
  };
  using Merge = FunctionRef<void(size_t child, ByteSpan into, ByteView from)>;
  ByteView agree(const CollectiveCall& call, const Payload& payload, Merge merge, AbortCheck abort_check);

  Channel* parent() { return parent_ ? &*parent_ : nullptr; }
  // In the order of Tree::children.
  std::span<Channel> children() { return children_; }

  void flush(AbortCheck abort_check);
  // Only destruction may follow. Unless it has been `flushed`, a partner's write may still be on its way.
  void close(bool flushed, AbortCheck abort_check);

 private:
  // The block starts with these, and goes on with a dock for each lane.
  struct MessageCounters {
    SignalCounter from_children;  // one will do, since none of them can be a round ahead
    SignalCounter from_parent;
  };

  MessageCounters& counters() { return *reinterpret_cast<MessageCounters*>(block_.get()); }
  // The two milestones of the present round.
  ProgressCounter posted_up() const { return {topic_, 2 * rounds_ - 1}; }
  ProgressCounter posted_down() const { return {topic_, 2 * rounds_}; }

  Agent& agent_;
  Arena& arena_;
  Arena::Block block_;
  Arena::Block outgoing_;  // this member's EagerMessage; only the pages that it fills take memory
  Context& context_;
  std::optional<Channel> parent_;
  std::vector<Channel> children_;
  const std::vector<Rank> child_ranks_;
  uint64_t topic_ = 0;
  uint64_t rounds_ = 0;
  bool addresses_sent_ = false;  // until then no partner knows where the block is
};

}  // namespace halyard
