// Survivors that rejoin the next incarnation.
#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

Exchange make_exchange(size_t bytes = 100) { return {HALYARD_WORLD, torus(HALYARD_WORLD, bytes)}; }

void work_and_finalize() {
  EXPECT_OK(make_exchange().step(1));
  EXPECT_OK(halyard_finalize());
}

TEST(Restart, WaitsForASurvivorThatIsSlowToRejoin) {
  const uint32_t incarnation = join(&kWillRejoin);
  ASSERT_TRUE(incarnation == 0 || my_rank() == 2) << "a survivor was started again";
  if (incarnation == 0) {
    Exchange exchange = make_exchange();
    halyard_sync(HALYARD_WORLD);
    if (my_rank() == 2) crash();
    if (my_rank() == 0) std::this_thread::sleep_for(3s);
    EXPECT_STATUS(halyard_sync(HALYARD_WORLD), HALYARD_PEER_FAILED);
    expect_blame(exchange.step(0), 2);
    EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_EXITED);
    EXPECT_EQ(halyard_last_error()->incarnation, 0);
    ASSERT_OK(halyard_rejoin());
  }
  work_and_finalize();
}

// Rank 4 never rejoins after rank 1's death. It dies too, while the other survivors wait for it.
TEST(Restart, OutlivesASecondFailure) {
  if (join(&kWillRejoin) == 0) {
    make_exchange();
    lose(1, HALYARD_WORLD);
    if (my_rank() == 4) std::this_thread::sleep_for(2s), crash();
    ASSERT_OK(halyard_rejoin());
  }
  work_and_finalize();
}

TEST(Restart, NeedsNoSurvivor) {
  if (join(&kWillRejoin) == 0) {
    make_exchange();
    halyard_sync(HALYARD_WORLD);
    crash();
  }
  work_and_finalize();
}

TEST(Restart, MayMakeAnotherSetUp) {
  if (join(&kWillRejoin) == 0) {
    allocate<char>(100);
    make_exchange(101);
    lose(1, HALYARD_WORLD);
    ASSERT_OK(halyard_rejoin());
  }
  auto* word = allocate<uint64_t>();
  signal_to((my_rank() + 1) % job_size(), word);
  await(word, 1);
  work_and_finalize();
}

// First rank 1 fails, and then ranks 2 and 3 together.
TEST(Restart, ConnectsInItsSetUpWhoeverHasFailed) {
  const uint32_t incarnation = join();
  const std::vector<int> all = ranks_from(0, job_size());
  EXPECT_OK(halyard_connect(all.data(), all.size()));
  if (incarnation < 2) lose(incarnation == 0 ? 1 : std::max(my_rank(), 2), HALYARD_WORLD), start_again();
  work_and_finalize();
}

// Rank 2 crashes after a loop. Rank 1 then destroys the group, and makes no call while the others use it.
TEST(Restart, FollowsALoopWhoseGroupOnlySomeHaveDestroyed) {
  if (join(&kWillRejoin) == 0) {
    const halyard_group group = make_group(ranks_from(0, job_size()), 1);
    halyard_checkpoint checkpoint = nullptr;
    ASSERT_OK(halyard_checkpoint_create(group, nullptr, &checkpoint));
    halyard_status status = HALYARD_OK;
    for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) status = halyard_barrier(group);
    ASSERT_OK(halyard_checkpoint_destroy(checkpoint));
    lose(2, HALYARD_WORLD);
    if (my_rank() == 1) {
      EXPECT_OK(halyard_group_destroy(group));
      std::this_thread::sleep_for(5s);
    } else {
      expect_blame(halyard_barrier(group), 2);
    }
    ASSERT_OK(halyard_rejoin());
  }
  work_and_finalize();
}

// Rank 0 leaves the last collective call first, and kills rank 9, which is to pass it on to rank 10.
TEST(Restart, FollowsACrashThatHoldsOneMemberBackInTheLastCall) {
  const uint32_t incarnation = join();
  const halyard_group group = make_group(ranks_from(0, job_size()), 1);
  const pid_t own = getpid();
  std::vector<pid_t> pids(job_size());
  const halyard_status status = halyard_allgather(group, &own, pids.data(), sizeof own);
  if (incarnation == 0) {
    EXPECT_TRUE(my_rank() != 10 || status == HALYARD_PEER_FAILED) << "it was not held back";
    if (my_rank() == 0) kill(pids[9], SIGKILL);
    EXPECT_OK(halyard_group_destroy(group));
    EXPECT_STATUS(halyard_finalize(), HALYARD_PEER_FAILED);
    start_again();
  }
  EXPECT_OK(status);
  EXPECT_OK(halyard_finalize());
}

// Only one of the two pairs loses a member.
TEST(Restart, EndsTheLoopsOfChildrenWhoseParentHasBeenDestroyed) {
  const uint32_t incarnation = join();
  const std::vector<int> all = ranks_from(0, 4);
  const halyard_group parent = make_group(all, 1);
  halyard_group child = nullptr;
  ASSERT_OK(halyard_group_create_within(parent, &all[my_rank() & ~1], 2, 0, &child));
  ASSERT_OK(halyard_group_destroy(parent));
  int64_t value = 0;
  halyard_checkpoint checkpoint = nullptr;
  ASSERT_OK(halyard_checkpoint_create(child, nullptr, &checkpoint));
  ASSERT_OK(halyard_checkpoint_add(checkpoint, "value", &value, sizeof value));
  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    if (incarnation == 0) lose(3, HALYARD_WORLD);
    status = halyard_barrier(child);
  }
  EXPECT_OK(status);
  EXPECT_EQ(incarnation, 1U);
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
