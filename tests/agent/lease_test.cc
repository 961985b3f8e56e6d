#include "forked_job.h"

namespace halyard::test {
namespace {

// Which thread of a process runs first when it is continued is up to the kernel, so there are several of them.
TEST(Lease, AProcessThatWakesAfterItsVerdictAppliesNoFrameAndEndsNoWait) {
  constexpr int kRanks = 6;
  ForkedJob job(kRanks, kTcp.settings);
  job.start([&](int rank) {
    uint64_t* word = nullptr;
    ASSERT_OK(halyard_alloc(sizeof *word, 0, reinterpret_cast<void**>(&word)));
    const auto signal_the_others = [&] {
      for (int other = 1; other < kRanks; ++other)
        ASSERT_OK(halyard_put_signal(HALYARD_DEFAULT_CONTEXT, nullptr, nullptr, 0, word, 1, HALYARD_SIGNAL_ADD, other));
    };
    if (rank != 0) {
      const halyard_wait_options options{.size = sizeof options, .ranks = &rank, .rank_count = 1};
      EXPECT_STATUS(halyard_wait(word, HALYARD_GE, 2, &options, nullptr), HALYARD_PEER_FAILED);
      EXPECT_EQ(*word, 1U);
      return;
    }
    signal_the_others();
    ASSERT_OK(halyard_quiet(HALYARD_DEFAULT_CONTEXT));
    for (int other = 1; other < kRanks; ++other) job.pause(other);
    signal_the_others();
    for (int other = 1; other < kRanks; ++other) {
      const halyard_wait_options options{.size = sizeof options, .ranks = &other, .rank_count = 1};
      EXPECT_STATUS(halyard_wait(word, HALYARD_GE, 1, &options, nullptr), HALYARD_PEER_FAILED);
    }
    for (int other = 1; other < kRanks; ++other) job.resume(other);
  });
  job.expect_all_to_succeed();
}

// The barrier's result lands by a direct store while rank 1 is stopped.
TEST(Lease, ACollectiveCallFailsAfterTheVerdictThoughItsResultHasCome) {
  ForkedJob job(3, kShm.settings);
  job.start([&](int rank) {
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    if (rank == 1) {
      job.next_stage();
      EXPECT_STATUS(halyard_sync(HALYARD_WORLD), HALYARD_PEER_FAILED);
      return;
    }
    if (rank == 0) {
      job.await_stage(1);
      std::this_thread::sleep_for(300ms);
      job.pause(1);
    }
    halyard_sync(HALYARD_WORLD);
    EXPECT_STATUS(halyard_sync(HALYARD_WORLD), HALYARD_PEER_FAILED);
    if (rank == 0) job.resume(1);
  });
  job.expect_all_to_succeed();
}

}  // namespace
}  // namespace halyard::test
