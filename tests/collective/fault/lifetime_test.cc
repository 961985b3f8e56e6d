#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

TEST(Init, HeapsOfDifferentSizesCannotAllocate) {
  const halyard_init_options options{sizeof options, size_t{my_rank() == 1 ? 8U : 4U} << 20};
  ASSERT_OK(halyard_init(&options));
  void* memory = nullptr;
  EXPECT_STATUS(halyard_alloc(8, 0, &memory), HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), testing::HasSubstr("heap of 8388608 bytes"));
  EXPECT_OK(halyard_finalize());
}

TEST(Init, FailsEverywhereIfOnlySomeAskToSetUpDespiteFailure) {
  halyard_init_options options{.size = sizeof options, .set_up_despite_failure = my_rank() == 9};
  ASSERT_STATUS(halyard_init(&options), HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), testing::HasSubstr("rank 9 called halyard_init with set_up_despite_failure = 1"));
  options.set_up_despite_failure = my_rank() + 1;
  join(&options);
  EXPECT_OK(halyard_finalize());
}

TEST(Init, MayFollowFinalize) {
  const halyard_init_options unsized{};
  EXPECT_STATUS(halyard_init(&unsized), HALYARD_INVALID_ARGUMENT);
  for (int job = 0; job < 3; ++job) {
    EXPECT_STATUS(halyard_sync(HALYARD_WORLD), HALYARD_NOT_STARTED);
    EXPECT_STATUS(halyard_finalize(), HALYARD_NOT_STARTED);
    EXPECT_EQ(join(), 0);
    EXPECT_STATUS(halyard_init(nullptr), HALYARD_INVALID_ARGUMENT);
    Exchange exchange(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
    EXPECT_OK(exchange.step(job));
    EXPECT_OK(halyard_finalize());
    EXPECT_STATUS(halyard_halo_start(exchange.halo()), HALYARD_NOT_STARTED);
  }
}

// The group has recovered before and is gone, so the round that the replacement requests is an old one.
TEST(Finalize, TurnsAwayARecoveryThatComesTooLate) {
  const uint32_t incarnation = join();
  const halyard_group group = make_group(ranks_from(0, 4));
  if (incarnation == 0) {
    ASSERT_OK(halyard_recover(group));
    ASSERT_OK(halyard_group_destroy(group));
    lose(2, HALYARD_WORLD);
  } else {
    EXPECT_STATUS(halyard_recover(group), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), testing::HasSubstr("halyard_finalize"));
    EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_LEFT);
  }
  EXPECT_OK(halyard_finalize());
}

// Rank 3 holds the others in halyard_finalize until it has heard that rank 0 died there.
TEST(Finalize, WaitsForTheReplacementOfARankThatDiedInIt) {
  const uint32_t incarnation = join();
  auto* never = allocate<uint64_t>();
  std::jthread killer;
  if (incarnation == 0) halyard_sync(HALYARD_WORLD);
  if (my_rank() == 0 && incarnation == 0) {
    killer = std::jthread([] {
      std::this_thread::sleep_for(200ms);
      crash();
    });
  }
  if (my_rank() == 3) expect_blame(halyard_wait(never, HALYARD_NE, 0, nullptr, nullptr), 0);
  EXPECT_OK(halyard_finalize());
}

// Rank 2 has said that it has come, and stops. Rank 3 comes before anyone has noticed.
TEST(Finalize, WaitsForTheReplacementOfARankThatFellSilentInIt) {
  const uint32_t incarnation = join();
  std::jthread stopper;
  if (incarnation == 0) halyard_sync(HALYARD_WORLD);
  if (my_rank() == 2 && incarnation == 0)
    stopper = std::jthread([] { std::this_thread::sleep_for(200ms), kill(getpid(), SIGSTOP); });
  if (my_rank() == 3) std::this_thread::sleep_for(600ms);
  EXPECT_OK(halyard_finalize());
}

TEST(Finalize, AnswersAHaloWaitForAStepThatItWillNeverStart) {
  join();
  Exchange exchange(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
  for (int step = 0; step < 5; ++step) ASSERT_OK(exchange.step(step));
  if (my_rank() != 1) {
    EXPECT_STATUS(exchange.step(5), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), testing::HasSubstr("rank 1 has destroyed the halo object or called halyard_finalize"));
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Finalize, AnswersACollectiveCallThatItWillNeverMake) {
  join();
  if (my_rank() != 1) {
    EXPECT_STATUS(halyard_sync(HALYARD_WORLD), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), testing::HasSubstr("rank 1 called halyard_finalize"));
    EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_MISMATCH);
  }
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
