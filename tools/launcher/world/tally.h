// Says whether this host's ranks of one incarnation have done their work. Every way of ending goes through it, an
// abort with 0 too. It does no I/O and reads no clock. journal/what-counts-as-done.md has the reasons.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/ids.h"

namespace halyard::launcher {

// What is known of a rank: while it runs, and once its processes have gone.
struct RankFacts {
  enum class Status : uint8_t { kZero, kError, kSignal };

  Status status = Status::kZero;    // of the launcher's child
  bool has_hidden_failure = false;  // of a program inside that
  bool was_cut_short = false;       // a process that it had left at work has been killed
  bool is_out_of_job = false;
  bool is_mpi_unfinished = false;
  bool ran_alone = false;  // its wrapper has kept its program from the job
  bool keeps_checkpoints = false;
  bool has_open_loop = false;
  bool has_finalized = false;
  bool has_aborted_with_0 = false;
  bool is_wrapped = false;            // the program that has joined or aborted is not the child
  bool has_outlived_program = false;  // that one has exited with 0

  // After an abort with 0 the other ranks are simply killed. But a script goes on as after any success.
  bool must_finish_after_abort() const { return has_aborted_with_0 || (is_wrapped && has_outlived_program); }
};

// Why a rank's work is not done.
enum class Shortfall : uint8_t {
  kNone,
  kNotice,  // it may have stopped for the signal
  kOutOfJob,
  kStatus,
  kCutShort,
  kMpiUnfinished,
  kOpenLoop,
  kRanAlone,
};

class Tally {
 public:
  // Of the output, or of the inputs. Neither is begun until the ranks are over.
  enum class Check : uint8_t { kPending, kPassed, kFailed };
  enum class Result : uint8_t { kPending, kDone, kRankFailed, kOutputLost, kInputChanged };

  explicit Tally(size_t ranks) : ranks_(ranks) {}

  // The launcher has been told that the machine is to go. So may the ranks have been, as by systemd.
  void on_notice() { notice_ = std::max(notice_, Notice::kHeard); }
  void on_notice_passed_on() { notice_ = Notice::kPassedOn; }
  // Whether a rank that stops now may be doing so for the notice.
  bool may_yield_to_notice(const RankFacts& rank) const { return may_yield(notice_, rank); }
  // `is_for_abort_with_0` if the record has taken some rank's for the ending. Only the first call counts.
  void on_closed(bool is_for_abort_with_0);
  // Returns what it lacks as an ordinary ending.
  Shortfall on_exit(Rank rank, const RankFacts& facts);

  size_t count_successes() const { return successes_; }
  // Whether only the checks remain.
  bool are_ranks_done(bool has_processes) const;
  // The first whose work is not done even if the incarnation has been aborted with 0.
  std::optional<Rank> spoiler() const { return spoiler_; }
  Result result(bool has_processes, Check output, Check inputs) const;

 private:
  enum class Notice : uint8_t { kNone, kHeard, kPassedOn };
  enum class State : uint8_t { kOpen, kFailed, kAbortedWith0 };

  static bool may_yield(Notice notice, const RankFacts& rank);
  static Shortfall shortfall_of(const RankFacts& rank, Notice notice);
  static bool spoils_abort(const RankFacts& rank, Notice notice);

  size_t ranks_;
  Notice notice_ = Notice::kNone;
  State state_ = State::kOpen;
  size_t successes_ = 0;
  bool has_failure_ = false;
  std::optional<Rank> spoiler_;  // it is noted in any state, since the news of an abort may come after its exit
};

}  // namespace halyard::launcher
