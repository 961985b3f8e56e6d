// A checkpoint object's consent to a move.
//
// The invariant: a launcher stops ranks by its own choice only when every checkpoint object of each of them has
// confirmed that it can be restored without all the leavers together, and without the members that have failed. An
// object knows where its shards lie, so it needs no other member to say so. A thread of the process answers for all its
// objects, since the program may never again make a call on some of them.
#pragma once

#include "checkpoint/hand_over.h"

namespace halyard::checkpoint {

class ConsentReporter;

// If this process is out of the job or must leave, returns only when all its objects have left their shards.
void hand_over_if_going();

// Any thread may call it.
class MoveConsent {
 public:
  // What a restore has found.
  struct Start {
    std::shared_ptr<const Session> session;
    Redundancy redundancy;
    std::shared_ptr<const ShardMap> usual;  // for the saves that are not a drain's
    GenerationId restored = kNoGeneration;
    bool has_shared_directory = false;        // among the members, which proves nothing if they are on one machine
    bool has_local_directory = false;         // one that they do not share
    std::function<bool()> is_seen_elsewhere;  // asks whether other machines share it, and may take seconds
    bool is_in_directory = false;             // the restored checkpoint is
    bool is_stepped = false;                  // the group has called halyard_checkpoint_step on this object
    bool is_in_loop = false;                  // so it is likely to, very soon
  };
  enum class Phase { kStepping, kSavingForMove, kStandingStill, kStopped };

  MoveConsent(const Group& group, const Options& options) : hand_over_(group, options) {}
  MoveConsent(const MoveConsent&) = delete;
  ~MoveConsent();

  // From then on the launcher waits for this process's answers.
  void enrol(Bootstrap& bootstrap);
  void on_restored(Start start);
  void on_step() { steps_.store(steps_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed); }
  void on_save_began(GenerationId id, std::shared_ptr<const ShardMap> shard_map);
  void on_saved(GenerationId id, bool is_in_directory);
  void set_phase(Phase phase);
  // A group that stands still hears from every member in each poll. If one is overdue, a member may have failed.
  void expect_poll_by(Time time);

  // Also notes whether steps are being made, so it is called regularly. Returns nothing while it is finding out.
  std::optional<MoveAnswer> answer(const MoveQuestion& question);
  bool is_stopped() const;
  HandOver& hand_over() { return hand_over_; }

 private:
  // Where the shards of one checkpoint lie, and in which processes.
  struct Spread {
    GenerationId id;
    std::shared_ptr<const ShardMap> shard_map;
    std::shared_ptr<const Session> session;
  };

  void note_steps();
  std::optional<MoveSafety> judge(const MoveQuestion& question, bool can_save);
  void find_out_if_shared();
  bool is_restorable_without(const std::vector<bool>& leaving) const;

  HandOver hand_over_;
  std::shared_ptr<ConsentReporter> reporter_;
  std::atomic<uint64_t> steps_{0};  // orders nothing

  mutable std::mutex mutex_;  // guards the rest
  Start start_;
  Phase phase_ = Phase::kStepping;
  std::optional<Spread> saved_;   // empty in a replacement, until the restored checkpoint has been saved again
  std::optional<Spread> saving_;  // another member may know already that it has been saved
  bool write_failed_ = false;
  uint64_t steps_seen_ = 0;
  Time stepped_at_{};
  Duration longest_step_{};
  Time poll_due_ = kNever;
  std::optional<bool> is_shared_;  // with other machines than the leavers'
  Time shared_checked_at_ = kNever;
  bool is_checking_ = false;
  std::jthread checker_;  // last, so that it is joined first
};

}  // namespace halyard::checkpoint
