// A member's channels to its parent and children, and the round of eager messages, up the tree and back down, with
// which every collective call starts. That round is also the flow control for the eager buffers: a child writes again
// only after its parent's answer, and a parent only after its child's next message.
#pragma once

#include "collective/channel.h"

namespace halyard {

class TreeChannels {
 public:
  TreeChannels(Agent& agent, Arena& arena, const Members& members);

  // The context of the group's own puts.
  Context& context() const { return context_; }

  // Sets the topic of the progress counter by which `halyard why` finds a late member.
  void name(uint64_t topic) { topic_ = topic; }

  // Resets the channels, and exchanges addresses with the parent and children. No write to them may be in flight.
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
  // Only destruction may follow. Unless they were `flushed`, a write may still be in flight, so the memory is not
  // reused.
  void close(bool flushed, AbortCheck abort_check);

 private:
  // The arena block starts with these counters, which are followed by a receive ring for each channel.
  struct MessageCounters {
    SignalCounter from_children;  // one counter is enough, since no child can be a round ahead
    SignalCounter from_parent;
  };

  MessageCounters& counters() { return *reinterpret_cast<MessageCounters*>(block_.get()); }
  // The values of the progress counter in the current round.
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
  bool addresses_sent_ = false;  // until then no peer can write to the block
};

}  // namespace halyard
