#include "launcher/world/tally.h"

namespace halyard::launcher {

// A rank with checkpoints is given no signal until it has saved, but whoever has signalled the launcher may have.
bool Tally::may_yield(Notice notice, const RankFacts& rank) {
  const bool is_in_mid_work = rank.has_open_loop || (rank.keeps_checkpoints && !rank.has_finalized);
  return notice == Notice::kPassedOn || (notice == Notice::kHeard && is_in_mid_work);
}

Shortfall Tally::shortfall_of(const RankFacts& rank, Notice notice) {
  if (notice == Notice::kPassedOn) return Shortfall::kNotice;
  if (rank.is_out_of_job) return Shortfall::kOutOfJob;
  if (rank.status != RankFacts::Status::kZero || rank.has_hidden_failure) return Shortfall::kStatus;
  if (rank.was_cut_short) return Shortfall::kCutShort;
  if (may_yield(notice, rank)) return Shortfall::kNotice;
  if (rank.is_mpi_unfinished) return Shortfall::kMpiUnfinished;
  if (rank.has_open_loop && !rank.has_finalized) return Shortfall::kOpenLoop;
  return rank.ran_alone ? Shortfall::kRanAlone : Shortfall::kNone;
}

// The abort stands for the program's finalize and for its status, and for nothing else. One that calls MPI_Finalize on
// its way out waits there for ranks that have gone, until it is killed.
bool Tally::spoils_abort(const RankFacts& rank, Notice notice) {
  if (!rank.must_finish_after_abort()) return false;
  const bool is_programs_own_status =
      !rank.is_wrapped && (rank.status == RankFacts::Status::kError || rank.is_mpi_unfinished);
  const RankFacts excused{.status = is_programs_own_status ? RankFacts::Status::kZero : rank.status,
                          .has_hidden_failure = rank.has_hidden_failure,
                          .was_cut_short = rank.was_cut_short};
  return shortfall_of(excused, notice) != Shortfall::kNone;
}

void Tally::on_closed(bool is_for_abort_with_0) {
  if (state_ == State::kOpen) state_ = is_for_abort_with_0 ? State::kAbortedWith0 : State::kFailed;
}

Shortfall Tally::on_exit(Rank rank, const RankFacts& facts) {
  const Shortfall shortfall = shortfall_of(facts, notice_);
  has_failure_ |= shortfall != Shortfall::kNone;
  successes_ += shortfall == Shortfall::kNone;
  if (!spoiler_ && spoils_abort(facts, notice_)) spoiler_ = rank;
  return shortfall;
}

bool Tally::are_ranks_done(bool has_processes) const {
  if (state_ == State::kAbortedWith0) return !has_processes && !spoiler_;
  return state_ == State::kOpen && !has_failure_ && successes_ >= ranks_;
}

Tally::Result Tally::result(bool has_processes, Check output, Check inputs) const {
  const bool has_failed = state_ == State::kAbortedWith0 ? spoiler_.has_value() : has_failure_;
  if (has_failed || state_ == State::kFailed) return Result::kRankFailed;
  if (!are_ranks_done(has_processes)) return Result::kPending;
  if (output == Check::kFailed) return Result::kOutputLost;
  if (inputs == Check::kFailed) return Result::kInputChanged;
  return output == Check::kPassed && inputs == Check::kPassed ? Result::kDone : Result::kPending;
}

}  // namespace halyard::launcher
