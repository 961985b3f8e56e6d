// What a sender does when its target takes nothing, which these tests arrange by stopping it.
#include <malloc.h>
#include <sys/mman.h>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

constexpr size_t kMiB = 1 << 20;

std::string patient(const Route& route) { return std::string(route.settings) + " HALYARD_FAILURE_TIMEOUT=off"; }

// Under a sanitizer this stays 0, and the count of calls has to speak alone.
size_t allocated_bytes() {
  const struct mallinfo2 info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

using Flow = testing::TestWithParam<Route>;
INSTANTIATE_TEST_SUITE_P(On, Flow, testing::Values(kTcp, kImpaired), testing::PrintToStringParamName());

void outrun(const Route& route, decltype(halyard_put_signal)* put, size_t bytes, uint64_t calls) {
  ForkedJob job(2, patient(route));
  job.run([&](int rank) {
    auto* buffer = allocate<uint8_t>(bytes);
    auto* count = allocate<uint64_t>(1);
    if (rank == 1) return await(count, calls);

    const auto source = pattern(1, bytes);
    const size_t before = allocated_bytes();
    std::atomic<uint64_t> returned = 0;
    job.pause(1);
    const std::jthread sender([&] {
      for (; returned < calls; ++returned)
        ASSERT_OK(put(kDefault, buffer, source.data(), bytes, count, 1, HALYARD_SIGNAL_ADD, 1));
      ASSERT_OK(halyard_quiet(kDefault));
    });
    await_that([&] { return counter("window_stalls") != 0 || returned == calls; });
    std::this_thread::sleep_for(300ms);  // in which a sender that is not held back would run on
    const std::pair held(returned.load(), allocated_bytes());
    job.resume(1);
    EXPECT_LT(held.first, calls / 2);
    EXPECT_LT(held.second, before + 32 * kMiB);
  });
}

TEST_P(Flow, ASenderThatOutrunsItsTargetIsSlowedAndHoldsLittleMemory) {
  for (const auto put : {halyard_put_signal, halyard_put_signal_nbi}) {
    outrun(GetParam(), put, 64 * 1024, 2000);
    outrun(GetParam(), put, 8, 20'000);
  }
}

TEST_P(Flow, AQuietWaitsOnlyForItsOwnContextAndItsChosenRanks) {
  ForkedJob job(3, patient(GetParam()));
  job.run([&](int rank) {
    auto* buffer = allocate<uint8_t>(8 * kMiB);
    if (rank != 0) return;
    halyard_context stuck = nullptr;
    ASSERT_OK(halyard_context_create(&stuck));
    const auto source = pattern(1, 8 * kMiB);
    job.pause(1);
    ASSERT_OK(halyard_put_nbi(stuck, buffer, source.data(), source.size(), 1));
    ASSERT_OK(halyard_fence(stuck));
    std::atomic<bool> quieted = false;
    const std::jthread waiter([&] { quieted = halyard_quiet(stuck) == HALYARD_OK; });

    const int awake = 2;
    ASSERT_OK(halyard_put_nbi(kDefault, buffer, source.data(), source.size(), awake));
    ASSERT_OK(halyard_quiet(kDefault));
    ASSERT_OK(halyard_put_nbi(stuck, buffer, source.data(), source.size(), awake));
    ASSERT_OK(halyard_quiet_ranks(stuck, &awake, 1));
    EXPECT_FALSE(quieted);
    job.resume(1);
  });
}

TEST_P(Flow, OneContextsQuietDoesNotWaitForAnothersLongPutToTheSameRank) {
  constexpr size_t kBytes = 64 * kMiB;
  ForkedJob job(2, patient(GetParam()));
  job.run([&](int rank) {
    auto* buffer = allocate<uint8_t>(kBytes);
    auto* words = allocate<uint64_t>(2);
    if (rank != 0) return;
    halyard_context bulk = nullptr;
    ASSERT_OK(halyard_context_create(&bulk));
    const std::vector<uint8_t> source(kBytes);
    job.pause(1);
    ASSERT_OK(halyard_put_signal_nbi(bulk, buffer, source.data(), kBytes, &words[0], 1, HALYARD_SIGNAL_SET, 1));
    signal_to(1, &words[1]);
    // Fenced behind the signal, this reads the long put's signal at the moment that the short one is complete.
    uint64_t bulk_had_landed = 9;
    ASSERT_OK(halyard_fence(kDefault));
    ASSERT_OK(halyard_atomic_nbi(kDefault, HALYARD_ATOMIC_READ, &words[0], 8, 0, 0, &bulk_had_landed, 1));
    job.resume(1);
    ASSERT_OK(halyard_quiet(kDefault));
    EXPECT_EQ(bulk_had_landed, 0U);
    ASSERT_OK(halyard_context_destroy(bulk));
  });
}

// A whole window that is sent at once is all but sure to meet a reset before any of it has arrived.
TEST(Race, AFullWindowGetsThroughPathsThatBreakOftenerThanOnceAWindow) {
  constexpr uint64_t kSignals = 6000;
  ForkedJob job(2, "HALYARD_IMPAIR=delay=20ms,reset=0.005,seed=1 HALYARD_FAILURE_TIMEOUT=off");
  job.run([&](int rank) {
    auto* word = allocate<uint64_t>(1);
    if (rank == 1) return await(word, kSignals);
    for (uint64_t count = 0; count < kSignals; ++count) signal_to(1, word);
    ASSERT_OK(halyard_quiet(kDefault));
  });
}

// The source is mostly the kernel's page of zeros, with a mark in every megabyte.
TEST(Huge, APutBeyondFourGibibytesLandsWholeBeforeItsSignal) {
  constexpr size_t kBytes = 4096 * kMiB + 3 * kMiB + 5;
  const auto mark = [](size_t at) { return pattern(at / kMiB, std::min<size_t>(64, kBytes - at)); };
  for (const Route& route : {kShm, kTcp}) {
    ForkedJob(2, route.settings).run([&](int rank) {
      auto* buffer = allocate<uint8_t>(kBytes + 1);
      auto* word = allocate<uint64_t>(1);
      if (rank == 0) {
        auto* source = static_cast<uint8_t*>(
            mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
        madvise(source, kBytes, MADV_NOHUGEPAGE);
        for (size_t at = 0; at < kBytes; at += kMiB) std::ranges::copy(mark(at), source + at);
        ASSERT_OK(halyard_put_signal(kDefault, buffer, source, kBytes, word, 1, HALYARD_SIGNAL_ADD, 1));
        return;
      }
      await(word, 1);
      for (size_t at = kBytes - 5; at < kBytes; at -= kMiB)
        ASSERT_TRUE(holds_pattern({buffer + at, mark(at).size()}, at / kMiB)) << at;
      EXPECT_EQ(buffer[kBytes], 0);
    });
  }
}

}  // namespace
}  // namespace halyard::test
