// The races that need real processes. The rest are in tests/link, tests/path, tests/api and tests/models.
#include "agent/forked_job.h"

namespace halyard::test {
namespace {

TEST(Race, BothEndsConnectAtOnceAndEverySignalStillCountsOnce) {
  constexpr int kRanks = 6;
  constexpr uint64_t kEach = 200;
  ForkedJob job(kRanks, kTcp.settings);
  job.run([](int rank) {
    static uint64_t counts[kRanks];
    ASSERT_OK(
        halyard_register(counts, sizeof counts));  // which connects only the ranks that are neighbours in its tree
    for (uint64_t round = 0; round < kEach; ++round)
      for (int other = 0; other < kRanks; ++other) signal_to(other, &counts[rank]);
    ASSERT_OK(halyard_quiet(kDefault));
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    EXPECT_THAT(counts, testing::Each(kEach));
  });
}

// For a while after set-up the agent's timers run, and each poll looks at the wait queue, which would hide a lost
// wake-up. The signal maps the other's heap, which is the last thing that needs the agent.
void let_the_agent_go_idle(int rank, uint64_t* word) {
  signal_to(1 - rank, word);
  std::this_thread::sleep_for(3s);
}

TEST(Race, APlainPutOrAnAtomicWakesASleeperThatNothingElseWould) {
  ForkedJob job(2, kShm.settings);
  job.run([&](int rank) {
    auto* words = allocate<uint64_t>(2);
    let_the_agent_go_idle(rank, &words[1]);
    rank == 1 ? job.next_stage() : job.await_stage(1);  // from here on, rank 1 sleeps only in its waits
    for (uint64_t round = 1; round <= 3; ++round) {
      if (rank == 1) await(words, round);
      await_asleep(job.pid(1 - rank));
      ASSERT_OK(rank == 0 ? halyard_put(kDefault, words, &round, 8, 1)
                          : halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, words, 8, 1, 0, nullptr, 0));
      if (rank == 0) await(words, round);
    }
  });
}

// The waiter's check takes long, since it has thousands of words to look at after the one that matters. The signal
// comes a little later in each round, and so sometimes during the last check before the sleep.
TEST(Race, NoWakeUpIsLostBetweenTheCheckAndTheSleep) {
  ForkedJob(2, kShm.settings).run([](int rank) {
    auto* words = allocate<uint64_t>(3);
    let_the_agent_go_idle(rank, &words[2]);
    std::vector<halyard_condition> conditions(20'000, {&words[1], 0, HALYARD_NE, HALYARD_WORD_U64});
    for (uint64_t round = 1; round <= 500; ++round) {
      if (rank == 0) {
        await(words, round);
        std::this_thread::sleep_for(8us * round);
        signal_to(1, words);
      } else {
        conditions[0] = {words, round, HALYARD_GE, HALYARD_WORD_U64};
        signal_to(0, words);
        ASSERT_OK(halyard_wait_any(conditions.data(), conditions.size(), nullptr, nullptr));
      }
    }
  });
}

// The reader spins on the signal itself, so as to look at the end of the strip the moment that the signal moves.
TEST(Race, ASignalNeverPassesTheDataOfADirectCopy) {
  ForkedJob(2, kShm.settings).run([](int rank) {
    constexpr size_t kWords = 8192;
    auto* strip = allocate<uint64_t>(kWords);
    auto* words = allocate<uint64_t>(16);
    std::vector<uint64_t> source(kWords);
    for (uint64_t round = 1; round <= 3000; ++round) {
      if (rank == 0) {
        std::ranges::fill(source, round);
        ASSERT_OK(halyard_put_signal(kDefault, strip, source.data(), 8 * kWords, words, round, HALYARD_SIGNAL_SET, 1));
        await(&words[8], round);
        continue;
      }
      for (int looks = 0; __atomic_load_n(words, __ATOMIC_ACQUIRE) != round; ++looks)
        if (looks > 100'000) await(words, round);
      for (size_t back = 1; back <= kWords; back += 8) ASSERT_EQ(strip[kWords - back], round);
      signal_to(0, &words[8]);
    }
  });
}

// Registered memory cannot be mapped, so a put to it is framed. The target is stopped, so no frame can land.
TEST(Race, ADirectStoreAfterAFenceWaitsForTheFramedPutBeforeIt) {
  ForkedJob job(2, "HALYARD_FAILURE_TIMEOUT=off");
  job.run([&](int rank) {
    static uint64_t framed;
    ASSERT_OK(halyard_register(&framed, sizeof framed));
    auto* direct = allocate<uint64_t>(1);
    void* theirs = nullptr;
    if (rank == 1) {
      await(direct, 1);
      // Atomic only because the order runs through the other process, where the thread sanitizer cannot follow it.
      EXPECT_EQ(__atomic_load_n(&framed, __ATOMIC_RELAXED), 1U);
      return;
    }
    ASSERT_OK(halyard_pointer_to(direct, 1, &theirs));
    job.pause(1);
    const std::jthread observer([&] {
      std::this_thread::sleep_for(200ms);  // in which a store that did not wait would land
      const uint64_t seen = __atomic_load_n(static_cast<uint64_t*>(theirs), __ATOMIC_ACQUIRE);
      job.resume(1);
      EXPECT_EQ(seen, 0U);
    });
    const uint64_t one = 1;
    ASSERT_OK(halyard_put(kDefault, &framed, &one, 8, 1));
    ASSERT_OK(halyard_fence(kDefault));
    signal_to(1, direct);
  });
}

}  // namespace
}  // namespace halyard::test
