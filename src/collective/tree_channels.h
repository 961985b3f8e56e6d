// A member's channels, and the round of eager messages with which every collective call starts: up the tree and
// down again, through the butterfly, or flat, from each member to every other. The rounds are their own flow control,
// since no member can finish one before all have entered it.
#pragma once

#include <atomic>

#include "collective/channel.h"

namespace halyard {

void destroy_despite_failure(Completion& completion, Context& context, AbortCheck abort_check);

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

  // Exchanges addresses with the partners. A group `has_flat_rounds` if every member allows them.
  void open(ControlExchange& control, bool has_flat_rounds);
  // How many rounds this member has entered.
  uint64_t rounds() const { return rounds_; }
  // This member may be a call behind the others. It enters no more rounds but halyard_finalize's. Any thread may call
  // it.
  void stop_rounds() { is_stopped_ = true; }

  // Returns once every member has entered. If their calls differ, or one has departed, it throws at every member.
  // So does every later round but halyard_finalize's, since a member may have skipped a call. It returns the notes of
  // all the members together: see ArgumentCheck::Note.
  uint32_t agree(const CollectiveCall& call, AbortCheck abort_check, uint32_t notes = 0);

  // The same, with data on the round's messages.
  struct Payload {
    ByteView own;
    // How long the payload of those members is.
    FunctionRef<size_t(Tree::Branch)> bytes;
    // Adds the payload of the members in `branch` to that of the members from `first` up to them.
    FunctionRef<void(size_t first, ByteSpan into, Tree::Branch branch, ByteView from)> merge;
    uint32_t notes = 0;
    size_t most_bytes = 0;  // of any branch, if that is more than the whole group's
  };
  struct Outcome {
    ByteView payload;  // of all the members; it is valid until the next round
    uint32_t notes;
  };
  Outcome agree(const CollectiveCall& call, const Payload& payload, AbortCheck abort_check);

  // The pipes along the tree. The children's are in the order of Tree::children.
  Pipe* parent() { return parent_ ? &parent_->pipe() : nullptr; }
  std::span<Pipe* const> children() const { return child_pipes_; }

  // Only destruction may follow. Returns whether the context's writes have all landed.
  bool close(AbortCheck abort_check);

 private:
  // What this member knows in a round of the members in `branch`: their calls and their payload.
  struct Tally {
    Tree::Branch branch;
    EagerMessage* message;
  };
  enum class Way { kTree, kButterfly, kFlat };
  struct Round;

  Outcome run_round(const CollectiveCall& call, const Payload& payload, Way way, AbortCheck abort_check);
  void hear_children(const Round& round, Tally& own, AbortCheck abort_check);
  void ask_parent(const Round& round, Tally& own, AbortCheck abort_check);
  void run_butterfly(const Round& round, Tally& own, AbortCheck abort_check);
  void run_flat(const Round& round, Tally& own, AbortCheck abort_check);
  void post(std::span<Channel> channels, ByteView message);
  // Returns false if a partner has departed without a message. Its inbox then says so.
  bool await(std::span<Channel> channels, const CollectiveCall& call, const WaitReason& reason, AbortCheck abort_check,
             Time deadline = kNever);

  // The progress counter's value once this member has made that many of the round's posts. The last is to its children.
  static constexpr uint64_t kLastPost = 8;
  ProgressCounter after_post(uint64_t posts) const { return {topic_, kLastPost * (rounds_ - 1) + posts}; }

  Agent& agent_;
  Arena& arena_;
  const Members& members_;
  const bool is_world_;
  const LongCallCheck long_call_check_;
  Arena::Block block_;     // the channels' memory; only the pages that are filled take any
  Arena::Block outgoing_;  // this member's EagerMessage, and those in which a flat round merges
  Context& context_;
  std::vector<Channel> channels_;
  // These are parts of that.
  std::span<Channel> children_;
  Channel* parent_ = nullptr;
  std::span<Channel> everyone_;  // all the others, in the tree's order, if the group has flat rounds
  std::vector<Channel*> butterfly_;
  std::vector<Rank> other_ranks_;  // of `everyone_`
  const std::vector<Rank> child_ranks_;
  std::vector<Pipe*> child_pipes_;
  uint64_t topic_ = 0;
  std::atomic<uint64_t> rounds_ = 0;
  std::atomic<bool> is_stopped_ = false;
  ArgumentCheck mismatch_;  // of the round that has failed, if one has
};

}  // namespace halyard
