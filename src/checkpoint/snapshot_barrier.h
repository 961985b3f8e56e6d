// Keeps peers' writes on their own side of a snapshot, where they can write to the kept memory.
//
// The invariant: no member copies its state until all have come to that save, and none goes on until all have copied.
// So a write that was complete before its sender's call is in the snapshot, and one that was issued after it is not.
//
// A program may wait, before the call, for what another member does only after it. No barrier can be made there. So the
// messages go by the save's own thread, and a caller that waits in vain goes on. The barrier has then been *missed*.
#pragma once

#include <map>
#include <set>

#include "checkpoint/session/session.h"
#include "collective/gossip.h"

namespace halyard::checkpoint {

class SnapshotBarrier;

// All of a process's barriers.
class SnapshotBarriers {
 public:
  // For a wait of the program's that has timed out. Members that are held at a barrier may be what it waited for. If so
  // it returns a later deadline, and in the end lets them go.
  std::optional<Time> extend_wait(Time began, Duration timeout);

 private:
  friend class SnapshotBarrier;

  // Of objects with the same members and memory, which the program presumably uses alike.
  struct Misses {
    int in_a_row = 0;
    Time rests_until{};

    // Patience doubles with each miss, so that members which are only far apart do save in the end.
    Duration patience(Duration at_first) const { return at_first * (1 << std::min(in_a_row, 10)); }
  };

  std::mutex mutex_;
  std::set<SnapshotBarrier*> all_;
  std::map<uint64_t, Misses> misses_;
};

class SnapshotBarrier {
 public:
  // A member's account of one barrier. Members merge these by taking the maximum of each word.
  struct Outcome {
    uint64_t is_missed = 0;
    uint64_t wasted = 0;          // in nanoseconds
    uint64_t earlier_misses = 0;  // in a row
    uint64_t is_hopeless = 0;     // the job stood still, or no member can be merely so slow
  };

  // `is_due_next` says whether the object's next call is known to save.
  SnapshotBarrier(SnapshotBarriers& barriers, Messenger& messenger, uint64_t kind, std::function<bool()> is_due_next);
  SnapshotBarrier(const SnapshotBarrier&) = delete;
  ~SnapshotBarrier();

  // For each barrier: `prepare`, and then `meet` on the messenger's thread, beside `around` on the program's.
  void prepare();
  Outcome meet();
  // `copy` is told whether all have come. With `may_rest`, a barrier that keeps being missed is not always tried.
  void around(bool may_rest, FunctionRef<void(bool have_all_come)> copy);
  // For a member that must not go on before `all_came`, though the others make no barrier. Once it has waited in vain,
  // it waits no more.
  void await_alone(Event& all_came);
  // After `around`: whether this member saw all come and copy.
  bool has_met() const { return meeting_->outcome.is_missed == 0; }
  // Takes the merged outcome.
  void learn(const Outcome& outcome);

 private:
  friend class SnapshotBarriers;

  struct Meeting {
    Event all_came;
    Event copied;
    Event all_copied;
    Event left;
    bool has_stood_still = false;
    Outcome outcome{.is_missed = 1};
  };

  bool await(Event& event, Duration patience);
  std::optional<Time> extend_wait(Time began, Duration timeout);

  SnapshotBarriers& barriers_;
  Messenger& messenger_;
  const uint64_t kind_;
  const std::function<bool()> is_due_next_;
  const GossipTopic awaited_;   // the latest barrier at which some member has waited for long
  const GossipTopic given_up_;  // the latest that some member has given up
  std::unique_ptr<Meeting> meeting_;
  // The mutex of `barriers_` guards changes to the rest.
  std::thread::id caller_ = std::this_thread::get_id();
  uint64_t number_ = 0;  // of the latest barrier
  uint64_t listened_for_ = 0;
  uint64_t let_go_ = 0;
  bool has_waited_in_vain_ = false;
};

}  // namespace halyard::checkpoint
