// Two ranks that share a core can end each other's waits while the waiter has yielded to them. This file replaces
// sched_yield, so that it happens at every wait.
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "agent/forked_job.h"

namespace {
thread_local uint64_t* raised_during_yields = nullptr;
}

extern "C" [[gnu::visibility("default")]] int sched_yield() noexcept {
  if (!raised_during_yields) return static_cast<int>(syscall(SYS_sched_yield));
  std::this_thread::sleep_for(std::chrono::milliseconds(4));  // the other rank's step
  ++std::atomic_ref(*raised_during_yields);
  return 0;
}

namespace halyard::test {
namespace {

TEST(Race, WaitsThatEndDuringAYieldDoNotKeepWritesOut) {
  constexpr int kStepsToSettle = 30, kMostSteps = 100;
  ForkedJob job(2, kTcp.settings);
  job.run([&](int rank) {
    auto* words = allocate<uint64_t>(3);
    uint64_t *turn = words, *steps = words + 1, *remote = words + 2;
    if (rank == 1) {
      job.await_stage(1);
      signal_to(0, remote);
      return job.next_stage();
    }
    const auto step = [&] {
      signal_to(1, steps);
      const halyard_wait_options brief{.size = sizeof brief, .timeout_ns = 5'000'000};
      raised_during_yields = turn;
      halyard_wait(turn, HALYARD_GT, std::atomic_ref(*turn), &brief, nullptr);
      raised_during_yields = nullptr;
    };
    for (int count = 0; count < kStepsToSettle; ++count) step();
    job.next_stage();
    while (job.stage() < 2) step();
    for (int count = 0; count < kMostSteps && std::atomic_ref(*remote) == 0; ++count) step();
    EXPECT_EQ(std::atomic_ref(*remote), 1U);
  });
}

}  // namespace
}  // namespace halyard::test
