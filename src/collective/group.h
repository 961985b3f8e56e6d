// One member's view of a group: its channels, its state, and the objects that are built on it.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "collective/attachment.h"
#include "collective/group_state.h"
#include "collective/ring.h"
#include "collective/tree_channels.h"

namespace halyard {

class Groups;

class Group {
 public:
  // This needs no communication. The group is unusable until its channels are open and its state is attached.
  Group(Groups& groups, Arena& arena, std::shared_ptr<const Members> members, bool is_world);
  ~Group();
  // The state is attached later, because the members agree on the group's id only while they open the channels.
  void attach_state(std::shared_ptr<const GroupState> state) {
    state_ = std::move(state);
    channels_.name(state_->id());
  }

  Groups& groups() const { return groups_; }
  Agent& agent() const { return agent_; }
  Arena& arena() const { return arena_; }
  Context& context() const { return channels_.context(); }
  const Members& members() const { return *members_; }
  const GroupState& state() const { return *state_; }
  const std::shared_ptr<const GroupState>& shared_state() const { return state_; }
  TreeChannels& channels() { return channels_; }
  Ring& ring() { return ring_; }

  void check() const { state_->check(); }
  // The check that aborts a wait when the group breaks.
  auto abort_check() const {
    return [state = state_.get()] { state->check(); };
  }

  // Reads a member's library memory. Members clean up once the group is broken, so it throws unless the group was whole
  // after the read.
  void read_from(Rank rank, Address address, ByteSpan into) const;

  // Runs one collective call. If it fails at this member alone, the group is broken so that the others stop waiting.
  void collectively(FunctionRef<void(AbortCheck)> body);
  // How many of those have run. Nothing once several threads have made them, which may keep no step with each other.
  std::optional<uint64_t> count_calls() const {
    return has_several_callers_ ? std::nullopt : std::optional(calls_.load());
  }
  // A collective call that carries no data.
  void agree(const CollectiveCall& call);
  // Runs the checks of a collective call's arguments. If they throw, the call has been refused.
  void check_arguments(FunctionRef<void()> checks);
  // A refused call has not met the others' calls, and nothing shows whether the program will repeat it or go on to its
  // next. So it is this member's last. The others finish the calls before it, and fail in the one that it has missed.
  void note_refusal();

  // The attachments, oldest first, and the memory of those that were destroyed while writes to it were in flight.
  struct Attachments {
    struct Retired {
      Arena::Block block;
      std::vector<ClosingNotices> neighbours;  // to send and to await, when the group is destroyed
    };

    std::mutex mutex;
    std::list<std::unique_ptr<Attachment>> living;
    std::vector<Retired> retired;
    std::atomic<uint64_t> made{0};  // how many have been made, which gives each a number that all members share
  };
  Attachments& attachments() { return attachments_; }

  // Releases the group's resources. It works when other members have failed. Only destruction may follow.
  void close();

 private:
  void check_long_call(const CollectiveCall& call, Time began);

  Groups& groups_;
  Agent& agent_;
  Arena& arena_;
  const std::shared_ptr<const Members> members_;
  std::shared_ptr<const GroupState> state_;
  TreeChannels channels_;
  Ring ring_{*this};
  Attachments attachments_;
  std::mutex call_mutex_;   // held through a collective call
  std::thread::id caller_;  // of the latest
  std::atomic<uint64_t> calls_ = 0;
  std::atomic<bool> has_several_callers_ = false;
};

}  // namespace halyard
