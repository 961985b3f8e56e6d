// The design's traps that need real processes. The rest are in tests/link, tests/path, tests/api and tests/models.
#include "agent/forked_job.h"

namespace halyard::test {
namespace {

TEST(Trap, BothEndsDialAtOnceAndEverySignalStillCountsOnce) {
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

// Each rank works for a while before it waits, so that it sleeps at once, and the signal comes at about that moment.
TEST(Trap, NoWakeUpIsLostBetweenTheCheckAndTheSleep) {
  for (const Route& route : {kShm, kTcp}) {
    ForkedJob job(2, route.settings);
    job.run([](int rank) {
      auto* word = allocate<uint64_t>(1);
      const auto work_until = [](auto end) {
        while (std::chrono::steady_clock::now() < end) continue;
      };
      for (uint64_t round = 1; round <= 1000; ++round) {
        const auto tick = std::chrono::ceil<std::chrono::milliseconds>(std::chrono::steady_clock::now()) + 1ms;
        const bool leads = static_cast<int>(round % 2) == rank;
        work_until(tick + (leads ? 20ns * static_cast<int>(round) : 0ns));
        if (leads) signal_to(1 - rank, word);
        await(word, leads ? round - 1 : round);
        leads ? await(word, round) : signal_to(1 - rank, word);
      }
    });
  }
}

// The reader looks at the end of the strip first, which is what a weakly ordered copy would leave for last.
TEST(Trap, ASignalNeverPassesTheDataOfADirectCopy) {
  ForkedJob job(2, kShm.settings);
  job.run([](int rank) {
    constexpr size_t kWords = 8192;
    auto* strip = allocate<uint64_t>(kWords);
    auto* words = allocate<uint64_t>(16);
    std::vector<uint64_t> source(kWords);
    for (uint64_t round = 1; round <= 5000; ++round) {
      if (rank == 0) {
        std::ranges::fill(source, round);
        ASSERT_OK(halyard_put_signal(kDefault, strip, source.data(), 8 * kWords, words, round, HALYARD_SIGNAL_SET, 1));
        await(&words[8], round);
      } else {
        await(words, round);
        for (size_t index = kWords; index-- > 0;) ASSERT_EQ(strip[index], round);
        signal_to(0, &words[8]);
      }
    }
  });
}

// Registered memory cannot be mapped, so a put to it is framed. The target is stopped, so no frame can land.
TEST(Trap, ADirectStoreAfterAFenceWaitsForTheFramedPutBeforeIt) {
  ForkedJob job(2, "HALYARD_FAILURE_TIMEOUT=off");
  job.run([&](int rank) {
    static uint64_t framed;
    ASSERT_OK(halyard_register(&framed, sizeof framed));
    auto* direct = allocate<uint64_t>(1);
    void* theirs = nullptr;
    if (rank == 1) {
      await(direct, 1);
      EXPECT_EQ(framed, 1U);
      return;
    }
    ASSERT_OK(halyard_pointer_to(direct, 1, &theirs));
    job.pause(1);
    const std::jthread watcher([&] {
      std::this_thread::sleep_for(200ms);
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
