#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

using Waiting = testing::TestWithParam<Route>;
INSTANTIATE_TEST_SUITE_P(On, Waiting, testing::Values(kShm, kTcp, kImpaired), testing::PrintToStringParamName());

std::chrono::nanoseconds cpu_used() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

TEST_P(Waiting, ForLongUsesNextToNoCpu) {
  ForkedJob(2, GetParam().settings).run([](int rank) {
    auto* word = allocate<uint64_t>(1);
    if (rank == 1) {
      std::this_thread::sleep_for(2s);
      return signal_to(0, word);
    }
    const auto before = cpu_used();
    await(word, 1);
    EXPECT_LT(cpu_used() - before, 100ms);  // of every thread, the failure detector's included
  });
}

// OpenSHMEM's waits are such loops, since they look for plain stores.
TEST_P(Waiting, InALoopOfShortTimeoutsSleepsAsOneLongWaitWould) {
  ForkedJob(1, GetParam().settings).run([](int) {
    constexpr uint64_t kRounds = 400;
    auto* word = allocate<uint64_t>(1);
    const halyard_wait_options brief{.size = sizeof brief, .timeout_ns = 500'000};
    for (uint64_t round = 0; round < kRounds; ++round)
      ASSERT_STATUS(halyard_wait(word, HALYARD_EQ, 1, &brief, nullptr), HALYARD_TIMED_OUT);
    uint64_t sleeps = 0;
    ASSERT_OK(halyard_counter("sleeps", &sleeps));
    EXPECT_GT(sleeps, kRounds / 2);
  });
}

TEST_P(Waiting, IsNotNeededAtEitherEndForAPutToLandAndItsSignalToFire) {
  constexpr size_t kBytes = 20'000'000;  // several windows, so the sender's agent must work too
  ForkedJob job(2, GetParam().settings);
  job.run([&](int rank) {
    auto* buffer = allocate<uint8_t>(kBytes);
    auto* word = allocate<uint64_t>(1);
    if (rank == 0) {
      const auto source = pattern(1, kBytes);
      ASSERT_OK(halyard_put_signal_nbi(kDefault, buffer, source.data(), kBytes, word, 1, HALYARD_SIGNAL_ADD, 1));
      for (int count = 0; count < 100; ++count) signal_to(1, word);  // a burst, whose end is batched
      job.await_stage(1);
      ASSERT_OK(halyard_quiet(kDefault));
    } else {
      await_that([&] { return __atomic_load_n(word, __ATOMIC_ACQUIRE) == 101; });
      EXPECT_TRUE(holds_pattern({buffer, kBytes}, 1));
      job.next_stage();
    }
  });
}

TEST_P(Waiting, EndsAtAStoreThroughARawPointer) {
  ForkedJob(2, GetParam().settings).run([](int rank) {
    auto* word = allocate<uint64_t>(1);
    if (rank == 0 && GetParam().name != std::string("tcp")) return await(word, 1);
    std::this_thread::sleep_for(100ms);  // each pause outlasts the traffic before it, which would wake rank 0 too
    void* pointer = nullptr;
    ASSERT_OK(halyard_pointer_to(word, rank, &pointer));
    EXPECT_EQ(pointer, word);
    ASSERT_OK(halyard_pointer_to(word, 1 - rank, &pointer));
    ASSERT_EQ(pointer == nullptr, GetParam().name == std::string("tcp"));
    std::this_thread::sleep_for(100ms);
    if (pointer) __atomic_store_n(static_cast<uint64_t*>(pointer), 1, __ATOMIC_RELEASE);
  });
}

// OpenSHMEM's wait is a loop of timeouts.
TEST(Race, ALongWaitLooksLessAndLessOftenForAStoreThroughARawPointer) {
  for (const uint64_t timeout_ns : {0, 50'000'000}) {
    ForkedJob(2, kShm.settings).run([&](int rank) {
      auto* word = allocate<uint64_t>(1);
      if (rank == 1) {
        void* pointer = nullptr;
        ASSERT_OK(halyard_pointer_to(word, 0, &pointer));
        std::this_thread::sleep_for(2s);
        return __atomic_store_n(static_cast<uint64_t*>(pointer), 1, __ATOMIC_RELEASE);
      }
      const halyard_wait_options options{.size = sizeof options, .timeout_ns = timeout_ns};
      while (halyard_wait(word, HALYARD_EQ, 1, &options, nullptr) == HALYARD_TIMED_OUT) continue;
      uint64_t sleeps = 0;
      ASSERT_OK(halyard_counter("sleeps", &sleeps));
      EXPECT_LT(sleeps, 600);  // it needs about 200
    });
  }
}

TEST(Race, ARawPointerDoesNotMakeACollectiveCallLookForStores) {
  ForkedJob(2, kShm.settings).run([](int rank) {
    auto* word = allocate<uint64_t>(1);
    void* pointer = nullptr;
    ASSERT_OK(halyard_pointer_to(word, 1 - rank, &pointer));
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    uint64_t before = 0, after = 0;
    ASSERT_OK(halyard_counter("sleeps", &before));
    const auto began = std::chrono::steady_clock::now();
    if (rank == 1) std::this_thread::sleep_for(300ms);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    ASSERT_OK(halyard_counter("sleeps", &after));
    // A long call has its checks, four times a second. Looking for stores would take over a hundred sleeps.
    EXPECT_LT(after - before, 20U + (std::chrono::steady_clock::now() - began) / 50ms);
  });
}

// Each of these waits keeps the background thread away, so it has to read what has come, however soon it gives up.
TEST(Race, BriefWaitsBetweenSpellsOfWorkDoNotKeepWritesOut) {
  constexpr uint64_t kSignals = 20;
  constexpr int kMostSteps = 20;  // between a signal's leaving and its being seen
  ForkedJob job(2, kTcp.settings);
  job.run([&](int rank) {
    auto* words = allocate<uint64_t>(2);
    const halyard_wait_options brief{.size = sizeof brief, .timeout_ns = 1};
    for (uint64_t count = 1; count <= kSignals; ++count) {
      if (rank == 1) {
        std::this_thread::sleep_for(100ms);
        signal_to(0, words);
        job.next_stage();
        continue;
      }
      for (int late = 0; halyard_wait(words, HALYARD_GE, count, &brief, nullptr) != HALYARD_OK;) {
        late += job.stage() >= static_cast<int>(count);
        ASSERT_LT(late, kMostSteps);
        signal_to(1, &words[1]);
        std::this_thread::sleep_for(3ms);
      }
    }
  });
}

// The calling thread's next attempt to wake another process, by futex or by doorbell, kills this one instead.
bool die_on_waking() {
  sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_sendto, 3, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_futex, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[1])),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, FUTEX_WAKE, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  const sock_fprog program{std::size(rules), rules};
  return prctl(PR_SET_DUMPABLE, 0) == 0 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
}

TEST(Race, AWriterThatDiesHalfWayThroughAWakeUpDoesNotLeaveTheWaiterAsleep) {
  ForkedJob job(2, kShm.settings);
  job.start([](int rank) {
    auto* words = allocate<uint64_t>(2);
    std::this_thread::sleep_for(200ms);  // each pause lets the agent go idle, so that nothing else wakes rank 0
    if (rank == 0) {
      const halyard_status status = halyard_wait(words, HALYARD_NE, 0, nullptr, nullptr);
      EXPECT_THAT(status, testing::AnyOf(HALYARD_OK, HALYARD_PEER_FAILED));
      return;
    }
    signal_to(0, &words[1]);
    std::this_thread::sleep_for(500ms);
    die_on_waking();
    signal_to(0, words);
  });
  const int writer = job.await_exit(1);
  EXPECT_EQ(job.await_exit(0), 0);
  if (writer == 0) GTEST_SKIP() << "seccomp is not to be had, or the waiter was not asleep yet";
}

// At no moment does the last condition hold without the first. Those between make each pass long.
TEST(Race, AWaitForAnyNeverPassesOverAWriteThatWasFencedEarlier) {
  ForkedJob(2, kShm.settings).run([](int rank) {
    constexpr size_t kWords = 4096;
    auto* words = allocate<uint64_t>(kWords);
    std::vector<halyard_condition> conditions(kWords);
    for (uint64_t round = 1; round <= 2000; ++round) {
      if (rank == 1) {
        await(words, round);
        std::this_thread::sleep_for(round % 10 * 10us);
        signal_to(0, &words[0]);
        ASSERT_OK(halyard_fence(kDefault));
        signal_to(0, &words[kWords - 1]);
        continue;
      }
      for (size_t at = 0; at < kWords; ++at) conditions[at] = {&words[at], round, HALYARD_GE, HALYARD_WORD_U64};
      signal_to(1, words);
      size_t index = 0;
      for (int met = 0; round % 2 && !met;)
        ASSERT_OK(halyard_test_any(conditions.data(), kWords, nullptr, &met, &index));
      if (round % 2 == 0) {
        ASSERT_OK(halyard_wait_any(conditions.data(), kWords, nullptr, &index));
      }
      ASSERT_EQ(index, 0) << "in round " << round;
    }
  });
}

}  // namespace
}  // namespace halyard::test
