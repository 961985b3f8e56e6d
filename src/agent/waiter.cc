#include "agent/waiter.h"

#include <sched.h>

#include "memory/words.h"

namespace halyard {
namespace {

constexpr Duration kTrafficMemory = 50ms;
const int kLooksBetweenClocks = knob("X_LOOKS", 32);
const Duration kSpin = 1us * knob("X_SPIN", 4);
const Duration kSharedCore = 1us * knob("X_SHARED", 3);  // a yield that takes this long has let someone else run
const Duration kStayAwake = 1us * knob("X_AWAKE", 2000);
const Duration kStayAwakeBriefly = 1us * knob("X_BRIEF", 0);
const Duration kLongAbsence = 1us * knob("X_ABSENCE", 1000);

// What a thread's recent waits say about its next.
struct Habit {
  Time left_at;
  Duration cycle;
  bool core_is_shared;
  unsigned failed_tests;
};
[[gnu::tls_model("initial-exec")]] thread_local Habit habit;

void yield_core(Time before) {
  sched_yield();
  habit.core_is_shared = now() - before > kSharedCore;
}

}  // namespace

class Waiter::Wait {
 public:
  Wait(Waiter& waiter, const Interest& interest, FunctionRef<bool()> done, Concern concern, uint64_t news)
      : waiter_(waiter), interest_(interest), done_(done), concern_(concern), news_(news) {}
  Wait(const Wait&) = delete;
  ~Wait() {
    habit.cycle = (7 * habit.cycle + std::min<Duration>(last_clock_ - habit.left_at, 20ms)) / 8;
    habit.left_at = last_clock_;
    waiter_.counters_.waits.add();
    waiter_.counters_.waited_ns.add((last_clock_ - began_).count());
  }

  bool run(Time deadline) {
    // After a long stretch of other work, a wake-up's delay is a small part of the whole and not worth a core.
    const bool quick = waiter_.frames_are_flowing(began_) ? habit.cycle < 1us * KNOB(X_CYCLE, 2500)
                                                          : began_ - habit.left_at < kLongAbsence;
    Time sleep_at = began_ + (quick ? kStayAwake : kStayAwakeBriefly);
    const Time yield_at = habit.core_is_shared || !quick ? began_ : began_ + kSpin;
    int yields = 0, turns_given = 0;
    for (;; last_clock_ = now()) {
      if (!driving() && (interest_.kind == Interest::Kind::kAgent || waiter_.frames_are_flowing(last_clock_)))
        drive_.emplace(waiter_.loop_);
      const bool busy = driving() && drive_->poll(last_clock_, last_clock_ < sleep_at);
      if (over()) return true;
      if (last_clock_ >= deadline) return false;
      if (busy && last_clock_ < sleep_at) continue;
      if (last_clock_ < yield_at) {
        if (!driving() && spin()) return true;
      } else if (last_clock_ < sleep_at) {
        yield_core(last_clock_);
        if (habit.core_is_shared && driving() && ++turns_given >= KNOB(X_TURNS, 2)) sleep_at = began_;
      } else if (KNOB(X_YIELDS, 0) > yields++) {
        yield_core(last_clock_);
      } else if (sleep(deadline)) {
        return true;
      }
    }
  }

 private:
  bool driving() const { return drive_ && *drive_; }

  bool over() {
    if (const uint64_t news = waiter_.bulletin_.news(); std::exchange(news_, news) != news) concern_();
    return done_();
  }

  bool spin() {
    for (int look = 0; look < kLooksBetweenClocks; ++look) {
      relax();
      if (over()) return true;
    }
    return false;
  }

  bool sleep(Time deadline) {
    Sleepers::Rest rest(waiter_.sleepers_, interest_,
                        driving() ? Sleepers::Posture::kPolling : Sleepers::Posture::kOnFutex);
    if (over()) return true;
    waiter_.counters_.sleeps.add();
    if (!driving() && waiter_.frames_are_flowing(last_clock_)) waiter_.loop_.on_bystander();
    driving() ? drive_->sleep(rest.limit(deadline)) : rest.sleep_on_futex(deadline);
    return false;
  }

  Waiter& waiter_;
  const Interest& interest_;
  FunctionRef<bool()> done_;
  Concern concern_;
  uint64_t news_;
  Time began_ = now();
  Time last_clock_ = began_;
  std::optional<Loop::Drive> drive_;
};

bool Waiter::wait(const Interest& interest, FunctionRef<bool()> done, Concern concern, Time deadline) {
  if (network_.holds_batch()) loop_.flush();
  const uint64_t news = bulletin_.news();
  if (news != 0) concern();
  return done() || Wait(*this, interest, done, concern, news).run(deadline);
}

void Waiter::between_tests() {
  constexpr unsigned kTestsBetweenYields = 64;
  const Time present = now();
  if (frames_are_flowing(present))
    if (Loop::Drive drive(loop_); drive && drive.poll(present)) return;
  if (habit.core_is_shared || ++habit.failed_tests % kTestsBetweenYields == 0) yield_core(present);
}

bool Waiter::frames_are_flowing(Time now) const { return now - network_.last_traffic() < kTrafficMemory; }

}  // namespace halyard
