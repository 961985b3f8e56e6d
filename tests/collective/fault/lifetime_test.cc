#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

TEST(Init, HeapsOfDifferentSizesAllocateWhatFitsInAll) {
  const halyard_init_options options{sizeof options, size_t{my_rank() == 1 ? 8U : 4U} << 20};
  join(&options);
  void* memory = nullptr;
  EXPECT_STATUS(halyard_alloc(6 << 20, 0, &memory), HALYARD_HEAP_FULL);
  EXPECT_THAT(last_message(), testing::HasSubstr(my_rank() == 1 ? "the heap of rank 2" : "heap of 4194304 bytes"));

  // The gap at the end is the best fit in the small heaps, and the one at the start in the large.
  char* const first = allocate<char>(3 << 20);
  allocate<char>(64);
  ASSERT_OK(halyard_free(first));
  auto* word = allocate<uint64_t>();
  signal_to((my_rank() + 1) % job_size(), word);
  ASSERT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_EQ(*word, 1U);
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

// Rank 3 holds the others in halyard_finalize until it has heard that rank 0 died there.
TEST(Finalize, FailsForARankThatDiedInIt) {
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
  if (my_rank() == 3 && incarnation == 0) expect_blame(halyard_wait(never, HALYARD_NE, 0, nullptr, nullptr), 0);
  if (incarnation == 0) expect_blame(halyard_finalize(), 0), start_again();
  EXPECT_OK(halyard_finalize());
}

// Rank 2 has said that it has come, and stops. Rank 3 comes before anyone has noticed.
TEST(Finalize, FailsForARankThatFellSilentInIt) {
  const uint32_t incarnation = join();
  std::jthread stopper;
  if (incarnation == 0) halyard_sync(HALYARD_WORLD);
  if (my_rank() == 2 && incarnation == 0)
    stopper = std::jthread([] { std::this_thread::sleep_for(200ms), kill(getpid(), SIGSTOP); });
  if (my_rank() == 3) std::this_thread::sleep_for(600ms);
  if (incarnation == 0) expect_blame(halyard_finalize(), 2), start_again();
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
  }
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
