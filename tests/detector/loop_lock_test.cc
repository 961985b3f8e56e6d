// The detector needs the loop's lock for each verdict, and no call is answered while it waits for it.
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <functional>
#include <optional>
#include <thread>

#include "agent/loop.h"
#include "agent/thresholds.h"
#include "base/proc.h"
#include "base/threads.h"
#include "path/secret.h"

namespace halyard {
namespace {

// Another thread, which has waited 20 ms or more for the lock by the time this has been made.
struct Asker {
  explicit Asker(
      FairLock& lock, const std::function<void()>& with_the_lock = [] {})
      : thread([&, with_the_lock] {
          id = gettid();
          const std::lock_guard guard(lock);
          served = true;
          with_the_lock();
        }) {
    do std::this_thread::sleep_for(20ms);
    while (id == 0 || kernel_status_of(id).value().state != 'S');
  }

  std::atomic<pid_t> id = 0;
  bool served = false;
  std::jthread thread;
};

// Its turn is a long one, as on a starved core.
struct SlowWork final : Loop::Work {
  Time poll(std::span<const epoll_event> /*events*/) override {
    detector.emplace(loop.lock());
    return {};
  }

  Loop loop{*this, Secret("test"), random_word()};
  std::optional<Asker> detector;
};

TEST(LoopLock, GoesToWhoeverHasWaitedThroughALongTurnOfAWaitingProgram) {
  for (int attempt = 0; attempt < 5; ++attempt) {
    SlowWork work;
    work.loop.attend(now(), Time());
    Loop::Leader drive(work.loop);
    ASSERT_TRUE(drive.poll(now(), false));
    const std::lock_guard guard(work.loop.lock());
    EXPECT_TRUE(work.detector->served);
  }
}

// Whichever thread gets the lock first brings a verdict, and then keeps the lock as if it had been preempted.
struct WorkWithSlowWaiters final : Loop::Work {
  Time poll(std::span<const epoll_event> /*events*/) override {
    for (std::optional<Asker>& waiter : waiters)
      waiter.emplace(loop.lock(), [this, until = now() + 10s] {
        has_verdict = true;
        while (!is_answered && now() < until) std::this_thread::sleep_for(1ms);
        EXPECT_TRUE(is_answered);
      });
    return {};
  }

  std::atomic<bool> has_verdict = false;
  std::atomic<bool> is_answered = false;
  Loop loop{*this, Secret("test"), random_word()};
  std::array<std::optional<Asker>, 2> waiters;
};

TEST(LoopLock, DoesNotKeepAWaitingProgramFromAVerdictUntilOthersHaveHadTheirTurns) {
  WorkWithSlowWaiters work;
  work.loop.attend(now(), Time());
  Loop::Leader leader(work.loop);
  EXPECT_TRUE(leader.poll(now(), false, [&] { return work.has_verdict.load(); }));
  work.is_answered = true;
}

// The step at which a thread that asked during the first step had had the lock, or `steps` if it never had.
// The first step takes 2 ms of processor time.
int step_after_hand_over(Duration shift, int steps) {
  FairLock lock;
  std::optional<Asker> detector;
  int step = 0;
  lock.run_in_slices(shift, [&] {
    if (!detector) {
      detector.emplace(lock);
      for (const Duration end = thread_processor_time() + 2ms; thread_processor_time() < end;) continue;
    }
    return detector->served || ++step == steps;
  });
  return step;
}

TEST(LoopLock, GoesToAThreadWithPriorityBeforeThoseThatAskedEarlier) {
  FairLock lock;
  lock.lock();
  Asker first(lock);
  Asker second(lock);
  const std::jthread detector([&] {
    const FairLock::Priority priority;
    const std::lock_guard guard(lock);
    EXPECT_FALSE(first.served || second.served);
  });
  while (!lock.has_priority_waiter()) std::this_thread::yield();
  lock.unlock();
}

// With hundreds of processes to a core, waiters that kept waking would keep the holder from running.
TEST(LoopLock, LetsALoneWaiterSleepUntilItIsFree) {
  FairLock lock;
  lock.lock();
  const std::jthread waiter([&] {
    rusage before{}, after{};
    getrusage(RUSAGE_THREAD, &before);
    const std::lock_guard guard(lock);
    getrusage(RUSAGE_THREAD, &after);
    EXPECT_LE(after.ru_nvcsw - before.ru_nvcsw, 5);
  });
  std::this_thread::sleep_for(100 * thresholds::kLockRetry);
  lock.unlock();
}

TEST(LoopLock, IsKeptThroughAShiftOfShortSteps) { EXPECT_EQ(step_after_hand_over(1h, 100), 100); }

TEST(LoopLock, GoesToWhoeverHasWaitedThroughAShift) { EXPECT_EQ(step_after_hand_over(1ms, 100), 1); }

}  // namespace
}  // namespace halyard
