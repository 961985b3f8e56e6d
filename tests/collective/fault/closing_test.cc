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

// Rank 1 waits in its finalize while rank 0 works for longer than the grace. Rank 2 waits there for rank 3, which is
// stuck, and must still be killed.
TEST(Unreplaced, AFinalizingMemberLastsAsLongAsItsGroup) {
  join();
  const halyard_group pair = my_rank() < 4 ? make_group({my_rank() & ~1, my_rank() | 1}) : nullptr;
  const halyard_wait_options options{.size = sizeof options, .group = pair};
  uint64_t* word = nullptr;
  ASSERT_OK(halyard_alloc(sizeof *word, 0, reinterpret_cast<void**>(&word)));
  lose(4, HALYARD_WORLD);
  while (my_rank() == 3) pause();
  for (int step = 0; my_rank() == 0 && step < 70; ++step, std::this_thread::sleep_for(100ms))
    ASSERT_OK(halyard_wait(word, HALYARD_EQ, 0, &options, nullptr));
  expect_blame(halyard_finalize(), 4);
}

// The last rank is lost, and each of the others has a group of its own.
struct Alone {
  Alone() {
    join();
    EXPECT_OK(halyard_alloc(sizeof *word, 0, reinterpret_cast<void**>(&word)));
    options.group = make_group({my_rank()});
    EXPECT_OK(halyard_size(&lost));
    lose(--lost, HALYARD_WORLD);
  }

  void name_nobody() { options.ranks = &lost, options.rank_count = 0; }
  halyard_status barrier() const { return halyard_barrier(options.group); }
  halyard_status test(uint64_t value) const {
    int met = 0;
    return halyard_test(word, HALYARD_EQ, value, &options, &met, nullptr);
  }
  halyard_status add(uint64_t value) const {
    return halyard_atomic(nullptr, HALYARD_ATOMIC_ADD, word, sizeof value, value, 0, &value, my_rank());
  }
  // Takes ten steps a second, until one fails.
  static halyard_status repeat(uint64_t steps, const std::function<halyard_status(uint64_t)>& take_step) {
    for (uint64_t step = 1; step <= steps; ++step, std::this_thread::sleep_for(100ms))
      if (const halyard_status status = take_step(step); status != HALYARD_OK) return status;
    return HALYARD_OK;
  }

  uint64_t* word = nullptr;
  halyard_wait_options options{.size = sizeof options, .timeout_ns = 1'000'000};
  int lost = 0;
};

TEST(Unreplaced, GroupsThatOnlyPollOrTransferOutlastTheGrace) {
  const Alone job;
  EXPECT_OK(job.repeat(70, [&](uint64_t step) {
    return my_rank() == 0 ? job.test(0) : my_rank() == 1 ? job.add(1) : halyard_put(nullptr, job.word, &step, 8, 2);
  }));
  expect_blame(halyard_finalize(), job.lost);
}

TEST(Unreplaced, GroupsThatOnlyStepTheirCheckpointsOutlastTheGrace) {
  join();
  const halyard_checkpoint_options options{.size = sizeof options, .interval_steps = UINT64_MAX};
  halyard_checkpoint checkpoint = nullptr;
  uint64_t state = 0;
  ASSERT_OK(halyard_checkpoint_create(make_group({my_rank()}), &options, &checkpoint));
  ASSERT_OK(halyard_checkpoint_add(checkpoint, "state", &state, sizeof state));
  ASSERT_STATUS(halyard_checkpoint_restore(checkpoint, &state), HALYARD_NO_CHECKPOINT);
  lose(3, HALYARD_WORLD);
  EXPECT_OK(Alone::repeat(70, [&](uint64_t step) { return halyard_checkpoint_step(checkpoint, step - 1); }));
  expect_blame(halyard_finalize(), 3);
}

// Rank 0 looks at a flag that its group never sets. Rank 1's test holds at every step, and rank 2's counter is still on
// its way.
TEST(Unreplaced, GroupsThatGetSomewhereOutlastFiveGraces) {
  const Alone job;
  EXPECT_OK(job.repeat(200, [&](uint64_t step) {
    return my_rank() == 0 ? (job.test(1), job.barrier()) : (job.add(1), job.test(my_rank() == 1 ? step : 200));
  }));
  expect_blame(halyard_finalize(), job.lost);
}

// Only the lost rank would have set the word. Rank 3 ignores every error.
TEST(Unreplaced, GroupsThatPollForALostRankAreToldAndEnded) {
  Alone job;
  job.name_nobody();
  const auto poll = [&](uint64_t) {
    if (my_rank() == 2) return job.add(0);
    my_rank() == 1 ? halyard_wait(job.word, HALYARD_EQ, 1, &job.options, nullptr) : job.test(1);
    const halyard_status status = job.barrier();
    return my_rank() == 3 ? HALYARD_OK : status;
  };
  expect_blame(job.repeat(UINT64_MAX, poll), job.lost);
  EXPECT_EQ(halyard_finalize(), HALYARD_PEER_FAILED);
}

// Two open bugs. With the parameter set, each is its control.
class OpenBug : public testing::TestWithParam<bool> {};

TEST_P(OpenBug, AGroupThatPollsByPlainLoadsIsEnded) {
  Alone job;
  job.name_nobody();
  const auto poll = [&](uint64_t) {
    if (GetParam()) job.test(1);
    return *job.word == 0 ? job.barrier() : HALYARD_INTERNAL_ERROR;
  };
  EXPECT_TRUE(job.repeat(150, poll) == HALYARD_PEER_FAILED) << "it still polls";
}

TEST_P(OpenBug, AGroupThatOnlyTransfersFinishes) {
  const Alone job;
  const auto work = [&](uint64_t step) { return GetParam() && step % 10 == 0 ? job.barrier() : job.add(1); };
  EXPECT_TRUE(job.repeat(130, work) == HALYARD_OK) << "the healthy group was ended";
}

INSTANTIATE_TEST_SUITE_P(Unreplaced, OpenBug, testing::Bool());

}  // namespace
}  // namespace halyard::test
