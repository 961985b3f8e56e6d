// One member's view of a group: its channels, its state, and the objects that are built on it.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "collective/attachment.h"
#include "collective/group_state.h"
#include "collective/tree_channels.h"

namespace halyard {

class Groups;

class Group {
 public:
  // This needs no communication. The group is unusable until its channels are open and its state has been restored.
  Group(Groups& groups, Arena& arena, const Members& members, bool is_world);
  ~Group();
  // The state is attached later, because the members agree on the group's id only while they open the channels.
  void attach_state(std::shared_ptr<GroupState> state) {
    state_ = std::move(state);
    channels_.name(state_->id());
  }

  Groups& groups() const { return groups_; }
  Agent& agent() const { return agent_; }
  Arena& arena() const { return arena_; }
  Context& context() const { return channels_.context(); }
  const Members& members() const { return members_; }
  GroupState& state() const { return *state_; }
  TreeChannels& channels() { return channels_; }

  void check() const { state_->check(); }
  // The check that aborts a wait when the group breaks. Make a new one for each wait.
  auto abort_check() const { return state_->abort_check(); }
  // Whether all the members have opened the group together, when they made it or in a recovery. Its state cannot say,
  // since that may have served an earlier group.
  bool was_opened() const { return was_opened_; }
  void note_opened() { was_opened_ = true; }
  // True in a replacement that has not yet recovered this group. Its set-up calls then need no other member.
  bool is_unjoined() const { return !state_->incarnations(); }

  // Every call that writes to the members' arenas holds one, so that a recovery can wait for those calls to end. The
  // constructor throws if the group is broken.
  class UseGuard {
   public:
    explicit UseGuard(Group& group);
    UseGuard(const UseGuard&) = delete;
    ~UseGuard() { --users_; }

   private:
    std::atomic<int>& users_;
  };
  // If the group is broken, waits until no thread holds a UseGuard.
  void wait_until_idle() const;

  // Runs one collective call. If it fails at this member alone, the group is broken so that the others stop waiting.
  void collectively(CollectiveCall::Kind kind, FunctionRef<void(AbortCheck)> body);
  // A collective call that carries no data.
  void agree(const CollectiveCall& call);
  // Runs the checks of a collective call's arguments. If they throw, the call has been left out.
  void check_arguments(CollectiveCall::Kind kind, FunctionRef<void()> checks);
  // A collective call has returned at this member without entering a round (see left_out_calls.h).
  void note_left_out(CollectiveCall::Kind kind);

  // The attachments, oldest first, and the memory of those that were destroyed while writes to it were in flight.
  struct Attachments {
    struct Retired {
      Arena::Block block;
      std::vector<ClosingNotices> neighbours;  // to send and to await, if the group is destroyed before it recovers
    };

    std::mutex mutex;  // a recovery holds it throughout
    std::list<std::unique_ptr<Attachment>> living;
    std::vector<Retired> retired;
    std::atomic<bool> destroys_differed = false;  // one has ended in a mismatch since the last recovery
    std::atomic<uint64_t> made{0};  // how many have been made, which gives each a number that all members share
  };
  Attachments& attachments() { return attachments_; }

  // Kept between calls to halyard_recover, so that calling again does not restart the timeout.
  struct RecoveryState {
    std::mutex mutex;                           // held throughout a recovery
    std::optional<Verdict> unreplaced_failure;  // the failure whose replacement the latest call waited for
    Time since;                                 // when the first wait for that replacement began
    std::set<uint64_t> attempts;                // the message tags of those since the last that succeeded
  };
  RecoveryState& recovery_state() { return recovering_; }

  // How many checkpoint loops this process has finished on the group, by their name and description. Only collective
  // calls use it, so it needs no lock.
  std::map<std::string, uint64_t>& finished_loops() { return finished_loops_; }

  // Releases the group's resources. It works when other members have failed. Only destruction may follow.
  void close();

 private:
  void check_long_call(const CollectiveCall& call, Time began);
  void require_not_left_out(CollectiveCall::Kind kind) const;

  Groups& groups_;
  Agent& agent_;
  Arena& arena_;
  const Members& members_;
  std::shared_ptr<GroupState> state_;  // it keeps `members_`, and so must outlive the channels
  TreeChannels channels_;
  std::atomic<bool> was_opened_ = false;
  Attachments attachments_;
  RecoveryState recovering_;
  std::map<std::string, uint64_t> finished_loops_;
  std::atomic<int> users_{0};  // UseGuards; sequentially consistent, and pairs with GroupState::suspend
  std::mutex call_mutex_;      // held through a collective call
};

}  // namespace halyard
