// A group as one of its members holds it.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>

#include "collective/attachment.h"
#include "collective/group_state.h"
#include "collective/tree_channels.h"

namespace halyard {

class Group {
 public:
  // It needs nobody else, and stays broken until its wiring has been opened and its health restored.
  Group(Agent& agent, Arena& arena, const Members& members);
  ~Group();
  // Members settle a group's id only as they open it. Until then it can only be opened or closed.
  void attach_state(GroupState& state) {
    state_ = &state;
    channels_.name(state.id());
  }

  Agent& agent() const { return agent_; }
  Arena& arena() const { return arena_; }
  Context& context() const { return channels_.context(); }
  const Members& members() const { return members_; }
  GroupState& state() const { return *state_; }
  TreeChannels& channels() { return channels_; }

  void check() const { state_->check(); }
  // What a wait that depends on this group passes to the agent. Make one for each wait.
  auto abort_check() const { return state_->abort_check(); }
  // Whether this is a replacement that is still repeating its predecessor's set-up, which needs nobody else.
  bool is_unjoined() const { return !state_->incarnations(); }

  // Held by every call that writes to the members' arenas. It throws if the group is broken.
  class UseGuard {
   public:
    explicit UseGuard(Group& group);
    UseGuard(const UseGuard&) = delete;
    ~UseGuard() { --users_; }

   private:
    std::atomic<int>& users_;
  };
  // If the group is broken, waits until the calls that were using it have noticed and left.
  void wait_until_idle() const;

  // Runs one collective call. Should it fail here alone, the others are failed too rather than left waiting.
  void collectively(FunctionRef<void(AbortCheck)> body);
  // A collective call that carries no data.
  void agree(const CollectiveCall& call);

  // The attachments, oldest first, and the memory of those that were destroyed while writes to it were in flight.
  struct Attachments {
    std::mutex mutex;  // a recovery holds it throughout
    std::list<std::unique_ptr<Attachment>> living;
    std::vector<Arena::Block> retired;
    std::atomic<uint64_t> made{0};  // which gives each a name that the members share
  };
  Attachments& attachments() { return attachments_; }

  // What one call to recover leaves for the next.
  struct RecoveryState {
    std::mutex mutex;                           // held throughout
    std::optional<Verdict> unreplaced_failure;  // the failure whose replacement it waited for...
    Time since;                                 // ...and when that wait began
  };
  RecoveryState& recovery_state() { return recovering_; }

  // Lets go of everything, with no help from the other members. Only destruction may follow.
  void close();

 private:
  Agent& agent_;
  Arena& arena_;
  const Members& members_;
  TreeChannels channels_;
  GroupState* state_ = nullptr;
  Attachments attachments_;
  RecoveryState recovering_;
  std::atomic<int> users_{0};  // sequentially consistent, as Health's suspension is
  std::mutex call_mutex_;      // held through a collective call
};

}  // namespace halyard
