// Keeps this host's account of a job of tasks: on its disk, in its output and event log, and for `halyard top`.
#pragma once

#include "inspect/task_board.h"
#include "launcher/host/host.h"
#include "launcher/record/report.h"
#include "launcher/store/task_ledger.h"

namespace halyard::launcher {

// With no estimate of the time left.
inspect::TaskProgress count_tasks(const Record& record);

class TaskLedger {
 public:
  // Throws if --checkpoint-dir records the tasks of another command.
  TaskLedger(const Host& host, const std::vector<std::string>& command);

  // For each version that this launcher sees, once it is a member. It passes them on to the store.
  void follow(const Record& record);
  // After each pass of the loop.
  void update(const Record& record);
  // Of a task that the record has just shown to be done, before `update`.
  void note_inputs(store::TaskInputNote note) {
    if (ledger_ && !note.inputs.by_path.empty()) ledger_->note_inputs(std::move(note));
  }
  // For HostReport.
  record::DoneTasks done_earlier(const Record& record) const;
  record::Redos own_redo(const Record& record) const;
  bool doubts_ledger() const { return ledger_ && ledger_->has_doubts(); }
  // Only the user knows whether this job was to start afresh, or to go on from what this host's disk has.
  bool has_other_start(const Record& record) const;
  std::optional<record::LedgerReport> ledger_report() const;
  // Throws once it is known that this host's disk is another command's.
  void settle_doubts(const Record& record, bool is_newcomer);
  bool is_writing() const {
    return ledger_ && (ledger_->is_writing() || !unannounced_.empty() || told_store_ != followed_);
  }

 private:
  // A task that has begun, and not ended.
  struct Known {
    Time began{};
    bool is_timed = false;  // it began while this launcher watched
    Incarnation incarnation = 0;
    bool has_rank_0_here = false;
  };

  void refuse_step_of_done_task() const;
  void note_unchecked_inputs(const Record& record);
  void follow_endings(const Record& record);
  void follow_task(const Record& record, record::WorldId id, const record::World& world);
  void follow_start(const Record& record);
  void follow_members(const Record& record);
  void follow_drains(const Record& record);
  void tell_store(const Record& record);
  bool may_write() const;
  void announce_done();
  inspect::TaskProgress progress(const Record& record) const;
  void post(const Record& record);
  inspect::TaskBoard& board() { return *reinterpret_cast<inspect::TaskBoard*>(board_.data()); }

  record::TaskSet synced() const;

  const Host& host_;
  record::TaskSet redone_;  // by this job's option
  uint64_t began_ = 0;      // as in the record
  record::Redos redos_;     // as in the latest record
  std::optional<store::TaskLedger> ledger_;
  Fd board_file_ = make_memory_file(inspect::TaskBoard::kFileName, sizeof(inspect::TaskBoard));
  Mapping board_{board_file_, Mapping::Access::kReadWrite};
  Timer ledger_check_{host_.loop};

  record::Version followed_ = 0;
  record::Version told_store_ = 0;  // the last version waits for the ledger, so that no files are left
  bool speaks_ = false;             // for the whole pool, as the member with the lowest index
  bool is_leaving_ = false;
  bool has_noted_inputs_ = false;
  bool has_drain_ = false;                     // of any host
  std::optional<record::TaskSet> to_hand_on_;  // as in LedgerReport
  uint32_t blames_ = 0;
  std::map<record::WorldId, Known> known_;
  record::TaskSet failed_;
  std::vector<record::WorldId> unannounced_;  // done, but perhaps not yet on the disk
  Duration time_taken_{};                     // by the timed tasks that are done
  uint32_t timed_ = 0;
  Time next_post_{};
  Time next_write_{};
  Time next_line_{};
  std::array<uint32_t, 3> counts_said_{};
};

}  // namespace halyard::launcher
