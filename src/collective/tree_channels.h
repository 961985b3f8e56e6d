// A member's channels to its parent and children, and the round of eager messages, up the tree and back down, with
// which every collective call starts. That round is also the flow control for the eager buffers: a child writes again
// only after its parent's answer, and a parent only after its child's next message.
#pragma once

#include "collective/channel.h"
#include "collective/left_out_calls.h"

namespace halyard {

class TreeChannels {
 public:
  // Runs while a call waits long, and throws if it is hopeless.
  using LongCallCheck = std::function<void(const CollectiveCall& call, Time began)>;

  // In the world's tree, halyard_finalize is a call like any other. In another it shows that a member has departed.
  TreeChannels(Agent& agent, Arena& arena, const Members& members, bool is_world, LongCallCheck long_call_check);

  // The context of the group's own puts.
  Context& context() const { return context_; }

  // Sets the topic of the progress counter by which `halyard why` finds a late member.
  void name(uint64_t topic) { topic_ = topic; }

  // Resets the channels, and exchanges addresses with the parent and children. No write to them may be in flight.
  void open(ControlExchange& control);
  // How many rounds this member has entered since.
  uint64_t rounds() const { return rounds_; }
  LeftOutCalls& left_out() { return left_out_; }
  // Whether this member had left out a call of the present round's kind, just before that round.
  bool has_left_out_alike() const { return has_left_out_alike_; }

  // Returns once every member has entered. If their calls differ, or one has departed, it throws at every member.
  // If one may be a call behind, so does every later round but halyard_finalize's, until the next `open`.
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

  // Only destruction may follow. Returns whether the context's writes have all landed.
  bool close(AbortCheck abort_check);

 private:
  // The arena block starts with these counters, which are followed by a receive ring for each channel.
  struct MessageCounters {
    SignalCounter from_children;  // one counter is enough, since no child can be a round ahead
    SignalCounter from_parent;
  };

  void await_children(const CollectiveCall& call, AbortCheck abort_check);
  // Returns false if the parent has departed without an answer.
  bool await_parent(const CollectiveCall& call, AbortCheck abort_check);
  std::vector<Channel*> all_channels();

  MessageCounters& counters() { return *reinterpret_cast<MessageCounters*>(block_.get()); }
  // The values of the progress counter in the current round.
  ProgressCounter posted_up() const { return {topic_, 2 * rounds_ - 1}; }
  ProgressCounter posted_down() const { return {topic_, 2 * rounds_}; }

  Agent& agent_;
  Arena& arena_;
  const bool is_world_;
  const LongCallCheck long_call_check_;
  Arena::Block block_;
  Arena::Block outgoing_;  // this member's EagerMessage; only the pages that it fills take memory
  Context& context_;
  std::optional<Channel> parent_;
  std::vector<Channel> children_;
  const std::vector<Rank> child_ranks_;
  uint64_t topic_ = 0;
  std::atomic<uint64_t> rounds_ = 0;
  LeftOutCalls left_out_;
  bool has_left_out_alike_ = false;
  std::optional<Rank> out_of_step_;
  bool is_open_ = false;
  uint64_t due_from_children_ = 0;  // messages, up to this round
};

}  // namespace halyard
