// The checkpoint object: it takes snapshots at the steps that the members agree on, and restores them.
#pragma once

#include <list>

#include "checkpoint/drain.h"
#include "checkpoint/name_claim.h"
#include "checkpoint/restore.h"
#include "checkpoint/save.h"

namespace halyard::checkpoint {

class Checkpoint {
 public:
  // It needs no other member.
  Checkpoint(Group& group, Options options);
  Checkpoint(const Checkpoint&) = delete;
  // Waits for the save and the poll that are under way, since the other members need this one's part in them.
  ~Checkpoint();

  Group& group() const { return group_; }
  const Options& options() const { return store_.options; }
  // The list to which the program adds memory. Throws once the first restore has fixed the layout.
  KeptMemory& memory_to_add_to();
  // `check` runs before each snapshot, and throws if the kept memory is not the whole state.
  void add_check(std::function<void(const KeptMemory&)> check) { checks_.push_back(std::move(check)); }
  // `observer` runs at each `step`, before any snapshot, with the steps made since the latest restore.
  using StepObserver = std::function<void(uint64_t step, uint64_t steps_since_restore)>;
  void add_step_observer(StepObserver observer) { step_observers_.push_back(std::move(observer)); }

  // Copies the memory as it stands. From then on, a restore that finds that nothing has been saved goes back to it.
  // `earlier_loops` is as in Store.
  void begin_loop(uint64_t earlier_loops);
  // Returns the step, or nothing if the memory has not been restored.
  std::optional<uint64_t> restore();
  void step(uint64_t step);
  void save(uint64_t step);
  void wait();

  // Collective. Waits for the latest save, and throws if the members have made different numbers of steps.
  void finish();
  // Ends the saving, until the next restore.
  void stop();
  // As `stop`, after the program's own error. Unless every member has just been given that error, it breaks the group,
  // so that the others do not wait for this member.
  void abandon();
  // Whether the group has broken since the latest restore.
  bool is_interrupted() const { return !session_ || session_->is_broken(); }

  halyard_checkpoint_info info();

 private:
  struct Poll {
    struct Words {
      Timings timings;
      Unanimous position;
      uint64_t is_saving;
      uint64_t wants_to_move;
      DiskError disk_error;
    };

    Poll(std::shared_ptr<Session> session, const Words& mine);

    Words words;
    const Time began = now();
    Duration took{};
    BackgroundTask task;
  };

  // Runs a call that needs an open session. An error that is this member's alone breaks the group.
  void in_session(FunctionRef<void()> body);
  void end_session();
  void await_last_steps();
  bool apply(halyard_origin origin);

  void start_poll(uint64_t step);
  std::optional<Poll::Words> finish_poll();
  void take_snapshot(uint64_t step, std::vector<bool> leaving = {});
  void start_save(Generation generation, std::vector<bool> leaving);
  void finish_save();
  void move(uint64_t step, Drain::Action action);
  void report_disk_error(DiskError error);
  void report(Milestone milestone, uint64_t step);
  void set_checkpointing(bool is_checkpointing);

  const NameClaim name_claim_;
  Group& group_;
  Context& context_;
  Store store_;
  Schedule schedule_;
  uint64_t recovery_round_;  // the group's round of recovery at the latest restore
  std::vector<std::function<void(const KeptMemory&)>> checks_;
  std::vector<StepObserver> step_observers_;
  std::optional<InitialState> initial_;
  bool has_begun_ = false;
  bool is_checkpointing_ = false;  // as the launcher has been told
  halyard_checkpoint_info info_{};

  std::shared_ptr<Session> session_;
  bool is_open_ = false;                   // the session's restore has succeeded, and the saving has not been ended
  bool is_moving_ = false;                 // the next failure is a drain
  uint64_t latest_step_ = 0;               // that was saved or restored
  std::optional<uint64_t> present_step_;   // the last that the program has begun since the restore
  std::optional<uint64_t> restored_step_;  // that the latest restore gave
  Duration snapshot_time_{};
  DiskError disk_error_;           // the latest that this member knows of
  DiskError reported_disk_error_;  // the same at every member
  std::optional<uint64_t> steps_at_report_;

  Drain drain_;
  std::unique_ptr<Poll> poll_;
  std::unique_ptr<Save> save_;
  std::list<std::unique_ptr<Save>> interrupted_saves_;  // whose threads may still be writing a file
};

}  // namespace halyard::checkpoint
