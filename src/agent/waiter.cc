#include "agent/waiter.h"

#include <sched.h>

#include "memory/approach.h"
#include "memory/words.h"

namespace halyard {
namespace {

constexpr Duration kTrafficMemory = 50ms;
constexpr int kLooksBetweenClocks = 32;
constexpr Duration kSpin = 4us;
constexpr Duration kSpinForFrames = 30us;  // covers a round trip through the kernel
constexpr Duration kStayAwake = 2ms;
constexpr Duration kSharedCore = 4us;  // a yield that takes this long has let someone else run
constexpr int kTurnsToGive = 3;
constexpr Duration kLongAbsence = 1ms;
constexpr Duration kLongCycle = 2500us;

// What a thread's recent waits say about its next.
struct SpinState {
  Time left_at;
  Duration cycle;  // from the end of one wait to the end of the next, smoothed
  bool core_is_shared;
  unsigned failed_tests;
  // Of a wait that timed out, which the next one carries on.
  Time sleep_at = kNever;
  Duration waited{};
};
[[gnu::tls_model("initial-exec")]] thread_local SpinState spin_state;

void yield_core(Time before) {
  sched_yield();
  spin_state.core_is_shared = now() - before > kSharedCore;
}

}  // namespace

class Waiter::Wait {
 public:
  Wait(Waiter& waiter, const WakeCondition& interest, FunctionRef<bool()> done, AbortCheck abort_check,
       WaitRecorder& wait_recorder, uint64_t generation)
      : waiter_(waiter),
        interest_(interest),
        done_(done),
        abort_check_(abort_check),
        wait_recorder_(wait_recorder),
        generation_(generation) {}
  Wait(const Wait&) = delete;
  ~Wait() {
    spin_state.cycle =
        (7 * spin_state.cycle + std::min<Duration>(last_clock_ - spin_state.left_at, 8 * kLongCycle)) / 8;
    spin_state.left_at = last_clock_;
    waiter_.counters_.waits.add();
    waiter_.counters_.waited_ns.add((last_clock_ - began_).count());
  }

  bool run(Time deadline) {
    // In a slow rhythm a wake-up's delay is a small part of the whole, and the kernel's network code wants the core.
    const bool frames = waiter_.frames_are_flowing(began_);
    const bool quick = frames ? spin_state.cycle < kLongCycle : began_ - spin_state.left_at < kLongAbsence;
    Time sleep_at = std::min(std::exchange(spin_state.sleep_at, kNever), quick ? began_ + kStayAwake : began_);
    const Time yield_at = quick && !spin_state.core_is_shared ? began_ + (frames ? kSpinForFrames : kSpin) : began_;
    // The peers that this thread has just woken are often queued on its own core. One turn for them can save a sleep.
    // It takes the loop first, or its lease would run out while it stood in line.
    if (frames && !quick) {
      leader_.emplace(waiter_.loop_);
      sched_yield();
    }
    int turns_given = 0;
    for (;; last_clock_ = now()) {
      wait_recorder_.tick(last_clock_);
      if (!driving() && (interest_.kind == WakeCondition::Kind::kAgent || waiter_.frames_are_flowing(last_clock_)))
        leader_.emplace(waiter_.loop_);
      // A sleep looks for events itself. But a wait that ends without one renews the lease, and so must have looked.
      const bool busy = driving() && leader_->poll(last_clock_, last_clock_ < sleep_at || last_clock_ >= deadline);
      if (over()) return true;
      if (last_clock_ >= deadline) {
        spin_state.sleep_at = sleep_at;
        spin_state.waited = waited();
        return wait_recorder_.note_unsatisfied(), false;
      }
      if (busy && last_clock_ < sleep_at) continue;
      if (last_clock_ < yield_at) {
        if (!driving() && spin()) return true;
      } else if (last_clock_ < sleep_at) {
        waiter_.preferred_core_.seek(last_clock_);
        yield_core(last_clock_);
        if (spin_state.core_is_shared) waiter_.preferred_core_.after_yield(last_clock_, now());
        // On a shared core, yielding beats sleeping only while a look costs no system call.
        if (spin_state.core_is_shared && driving() && ++turns_given == kTurnsToGive) sleep_at = began_;
      } else if (sleep(deadline)) {
        return true;
      }
    }
  }

 private:
  bool driving() const { return leader_ && *leader_; }
  Duration waited() const {
    return last_clock_ - began_ + (began_ - spin_state.left_at < kLongAbsence ? earlier_ : 0s);
  }

  bool over() {
    if (const uint64_t generation = waiter_.view_.generation(); std::exchange(generation_, generation) != generation)
      abort_check_();
    if (done_()) return true;
    if (interest_.kind == WakeCondition::Kind::kWord && !driving()) look_away();
    return false;
  }

  void look_away() {
    if (!approach_.rose_to(peek_word(interest_.condition.word, interest_.condition.type))) return;
    const Time present = now();
    for (const Time end = present + approach_.pause(present); now() < end;) relax();
  }

  bool spin() {
    for (int look = 0; look < kLooksBetweenClocks; ++look) {
      relax();
      if (over()) return true;
    }
    return false;
  }

  bool sleep(Time deadline) {
    WaitQueue::Entry rest(waiter_.wait_queue_, interest_,
                          driving() ? WaitQueue::SleepState::kPolling : WaitQueue::SleepState::kOnFutex);
    if (over()) return true;
    waiter_.counters_.sleeps.add();
    if (!driving() && waiter_.frames_are_flowing(last_clock_)) waiter_.loop_.on_follower();
    wait_recorder_.show();
    if (const std::optional<Duration> sleep_limit = rest.sleep_limit(waited()))
      deadline = std::min(deadline, now() + *sleep_limit);
    driving() ? leader_->sleep(deadline) : rest.sleep_on_futex(deadline);
    return false;
  }

  Waiter& waiter_;
  const WakeCondition& interest_;
  FunctionRef<bool()> done_;
  AbortCheck abort_check_;
  WaitRecorder& wait_recorder_;
  uint64_t generation_;
  Approach approach_{interest_.condition};
  Time began_ = now();
  Time last_clock_ = began_;
  Duration earlier_ = std::exchange(spin_state.waited, {});
  std::optional<Loop::Leader> leader_;
};

bool Waiter::wait(const WakeCondition& interest, FunctionRef<bool()> done, AbortCheck abort_check,
                  WaitRecorder& wait_recorder, Time deadline) {
  send_batches();
  const uint64_t generation = view_.generation();
  if (generation != 0) abort_check();
  return done() || Wait(*this, interest, done, abort_check, wait_recorder, generation).run(deadline);
}

void Waiter::between_tests(WaitRecorder& wait_recorder) {
  constexpr unsigned kTestsBetweenYields = 64;
  const Time present = now();
  wait_recorder.tick(present);
  if (frames_are_flowing(present))
    if (Loop::Leader drive(loop_); drive && drive.poll(present)) return;
  if (spin_state.core_is_shared || ++spin_state.failed_tests % kTestsBetweenYields == 0) yield_core(present);
}

bool Waiter::frames_are_flowing(Time now) const { return now - network_.last_traffic() < kTrafficMemory; }

}  // namespace halyard
