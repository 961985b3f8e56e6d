#include "checkpoint/snapshot_barrier.h"

#include "base/mpi_progress.h"
#include "checkpoint/session/thresholds.h"
#include "collective/groups.h"

namespace halyard::checkpoint {

std::optional<Time> SnapshotBarriers::extend_wait(Time began, Duration timeout) {
  const std::lock_guard lock(mutex_);
  std::optional<Time> deadline;
  for (SnapshotBarrier* barrier : all_) deadline = std::max(deadline, barrier->extend_wait(began, timeout));
  return deadline;
}

SnapshotBarrier::SnapshotBarrier(SnapshotBarriers& barriers, Messenger& messenger, uint64_t kind,
                                 std::function<bool()> is_due_next)
    : barriers_(barriers),
      messenger_(messenger),
      kind_(kind),
      is_due_next_(std::move(is_due_next)),
      awaited_(messenger.session().agent(), Gossip::kSnapshotIsAwaited, messenger.session().identity()),
      given_up_(messenger.session().agent(), Gossip::kSnapshotIsNotAwaited, messenger.session().identity()) {
  const std::lock_guard lock(barriers_.mutex_);
  barriers_.misses_.try_emplace(kind_);
  barriers_.all_.insert(this);
}

SnapshotBarrier::~SnapshotBarrier() {
  const std::lock_guard lock(barriers_.mutex_);
  barriers_.all_.erase(this);
}

void SnapshotBarrier::prepare() {
  meeting_ = std::make_unique<Meeting>();
  const std::lock_guard lock(barriers_.mutex_);
  caller_ = std::this_thread::get_id();
  ++number_;
}

SnapshotBarrier::Outcome SnapshotBarrier::meet() {
  uint64_t nothing = 0;
  messenger_.maximum(nothing);
  meeting_->all_came.set();
  meeting_->copied.wait();
  messenger_.maximum(nothing);
  meeting_->all_copied.set();
  meeting_->left.wait();
  messenger_.session().check();
  return meeting_->outcome;
}

void SnapshotBarrier::around(bool may_rest, FunctionRef<void(bool)> copy) {
  std::unique_lock lock(barriers_.mutex_);
  const SnapshotBarriers::Misses misses = barriers_.misses_.at(kind_);
  lock.unlock();
  const Time began = now();
  const bool rests = may_rest && began < misses.rests_until;
  const Duration timeout = messenger_.session().agent().settings().startup_timeout;
  const Duration patience = misses.patience(timeout);

  messenger_.set_urgent(true);
  const std::optional<Error> error = error_of([&] {
    const bool have_all_come = !rests && await(meeting_->all_came, patience);
    copy(have_all_come);
    meeting_->copied.set();
    const bool is_met = have_all_come && await(meeting_->all_copied, patience);
    meeting_->outcome = {!is_met, is_met || rests ? 0 : static_cast<uint64_t>((now() - began).count()),
                         static_cast<uint64_t>(misses.in_a_row), meeting_->has_stood_still || now() - began >= timeout};
  });
  // The other thread is let go only once it can no longer vote for a copy that has failed.
  if (error) capture_error([&] { messenger_.session().fail(*error); });
  messenger_.set_urgent(false);
  meeting_->copied.set();
  meeting_->left.set();
  if (error) throw Error(*error);
}

// A standstill of the job proves that the wait is in vain. A program that polls never shows one, hence the patience.
bool SnapshotBarrier::await(Event& event, Duration patience) {
  Standstill& standstill = messenger_.session().group().groups().standstill();
  const Time began = now();
  const Time deadline = began + patience;
  for (Time next_look = began + kLongSnapshotWait; !event.wait_for(kPromptCheckPeriod);) {
    messenger_.session().check();
    give_mpi_a_turn();
    if (given_up_.number() >= number_) return false;
    if (now() < next_look) continue;
    next_look = now() + kLongSnapshotWait;
    awaited_.raise_to(number_);
    if (standstill.includes(Standstill::Wait::kInCreation, began, deadline) || now() >= deadline) {
      meeting_->has_stood_still = now() < deadline;
      given_up_.raise_to(number_);
      return false;
    }
  }
  return true;
}

void SnapshotBarrier::await_alone(Event& all_came) {
  Session& session = messenger_.session();
  const Time began = now();
  const Time deadline = began + session.agent().settings().startup_timeout;
  while (!has_waited_in_vain_ && !all_came.wait_for(kPromptCheckPeriod)) {
    session.check();
    give_mpi_a_turn();
    if (now() < began + kLongSnapshotWait) continue;
    has_waited_in_vain_ = now() >= deadline || session.group().groups().standstill().includes(
                                                   Standstill::Wait::kInCreation, began, deadline);
  }
}

void SnapshotBarrier::learn(const Outcome& outcome) {
  const std::lock_guard lock(barriers_.mutex_);
  SnapshotBarriers::Misses& misses = barriers_.misses_.at(kind_);
  if (!outcome.is_missed) misses = {};
  if (outcome.wasted != 0 && ++misses.in_a_row > 1)
    misses.rests_until = now() + kRestAfterMissedBarrier * Duration(outcome.wasted);
}

// A short wait is first made a long one, in which a peer that is only slow may come.
std::optional<Time> SnapshotBarrier::extend_wait(Time began, Duration timeout) {
  const uint64_t next = number_ + 1;
  if (caller_ != std::this_thread::get_id() || let_go_ == next) return std::nullopt;
  if (awaited_.number() < next) {
    if (!is_due_next_() || std::exchange(listened_for_, next) == next) return std::nullopt;
    return now() + kTimeToHearOfSnapshot;
  }
  if (const Time end = began + barriers_.misses_.at(kind_).patience(thresholds::kLongWait); now() < end) return end;
  given_up_.raise_to(let_go_ = next);
  return now() + std::max(timeout, kTimeToHearOfSnapshot);
}

}  // namespace halyard::checkpoint
