#include "checkpoint/recovery_loop.h"

#include "base/digest.h"
#include "checkpoint/agreement.h"
#include "checkpoint/thresholds.h"
#include "collective/grace_period.h"
#include "collective/operations.h"
#include "collective/peer_states.h"

namespace halyard::checkpoint {

std::optional<uint64_t> RecoveryLoop::next(int& outcome, Recover recover) {
  if (is_finished_) fail(HALYARD_INVALID_ARGUMENT, "this checkpoint object's loop has ended; create another object");
  const bool was_in_body = std::exchange(is_in_body_, false);
  if (!was_in_body) outcome = HALYARD_OK;  // the program need not have set it
  if (outcome == HALYARD_PEER_FAILED) roll_back_after_late_report();
  // A failure that has not broken the group is that of a rank outside it, and would only be met again.
  const bool is_curable = outcome == HALYARD_PEER_FAILED && checkpoint_.is_interrupted();
  if (outcome != HALYARD_OK && !is_curable) {
    checkpoint_.group().state().note_mismatch();  // or the others would take its finalizing for the end of the work
    checkpoint_.abandon();
    return std::nullopt;
  }

  try {
    if (!was_in_body) {
      late_reports_ = checkpoint_.group().agent().completion().late_reports();
      checkpoint_.begin_loop(finished_loops_like_this(),
                             checkpoint_.group().groups().has_ended_loop(title_in_family()));
    }
    const std::optional<uint64_t> step = advance(was_in_body && outcome == HALYARD_OK, recover);
    is_in_body_ = step.has_value();
    is_finished_ = !is_in_body_;
    if (is_finished_) {
      checkpoint_.group().state().set_finished_loop(identity());
      leave_word_of_ended_loop(checkpoint_.group(), identity());
      ++finished_loops_like_this();
      checkpoint_.group().groups().note_ended_loop(title_in_family());
      checkpoint_.end_loop();
    }
    outcome = HALYARD_OK;
    return step;
  } catch (...) {
    checkpoint_.group().state().note_mismatch();
    checkpoint_.stop();
    throw;
  }
}

std::optional<uint64_t> RecoveryLoop::advance(bool body_ended_well, Recover recover) {
  Group& group = checkpoint_.group();
  if (body_ended_well) {
    has_work_left_ = false;
    has_body_ended_ = true;
    if (completes_without_failure([&] { checkpoint_.finish(), have_all_ended_ = true, barrier(group); }))
      return std::nullopt;
  }
  for (;;) {
    roll_back_after_late_report();
    group.agent().view().check_not_evicted();
    group.groups().check_living_parent(group.state());  // only the program can recover that
    try {
      checkpoint_.prepare_for_recovery();
      if (group.state().fault() && !recover({identity(), has_body_ended_, have_all_ended_})) return std::nullopt;
      if (has_ended_elsewhere()) return std::nullopt;
      return restore();
    } catch (const Error& error) {
      const bool member_finalized = error.status() == HALYARD_MISMATCH && error.verdict().cause == HALYARD_CAUSE_LEFT;
      if (member_finalized && is_work_complete()) return std::nullopt;
      if (error.status() != HALYARD_PEER_FAILED) throw;
    }
  }
}

// A thread is told once of a reply that a failure cost it, even if that is only after the recovery. Its step is lost,
// but the next attempt will not meet that error, unless the program keeps making new threads to be told.
void RecoveryLoop::roll_back_after_late_report() {
  Group& group = checkpoint_.group();
  const uint64_t reports = group.agent().completion().late_reports();
  if (std::exchange(late_reports_, reports) == reports || group.state().fault()) return;
  const size_t failures = group.agent().view().verdicts().size();
  if (++late_rollbacks_ <= kLateRollbacksForEachFailure * (failures + 1)) group.state().request_recovery();
}

// Collective. A failure in a loop's last barrier lets some members through to the next loop, and holds others back.
// Their recovery finds that out, unless the others have called halyard_recover themselves. They then end their loop
// here, while the rest wait for them.
bool RecoveryLoop::has_ended_elsewhere() {
  for (;;) {
    struct {
      Unanimous loop;
      uint64_t ended;
    } words{Unanimous(identity()), have_all_ended_ ? identity() : 0};
    Agreement(checkpoint_.group(), std::nullopt).maximum(words);
    if (words.loop.holds() || words.ended == 0) return false;
    if (has_body_ended_ && words.ended == identity()) return true;
  }
}

// A member that finalizes after finishing this loop has passed its last barrier. One that has not finished it has given
// up. If none has refused, the whole job has left, so this process's predecessor had called halyard_finalize too.
bool RecoveryLoop::is_work_complete() const {
  Group& group = checkpoint_.group();
  if (have_all_ended_) return true;
  return !has_work_left_ && loop_finished_by_refuser(group.agent(), group.state()).value_or(identity()) == identity();
}

std::string RecoveryLoop::title() const { return checkpoint_.options().name + "/" + checkpoint_.options().description; }

uint64_t RecoveryLoop::title_in_family() const {
  const std::string text = title();
  const Group& group = checkpoint_.group();
  return mix(digest(std::as_bytes(std::span(text))), group.groups().numbering_of(group).family);
}

uint64_t& RecoveryLoop::finished_loops_like_this() const { return checkpoint_.group().finished_loops()[title()]; }

uint32_t RecoveryLoop::identity() const {
  const std::string text = title();
  return static_cast<uint32_t>(mix(digest(std::as_bytes(std::span(text))), finished_loops_like_this())) | 1U;
}

uint64_t RecoveryLoop::restore() {
  const std::optional<uint64_t> step = checkpoint_.restore();
  if (!step) checkpoint_.fail_no_checkpoint();
  has_work_left_ = true;
  has_body_ended_ = have_all_ended_ = false;
  return *step;
}

}  // namespace halyard::checkpoint
