#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

// Each pair reduces in a group of its own, and the last rank crashes. The first of a pair to hear of that is slow to
// rejoin, and its partner, asleep in the ring, must not wait for it.
TEST(Restart, WakesACallThatSleepsInAGroupWhichHasLostNobody) {
  if (join(&kWillRejoin) == 0) {
    const bool is_victim = my_rank() == job_size() - 1;
    const halyard_group pair = is_victim ? nullptr : make_group({my_rank() & ~1, my_rank() | 1});
    halyard_status status = halyard_sync(HALYARD_WORLD);
    if (is_victim) std::this_thread::sleep_for(300ms), crash();
    for (std::vector<double> values(1 << 20); status == HALYARD_OK;) {
      const auto began = std::chrono::steady_clock::now();
      status = halyard_allreduce(pair, values.data(), values.data(), values.size(), HALYARD_DOUBLE, HALYARD_SUM);
      EXPECT_LT(std::chrono::steady_clock::now() - began, 6s);
    }
    std::this_thread::sleep_for(8s);
    ASSERT_OK(halyard_rejoin());
  }
  EXPECT_OK(halyard_finalize());
}

class Closing : public testing::TestWithParam<int> {};

// Rank 0 calls on rank 1, which neither answers nor is ever said to have failed, and rank 2 crashes.
TEST_P(Closing, EndsACallThatWaitsForALivingRank) {
  if (join(&kWillRejoin) == 0) {
    std::vector<uint64_t> local(GetParam() == 4 ? 28 << 20 : 1 << 21);
    const size_t bytes = local.size() * sizeof local[0];
    void* remote = nullptr;
    ASSERT_OK(halyard_alloc(bytes, 0, &remote));
    const pid_t own = getpid();
    pid_t pids[3];
    ASSERT_OK(halyard_allgather(HALYARD_WORLD, &own, pids, sizeof own));
    const auto call = [&] {
      if (GetParam() == 0) return halyard_atomic(nullptr, HALYARD_ATOMIC_ADD, remote, 8, 1, 0, local.data(), 1);
      if (GetParam() == 1) return halyard_get(nullptr, local.data(), remote, bytes, 1);
      if (GetParam() == 2) return halyard_put(nullptr, remote, local.data(), bytes, 1);
      EXPECT_OK(halyard_put_nbi(nullptr, remote, local.data(), bytes, 1));
      return GetParam() == 3 ? halyard_quiet(nullptr) : halyard_barrier(HALYARD_WORLD);
    };
    if (my_rank() == 0) {
      ASSERT_OK(halyard_wait(static_cast<uint64_t*>(remote), HALYARD_EQ, 2, nullptr, nullptr));
      kill(pids[1], SIGSTOP);
      await_stopped(pids[1]);
      kill(pids[2], SIGKILL);
      alarm(20);
      const halyard_status status = call();
      alarm(0);
      EXPECT_EQ(status, HALYARD_PEER_FAILED);
      EXPECT_EQ(halyard_last_error()->rank, 2);
      if (int is_out = 0; GetParam() == 4) {
        EXPECT_OK(halyard_is_out(&is_out));
        EXPECT_TRUE(is_out) << "224 MiB were copied, though the job restarts";
      }
      kill(pids[1], SIGCONT);
    } else {
      ASSERT_OK(halyard_atomic(nullptr, HALYARD_ATOMIC_ADD, remote, 8, 1, 0, nullptr, 0));
      EXPECT_EQ(halyard_sync(HALYARD_WORLD), HALYARD_PEER_FAILED);
    }
    ASSERT_OK(halyard_rejoin());
  } else {
    EXPECT_EQ(my_rank(), 2) << "a survivor was killed";
  }
  EXPECT_OK(halyard_finalize());
}

INSTANTIATE_TEST_SUITE_P(Restart, Closing, testing::Range(0, 5));

// The launcher marks a closing in shared memory, so a rank that does nothing but step sees that before any verdict.
TEST(Restart, NamesTheFailedRankToACheckpointThatSeesTheClosingFirst) {
  for (uint32_t incarnation = join(&kWillRejoin); incarnation < 5; incarnation = learn_about_the_job()) {
    const halyard_checkpoint_options options{.size = sizeof options, .interval_steps = UINT64_MAX};
    halyard_checkpoint checkpoint = nullptr;
    uint64_t step = 0;
    ASSERT_OK(halyard_checkpoint_create(make_group({my_rank()}), &options, &checkpoint));
    ASSERT_OK(halyard_checkpoint_add(checkpoint, "step", &step, sizeof step));
    ASSERT_STATUS(halyard_checkpoint_restore(checkpoint, &step), HALYARD_NO_CHECKPOINT);
    halyard_status status = halyard_sync(HALYARD_WORLD);
    if (my_rank() == 1) std::this_thread::sleep_for(50ms), crash();
    while (status == HALYARD_OK) status = halyard_checkpoint_step(checkpoint, ++step);
    expect_blame(status, 1);
    ASSERT_OK(halyard_rejoin());
  }
  EXPECT_OK(halyard_finalize());
}

// Ranks 0 and 1 work for longer than the grace, and rank 2 does so alone. Rank 3 is stuck, and must still be killed.
TEST(Unreplaced, UnharmedGroupsOutlastTheGrace) {
  join();
  const halyard_group own = make_group(my_rank() < 2 ? std::vector{0, 1} : std::vector{my_rank()});
  lose(4, HALYARD_WORLD);
  while (my_rank() == 3) pause();
  for (int step = 0; step < 70; ++step) {
    ASSERT_OK(halyard_barrier(own));
    std::this_thread::sleep_for(100ms);
  }
  expect_blame(halyard_finalize(), 4);
}

// None of them waits, or makes a collective call.
TEST(Unreplaced, GroupsThatOnlyPollOrTransferOutlastTheGrace) {
  join();
  uint64_t* word = nullptr;
  ASSERT_OK(halyard_alloc(sizeof *word, 0, reinterpret_cast<void**>(&word)));
  const halyard_wait_options options{.size = sizeof options, .group = make_group({my_rank()})};
  lose(3, HALYARD_WORLD);
  for (int step = 0; step < 70; ++step, std::this_thread::sleep_for(100ms)) {
    int met = 0;
    uint64_t value = 0;
    ASSERT_OK(my_rank() == 0   ? halyard_test(word, HALYARD_EQ, 0, &options, &met, nullptr)
              : my_rank() == 1 ? halyard_put(nullptr, word, &value, sizeof value, 1)
                               : halyard_atomic(nullptr, HALYARD_ATOMIC_ADD, word, sizeof value, 1, 0, &value, 2));
  }
  expect_blame(halyard_finalize(), 3);
}

// Only rank 4 would have set the flag. Ranks 0 and 1 load it, rank 2 tests it, and rank 3 ignores every error.
TEST(Unreplaced, GroupsThatPollForALostRankAreToldAndEnded) {
  join();
  uint64_t* flag = nullptr;
  ASSERT_OK(halyard_alloc(sizeof *flag, 0, reinterpret_cast<void**>(&flag)));
  const halyard_group own = make_group(my_rank() < 2 ? std::vector{0, 1} : std::vector{my_rank()});
  const halyard_wait_options options{.size = sizeof options, .group = own};
  lose(4, HALYARD_WORLD);
  halyard_status status = HALYARD_OK;
  for (int met = 0; !met && (status == HALYARD_OK || my_rank() == 3); std::this_thread::sleep_for(10ms)) {
    status = halyard_barrier(own);
    met = *flag != 0;
    if (my_rank() == 2 && status == HALYARD_OK) status = halyard_test(flag, HALYARD_NE, 0, &options, &met, nullptr);
  }
  expect_blame(status, 4);
  EXPECT_EQ(halyard_finalize(), HALYARD_PEER_FAILED);
}

}  // namespace
}  // namespace halyard::test
