// The checkpoint object: it takes snapshots at the steps that the members agree on, and restores them.
#pragma once

#include "checkpoint/files/loop_files.h"
#include "checkpoint/former_inputs.h"
#include "checkpoint/moves.h"
#include "checkpoint/pacer.h"
#include "checkpoint/placement.h"
#include "checkpoint/ranks_files.h"
#include "checkpoint/recut_vote.h"
#include "checkpoint/rehearsal.h"
#include "checkpoint/snapshot_barrier.h"
#include "checkpoint/state/kept_memory.h"
#include "checkpoint/state/level_watch.h"
#include "checkpoint/storage/catch_up.h"
#include "checkpoint/storage/storage.h"
#include "status/step_clock.h"

namespace halyard::checkpoint {

// What the checkpoint objects of one process share, in one incarnation.
struct Registry {
  Identities identities;
  Choices choices;
  FormerInputs former_inputs;
  CatchUps catch_ups;
  Moves moves;
  Placement placement;
  SnapshotBarriers barriers;
};

class Checkpoint {
 public:
  // Returns a text for each different block that this process has in its grids.
  using DescribeBlocks = std::function<std::set<std::string>()>;
  enum class Use : uint8_t { kByHand, kInLoop };

  // It needs no other member.
  Checkpoint(Registry& registry, Group& group, Options options, DescribeBlocks describe_blocks);
  Checkpoint(const Checkpoint&) = delete;

  Group& group() const { return session_.group(); }
  const Options& options() const { return options_; }
  uint64_t stored_object() const { return session_.stored().object; }
  bool is_same_work() const { return session_.stored().is_same_work; }
  bool is_from_earlier_job() const { return is_from_earlier_job_; }
  bool is_from_format_3() const { return is_from_format_3_; }
  // The list to which the program adds memory. Throws once the first restore has fixed the layout.
  KeptMemory& memory_to_add_to();
  void note_change(ByteView range) { memory_.note_change(range); }
  bool is_in_a_function() { return memory_.functions().are_running(); }
  // `check` runs before each snapshot, and throws if the kept memory is not the whole state.
  void add_check(std::function<void(const KeptMemory&)> check) { checks_.push_back(std::move(check)); }
  // The state holds nothing of any grid's blocks, so a job with other blocks may take it.
  void ignore_blocks() { ignores_blocks_ = true; }
  // The latest that a restore has given, or that the program has.
  const std::atomic<uint64_t>& present_step() const { return present_step_; }

  // Returns the step. Only a loop can begin with no checkpoint.
  uint64_t restore(Use use);
  void step(uint64_t step, bool is_due = false);
  void save(uint64_t step);
  void wait();
  halyard_checkpoint_info info();

  // Collective, after a loop's last step. It waits for the latest save, and for every member to have come so far.
  void finish();
  // After an error that ends a loop. Unless every member has just been given it, this breaks the group, so that the
  // others do not wait for this member.
  void abandon();
  // A member has failed, and the process may end at once.
  void interrupt() { files_.interrupt(); }
  // Waits for the save that is under way, since the other members need this one's part in it. Only destruction may
  // follow. Throws, once all is done, if a save has failed and no call has reported that.
  enum class Work : uint8_t { kUnfinished, kDone, kDoneAndDestroyed };
  void close(Work work);

 private:
  class Restore;
  // With kLook nothing is saved: the members meet only so that a rehearsal can read their symmetric memory. kAgain is
  // for a state that was restored from memory, and had not reached its disk.
  enum class Reason : uint8_t { kUsual, kInitialState, kMove, kLook, kAgain };
  // A loop saves its initial state unless a restart would make it again: not if some member has begun another loop
  // before, or will rejoin, with the exceptions of `is_start_made_again`.
  enum class Start : uint8_t { kFromTheTop, kAfterALoop, kBeforeARejoin };
  struct Outcome {
    uint64_t step = 0;
    uint64_t distance = 0;
    uint64_t choice = 0;  // the latest that this process has met
    Reason reason = Reason::kUsual;
    bool is_periodic = false;    // neither the program nor a move has asked for it
    bool follows_cheap = false;  // the one before has skipped the directory
    RanksFiles::Words ranks_files{};
    Storage::Saved saved;
    int flush_error = 0;                         // any member's errno
    std::optional<uint64_t> collective_calls{};  // on the group, since the first call
    bool has_missed_barrier = false;
    bool have_same_siblings = false;
  };

  bool is_open() const { return seat_ && pacer_; }
  bool is_start_made_again() const;
  Start begin(Use use);
  void open(Use use);
  // Runs a call that needs an open object. An error that is this member's alone breaks the group.
  void in_session(FunctionRef<void()> body);
  void make_call(uint64_t step, bool is_step, bool is_due);
  void save_for_move(uint64_t step, uint64_t move);
  Duration copy_state();
  void start_save(uint64_t step, Reason reason, uint64_t move = 0, bool is_periodic = false);
  void complete_save(uint64_t position, uint64_t siblings, bool meets, Event& voted);
  void finish_save();
  void report_failed_save();
  void stop();

  Registry& registry_;
  const Options options_;
  const DescribeBlocks describe_blocks_;
  KeptMemory memory_;
  std::vector<std::function<void(const KeptMemory&)>> checks_;
  Session session_;
  Messenger messenger_{session_, Topic::kSave};
  LevelWatch levels_{session_, memory_};
  LoopFiles files_{session_};
  RecutVote recut_vote_{session_};
  RanksFiles ranks_files_{messenger_};
  halyard_checkpoint_info info_{};

  std::atomic<uint64_t> present_step_ = 0;
  uint64_t calls_ = 0;
  // As of the first of those. Members may rightly make a step's collective call on different sides of its step call.
  uint64_t collective_calls_before_ = 0;
  StepClock step_clock_;
  std::optional<uint64_t> restored_step_;     // until the first step after it
  std::optional<uint64_t> step_in_hand_ = 0;  // the latest saved or restored, unless the steps have gone back since
  std::optional<Error> save_error_;           // every member has it, and reports it at the same call
  std::optional<uint64_t> call_of_report_;    // the latest at which one was reported
  bool is_symmetric_ = false;                 // some member keeps memory that others can write
  bool are_files_shared_ = false;  // one member has closed a declared file, and one removes what others have written
  bool meets_at_point_ = false;    // they were so at the restored save, and no call has come since
  bool is_saving_ = false;         // until the program's thread has seen the outcome
  std::atomic<bool> is_task_saving_ = false;
  bool are_inputs_declared_ = false;  // by some member
  // It is one of many loops, such as shots, which may each be too short to be worth a save. So it makes no snapshot
  // ahead, and does not save early to learn the cost.
  bool may_never_save_ = false;
  bool has_reported_break_ = false;
  bool ignores_blocks_ = false;
  bool is_from_format_3_ = false;     // by its latest restore
  bool is_from_earlier_job_ = false;  // likewise
  bool is_error_of_flush_ = false;    // `save_error_`

  // From the first restore on.
  std::unique_ptr<Storage> storage_;
  std::unique_ptr<CatchUp> catch_up_;
  std::unique_ptr<SnapshotBarrier> barrier_;
  std::unique_ptr<Moves::Seat> seat_;  // until its loop ends
  std::unique_ptr<Pacer> pacer_;
  std::unique_ptr<Rehearsal> rehearsal_;  // null in a real run

  // `task_` loads or saves, and has the three before it to itself meanwhile. It is last, so that it is joined first.
  Storage::Loaded loaded_;
  Outcome outcome_;
  Duration copy_time_{};
  std::unique_ptr<BackgroundTask> task_;
};

}  // namespace halyard::checkpoint
