#include "agent/waiter.h"

#include <sched.h>

#include "agent/thresholds.h"
#include "base/mpi_progress.h"
#include "memory/counter_backoff.h"
#include "memory/words.h"

namespace halyard {
namespace {

// What a thread's recent waits predict about its next.
struct SpinState {
  Time left_at;    // when its last wait ended
  Duration cycle;  // from the end of one wait to the end of the next, smoothed
  bool core_is_shared;
  unsigned failed_tests;
  // A wait that times out leaves these to the next, so that a loop of short timeouts behaves as one long wait.
  Time sleep_at = kNever;
  Duration waited{};
};
[[gnu::tls_model("initial-exec")]] thread_local SpinState spin_state;

void yield_core(Time before) {
  sched_yield();
  spin_state.core_is_shared = now() - before > thresholds::kSharedCoreYield;
}

}  // namespace

// One wait that was not satisfied at once. It spins until `yield_at_`, yields until `sleep_at_`, and then sleeps.
class Waiter::Wait {
 public:
  Wait(Waiter& waiter, const WakeCondition& wake_on, FunctionRef<bool()> done, AbortCheck abort_check,
       WaitRecorder& wait_recorder, uint64_t generation, std::optional<Meanwhile> meanwhile)
      : waiter_(waiter),
        wake_on_(wake_on),
        done_(done),
        abort_check_(abort_check),
        wait_recorder_(wait_recorder),
        meanwhile_(meanwhile),
        generation_(generation) {}
  Wait(const Wait&) = delete;
  ~Wait() {
    const Duration cycle = std::min<Duration>(last_clock_ - spin_state.left_at, 8 * thresholds::kSlowCycle);
    spin_state.cycle = (7 * spin_state.cycle + cycle) / 8;
    spin_state.left_at = last_clock_;
    waiter_.counters_.waits.add();
    waiter_.counters_.waited_ns.add(std::max<Duration>(last_clock_ - began_ - worked_, 0s).count());
  }

  // A leader restarts the hand-off delay when it leaves. So it must have looked for events, or a loop of waits that
  // local peers end during a yield would keep everything out.
  bool run(Time deadline) {
    const bool satisfied = wait_until(deadline);
    if (leading() && !looked_) poll_as_leader(now(), true);
    return satisfied;
  }

 private:
  bool wait_until(Time deadline) {
    plan();
    for (bool has_worked = false;; last_clock_ = now()) {
      wait_recorder_.tick(last_clock_);
      check_for_failure();  // before a poll, which can take long on an overloaded core
      if (!leading() && should_lead()) leader_.emplace(waiter_.loop_);
      // A sleep looks for events itself, but a wait that is at its deadline will not sleep.
      const bool busy = leading() && poll(has_worked || last_clock_ < sleep_at_ || last_clock_ >= deadline);
      if (over()) return true;
      if (last_clock_ >= deadline) {
        spin_state.sleep_at = sleep_at_;
        spin_state.waited = waited();
        wait_recorder_.note_unsatisfied();
        return false;
      }
      has_worked = work_meanwhile();
      if (has_worked || (busy && last_clock_ < sleep_at_)) continue;
      if (last_clock_ < yield_at_) {
        if (!leading() && spin()) return true;
      } else if (last_clock_ < sleep_at_) {
        yield();
      } else if (sleep(deadline)) {
        return true;
      }
    }
  }

  // A thread whose waits are far apart sleeps at once: a wake-up is then a small part of its cycle, and the kernel's
  // network code needs the core. Under a CPU quota a yield frees nothing, so a thread goes from spinning to sleeping.
  void plan() {
    const bool frames = waiter_.frames_are_flowing(began_);
    const bool frequent = frames ? spin_state.cycle < thresholds::kSlowCycle : follows_closely();
    if (frequent && !spin_state.core_is_shared)
      yield_at_ += frames && !waiter_.rationed_ ? thresholds::kSpinForFrames : thresholds::kSpin;
    sleep_at_ = frequent && !waiter_.rationed_ ? began_ + thresholds::kStayAwake : yield_at_;
    sleep_at_ = std::min(sleep_at_, std::exchange(spin_state.sleep_at, kNever));
    // The peers that this thread has just woken are often queued on its own core, and one yield to them can save a
    // sleep. It becomes the leader first, or the hand-off delay could run out during the yield.
    if (frames && !frequent) {
      leader_.emplace(waiter_.loop_);
      sched_yield();
    }
  }

  // That is not waiting, or a host that is ahead would seem to have less to do than one that finds its strips there.
  bool work_meanwhile() {
    const std::optional<Duration> took = meanwhile_ ? (*meanwhile_)() : std::nullopt;
    worked_ += took.value_or(0s);
    return took.has_value();
  }

  bool should_lead() const {
    if (wake_on_.is_stored_directly && last_clock_ < std::min(yield_at_, began_ + thresholds::kSpin)) return false;
    return wake_on_.kind == WakeCondition::Kind::kAgent || waiter_.frames_are_flowing(last_clock_);
  }
  bool leading() const { return leader_ && *leader_; }
  bool follows_closely() const { return began_ - spin_state.left_at < thresholds::kLongAbsence; }
  Duration waited() const { return last_clock_ - began_ + (follows_closely() ? earlier_ : 0s); }

  // A poll that sends something has usually answered a get, an atomic or a quiet. The peer's next request tends to
  // follow one round trip later, so the thread stays awake for that long, however long it has waited.
  bool poll(bool look) {
    looked_ |= look;
    const auto answers = [&] { return waiter_.counters_.fragments_sent.get() + waiter_.counters_.acks.get(); };
    const uint64_t earlier = answers();
    if (!poll_as_leader(last_clock_, look)) return false;
    if (answers() != earlier && !waiter_.rationed_) sleep_at_ = std::max(sleep_at_, now() + thresholds::kSpinForFrames);
    return true;
  }

  // On an overloaded core, waiting for other threads to take their turns can delay an answer by a quarter of a second.
  // So can one yield to the detector, which gets the lock first in any case.
  bool poll_as_leader(Time present, bool look) {
    const auto has_news = [this] { return FairLock::Priority::exists() || waiter_.view_.generation() != generation_; };
    return leader_->poll(present, look, has_news);
  }

  void check_for_failure() {
    if (const uint64_t generation = waiter_.view_.generation(); std::exchange(generation_, generation) == generation)
      return;
    try {
      abort_check_();
    } catch (const Error&) {
      const FairLock::Priority priority;
      leader_.reset();  // this needs the lock
      throw;
    }
  }

  bool over() {
    check_for_failure();
    if (done_()) return true;
    if (wake_on_.kind == WakeCondition::Kind::kWord && !leading()) back_off();
    return false;
  }

  void back_off() {
    if (!backoff_.rose_to(peek_word(wake_on_.condition.word, wake_on_.condition.type))) return;
    const Time present = now();
    for (const Time end = present + backoff_.pause(present); now() < end;) relax();
  }

  bool spin() {
    for (int look = 0; look < thresholds::kLooksBetweenClocks; ++look) {
      relax();
      if (over()) return true;
    }
    return false;
  }

  void yield() {
    yield_core(last_clock_);
    // On a shared core, yielding beats sleeping only while a look costs no system call.
    if (spin_state.core_is_shared && leading() && ++shared_yields_ >= thresholds::kMostSharedYields) sleep_at_ = began_;
  }

  bool sleep(Time deadline) {
    WaitQueue::Entry entry(waiter_.wait_queue_, wake_on_,
                           leading() ? WaitQueue::SleepState::kPolling : WaitQueue::SleepState::kOnFutex);
    if (over()) return true;  // WaitQueue requires this second look
    waiter_.counters_.sleeps.add();
    if (!leading() && waiter_.frames_are_flowing(last_clock_)) waiter_.loop_.on_follower();
    wait_recorder_.show();
    if (const std::optional<Duration> limit = entry.sleep_limit(waited()))
      deadline = std::min(deadline, now() + *limit);
    // The launchers close an incarnation some time after a loss, and that wakes nobody.
    const bool may_be_closed = generation_ != 0 && waiter_.view_.has_lost([](Rank) { return true; });
    if (may_be_closed) deadline = std::min(deadline, now() + thresholds::kLookForClosing);
    const bool serves_mpi = !may_be_closed && may_call_mpi();  // which may abort once a rank is lost
    if (serves_mpi) deadline = std::min(deadline, now() + kMpiProgressPeriod);
    looked_ |= leading();
    leading() ? leader_->sleep(deadline) : entry.sleep_on_futex(deadline);
    if (may_be_closed) look_for_closing();
    if (serves_mpi && waited() >= kMpiProgressPeriod && waiter_.view_.generation() == generation_) give_mpi_a_turn();
    return false;
  }

  // The ranks of a closed incarnation are leaving, and the news that this wait's peer has left may find no way here.
  void look_for_closing() {
    generation_ = UINT64_MAX;
    if (!waiter_.launch_.is_closed()) return;
    found_closed_at_ = std::min(found_closed_at_, now());
    if (now() - found_closed_at_ >= thresholds::kWaitAfterClosing) waiter_.end_all_calls_();
  }

  Waiter& waiter_;
  const WakeCondition& wake_on_;
  FunctionRef<bool()> done_;
  AbortCheck abort_check_;
  WaitRecorder& wait_recorder_;
  std::optional<Meanwhile> meanwhile_;
  uint64_t generation_;  // of the membership view, when `abort_check_` last ran
  CounterBackoff backoff_{wake_on_.condition};
  Time began_ = now();
  Time last_clock_ = began_;
  Time yield_at_ = began_;
  Time sleep_at_ = began_;
  Time found_closed_at_ = kNever;
  Duration worked_{};  // in `meanwhile_`
  int shared_yields_ = 0;
  bool looked_ = false;                                      // for events, as the leader
  Duration earlier_ = std::exchange(spin_state.waited, {});  // spent in the waits that timed out just before
  std::optional<Loop::Leader> leader_;
};

bool Waiter::wait(const WakeCondition& wake_on, FunctionRef<bool()> done, AbortCheck abort_check,
                  WaitRecorder& wait_recorder, Time deadline, std::optional<Meanwhile> meanwhile) {
  send_batches();
  const uint64_t generation = view_.generation();
  if (generation != 0) abort_check();
  const bool satisfied =
      done() || Wait(*this, wake_on, done, abort_check, wait_recorder, generation, meanwhile).run(deadline);
  if (satisfied) confirm_membership(abort_check);
  return satisfied;
}

bool Waiter::poll_network(Time now) {
  if (!frames_are_flowing(now)) return false;
  Loop::Leader leader(loop_);
  return leader && leader.poll(now);
}

void Waiter::between_tests(WaitRecorder& wait_recorder) {
  const Time present = now();
  wait_recorder.tick(present);
  if (poll_network(present)) return;
  if (spin_state.core_is_shared || ++spin_state.failed_tests % thresholds::kTestsBetweenYields == 0)
    yield_core(present);
}

bool Waiter::frames_are_flowing(Time now) const { return now - network_.last_traffic() < thresholds::kTrafficMemory; }

}  // namespace halyard
