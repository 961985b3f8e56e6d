// The checkpoint object: it takes snapshots at the steps that the members agree on, and restores them.
#pragma once

#include <set>
#include <vector>

#include "checkpoint/drain.h"
#include "checkpoint/name_claim.h"
#include "checkpoint/poll_deadline.h"
#include "checkpoint/replay_check.h"
#include "checkpoint/restore.h"
#include "checkpoint/save.h"
#include "checkpoint/snapshot_barrier.h"

namespace halyard::checkpoint {

class Checkpoint {
 public:
  // Returns a text for each different block that this process has in its grids.
  using DescribeBlocks = std::function<std::set<std::string>()>;

  // It needs no other member. `has_caught_up` is as in Groups.
  Checkpoint(Group& group, Options options, DescribeBlocks describe_blocks, bool has_caught_up);
  Checkpoint(const Checkpoint&) = delete;
  ~Checkpoint();

  // Waits for the save and the poll that are under way, since the other members need this one's part in them. After
  // that the object only keeps its checkpoint, to hand over if this process is evicted.
  void close();
  // After `close`. Throws if the save that it waited for has failed by this member's own error, or a write has, and no
  // call has reported that.
  void report_last_save();
  bool may_hand_over() const {
    return !store_.directory && store_.stable && group_.agent().bootstrap().replaces_ranks();
  }

  Group& group() const { return group_; }
  const Options& options() const { return store_.options; }
  // The list to which the program adds memory. Throws once the first restore has fixed the layout.
  KeptMemory& memory_to_add_to();
  void add_pointer(std::string_view name, const void* pointer, size_t bytes);
  void set_shape(std::string_view shape) { store_.twins.set_shape(digest(std::as_bytes(std::span(shape)))); }
  void note_added() const { store_.twins.note_memory(store_.memory); }
  // `check` runs before each snapshot, and throws if the kept memory is not the whole state.
  void add_check(std::function<void(const KeptMemory&)> check) { checks_.push_back(std::move(check)); }
  // `observer` runs at each `step`, before any snapshot, with the steps made since the latest restore.
  using StepObserver = std::function<void(uint64_t step, uint64_t steps_since_restore)>;
  void add_step_observer(StepObserver observer) { step_observers_.push_back(std::move(observer)); }
  // As in halyard_checkpoint_on_restore.
  void set_restore_observer(void (*observer)()) { restore_observer_ = observer; }
  // As in halyard_checkpoint_on_start.
  void set_start_observer(void (*observer)()) { start_observer_ = observer; }

  // The next restore copies the memory as it stands. A later one that finds that nothing has been saved goes back to
  // it. The arguments are as in Store.
  void begin_loop(uint64_t earlier_loops, bool repeats_a_title);
  // Returns the step, or nothing if the memory has not been restored.
  std::optional<uint64_t> restore();
  // Reports why it has not.
  [[noreturn]] void fail_no_checkpoint() const;
  void step(uint64_t step);
  void save(uint64_t step);
  void wait();

  // Collective. Waits for the latest save, and throws if the members have made different numbers of steps.
  void finish();
  // Reads what failed members had sent, which a recovery discards.
  void prepare_for_recovery();
  // Ends the saving, until the next restore.
  void stop();
  // As `stop`, when every member has finished the loop.
  void end_loop();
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
  void open_directory();
  void end_session();
  void await_interrupted_writes();
  void await_last_steps();
  bool apply(halyard_origin origin);
  void apply_initial_state(bool is_as_initial);
  bool binding_keeps_levels() const;

  bool count_step();
  void begin_watched_step(uint64_t step, bool is_first);
  void end_watched_step();
  void check_replay();
  void start_deadline();
  void require_no_member_ahead();
  void start_poll(uint64_t step);
  std::optional<Poll::Words> finish_poll();
  void take_snapshot(uint64_t step, const std::vector<bool>& leaving = {});
  void start_save(Generation generation, const std::vector<bool>& leaving);
  void start_to_save_again(const std::vector<bool>& leaving);
  void finish_save();
  int hosts_that_job_survives();
  void move(uint64_t step, Drain::Action action);
  void save_for_move(FunctionRef<void()> start);
  // Throws if a write has failed, and no call has reported one since the latest restore. A program that has gone on
  // after such an error has chosen to do without the directory.
  void report_first_disk_error();
  void report_disk_error(DiskError error);
  void report(Milestone milestone, uint64_t step);

  const NameClaim name_claim_;
  const DescribeBlocks describe_blocks_;
  Group& group_;
  Context& context_;
  Store store_;
  Schedule schedule_;
  uint64_t recovery_round_;  // the group's round of recovery at the latest restore
  std::vector<std::function<void(const KeptMemory&)>> checks_;
  std::vector<StepObserver> step_observers_;
  void (*restore_observer_)() = nullptr;
  void (*start_observer_)() = nullptr;
  ReplayCheck replay_;
  GenerationId watched_after_ = kNoGeneration;  // the checkpoint from whose state the watched step began
  std::optional<InitialState> initial_;
  bool is_initial_due_ = false;
  bool pointers_have_overlapped_ = false;  // at the beginning or at a save, so the program means them to
  bool has_begun_ = false;
  bool is_closed_ = false;
  halyard_checkpoint_info info_{};

  std::shared_ptr<Session> session_;
  bool is_open_ = false;        // the session's restore has succeeded, and the saving has not been ended
  uint64_t latest_step_ = 0;    // that was saved or restored
  bool is_at_latest_ = false;   // no step has begun since then; a later one may have the same number
  bool has_gone_back_ = false;  // the steps' numbers have, since then
  GenerationId latest_generation_ = kNoGeneration;  // whose save was begun
  std::optional<uint64_t> present_step_;            // the last that the program has begun since the restore
  std::optional<uint64_t> restored_step_;           // that the latest restore gave
  std::optional<uint64_t> progress_at_restore_;     // at the first member, until the launchers know of more
  Duration snapshot_time_{};
  DiskError disk_error_;           // the latest that this member knows of
  DiskError reported_disk_error_;  // the same at every member
  std::optional<uint64_t> steps_at_report_;
  std::optional<uint64_t> step_at_shortage_;  // the latest that had been saved when this member last ran out of memory
  std::optional<Error> lasting_error_;        // for the next restore to report
  std::optional<Error> last_save_error_;

  Redundancy redundancy_;  // as wanted, with the room that the latest restore found
  std::shared_ptr<const ShardMap> usual_shard_map_;
  std::optional<std::pair<uint64_t, int>> hosts_survived_;  // after so many changes to the job
  MoveConsent consent_;
  Drain drain_;
  std::unique_ptr<Poll> poll_;
  // For the next poll, and for the latest. No member waits for the latter until all are known to have passed that poll.
  std::unique_ptr<PollDeadline> deadline_;
  std::unique_ptr<PollDeadline> earlier_deadline_;
  bool is_odd_poll_ = false;
  bool is_symmetric_ = false;  // as in Restored
  SnapshotBarrier snapshot_barrier_;
  std::unique_ptr<Save> save_;
  std::vector<std::unique_ptr<Save>> interrupted_saves_;  // whose threads may still be writing a file
  std::unique_ptr<BackgroundTask> note_writer_;
};

}  // namespace halyard::checkpoint
