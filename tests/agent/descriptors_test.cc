#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>

#include "agent/forked_job.h"
#include "agent/low_descriptors.h"

namespace halyard::test {
namespace {

using Descriptors = testing::TestWithParam<Route>;
INSTANTIATE_TEST_SUITE_P(On, Descriptors, testing::Values(kShm, kTcp, kImpaired), testing::PrintToStringParamName());

void limit_descriptors(rlim_t most) {
  const rlimit limit{most, most};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
}

TEST_P(Descriptors, OneRankTalksToMorePeersThanItHasDescriptors) {
  constexpr int kRanks = 48;
  constexpr size_t kBytes = 20'000;
  constexpr uint64_t kRounds = 5;
  const auto exchange = [](int rank) {
    auto* strips = allocate<uint8_t>(kRanks * kBytes);
    auto* count = allocate<uint64_t>(1);
    for (uint64_t round = 1; round <= kRounds; ++round) {
      const auto source = pattern(round, kBytes);
      const auto put = [&](int to) {
        ASSERT_OK(halyard_put_signal(kDefault, strips + rank * kBytes, source.data(), kBytes, count, 1,
                                     HALYARD_SIGNAL_ADD, to));
      };
      for (int other = 1; rank == 0 && other < kRanks; ++other) put(other);
      await(count, rank == 0 ? round * (kRanks - 1) : round);
      for (int from = rank == 0; from < (rank == 0 ? kRanks : 1); ++from)
        ASSERT_TRUE(holds_pattern({strips + from * kBytes, kBytes}, round));
      if (rank != 0) put(0);
    }
  };
  ForkedJob(kRanks, GetParam().settings).run(exchange, [](int rank) { limit_descriptors(rank == 0 ? 40 : 256); });
}

// The child has copies of all the sockets. A path that its parent closes must not go on swallowing the peer's frames.
TEST_P(Descriptors, APathThatMakesWayIsClosedThoughAForkedChildLives) {
  constexpr int kRanks = 24;
  ForkedJob job(kRanks, GetParam().settings);
  const auto exchange = [&](int rank) {
    static uint64_t count;  // not in the heap, so that it takes frames on every route
    ASSERT_OK(halyard_register(&count, sizeof count));
    for (int other = 1; rank == 0 && other < kRanks; ++other) {
      signal_to(other, &count);
      ASSERT_OK(halyard_quiet(kDefault));
      if (fork() == 0) prctl(PR_SET_PDEATHSIG, SIGKILL), pause();
    }
    if (rank == 0) return job.next_stage(), await(&count, kRanks - 1);
    job.await_stage(1);
    signal_to(0, &count);
  };
  job.run(exchange, [](int rank) { limit_descriptors(rank == 0 ? 40 : 256); });
}

// Start-up connects a rank to only a few others, so some must be reached when there is no descriptor to be had.
TEST_P(Descriptors, RunningOutIsAnErrorThatSaysSoAndNeverAHang) {
  constexpr int kRanks = 12;
  constexpr int kPoor = kRanks - 1;
  for (const bool poor_connects : {true, false}) {
    ForkedJob job(kRanks, GetParam().settings);
    job.start([&](int rank) {
      auto* word = allocate<uint64_t>(1);
      ASSERT_OK(halyard_barrier(HALYARD_WORLD));
      job.meet();  // so that the barrier needs no more connections
      if (rank == kPoor) {
        limit_descriptors(3);  // so closing one does not help
        job.next_stage();
      }
      job.await_stage(1);
      halyard_status status = HALYARD_OK;
      uint64_t old = 0;
      for (int to = 0; to < kRanks && status == HALYARD_OK; ++to)
        if ((poor_connects ? rank : to) == kPoor)
          status = halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, word, 8, 1, 0, &old, to);
      if (status == HALYARD_OK) status = halyard_wait(word, HALYARD_EQ, UINT64_MAX, nullptr, nullptr);
      ASSERT_STATUS(status, rank == kPoor ? HALYARD_NO_RESOURCES : HALYARD_PEER_FAILED);
      EXPECT_THAT(last_message(), testing::HasSubstr(rank == kPoor ? "ulimit -n" : "rank 11"));
      // Nobody exits before all have their answer: not the poor rank, whose exit would give it, nor any other.
      job.next_stage();
      job.await_stage(1 + kRanks);
    });
    job.expect_all_to_succeed();
  }
}

// The second call connects once the shortage has lasted too long, and before the loop next tries the first.
TEST(Descriptors, ACallThatRanOutDoesNotWriteItsResultLater) {
  ForkedJob job(5, kTcp.settings);  // a job of four has connected more pairs
  LowDescriptors low;
  const auto play = [&](int rank) {
    auto* word = allocate<uint64_t>(1);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.meet();  // so that the barrier needs no more connections
    if (rank != 3) return job.await_stage(1);
    low.forbid_all_others();
    signal_to(1, word);
    std::this_thread::sleep_for(1100ms);  // longer than kDescriptorShortageTimeout
    uint64_t old = 7;
    ASSERT_STATUS(halyard_atomic(kDefault, HALYARD_ATOMIC_READ, word, 8, 0, 0, &old, 2), HALYARD_NO_RESOURCES);
    low.free();
    halyard_put(kDefault, word, word, 8, 2);
    halyard_quiet(kDefault);
    EXPECT_EQ(old, 7U);
    job.next_stage();
  };
  job.start(play, [&](int) { low.take(); });
  job.expect_all_to_succeed();
}

// There is one for the socket to a local peer, and none for the heap that comes over it.
TEST(Descriptors, BeingOneShortIsAnErrorThatSaysSoAndBlamesNoPeer) {
  constexpr int kRanks = 12;
  ForkedJob job(kRanks, kShm.settings);
  LowDescriptors low;
  const auto play = [&](int rank) {
    auto* word = allocate<uint64_t>(1);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.meet();
    if (rank != kRanks - 1) return job.await_stage(1);
    low.forbid_all_others();
    low.free_one();
    halyard_status status = HALYARD_OK;
    for (int to = 0; to < rank && status == HALYARD_OK; ++to) status = halyard_put(kDefault, word, word, 8, to);
    job.next_stage();
    ASSERT_STATUS(status, HALYARD_NO_RESOURCES);
    EXPECT_THAT(last_message(), testing::HasSubstr("ulimit -n"));
  };
  job.start(play, [&](int) { low.take(); });
  job.expect_all_to_succeed();
}

// Of two descriptors, the handshake with the paused peer holds one, which leaves the other thread one short.
TEST(Descriptors, OneThatAPausedPeersHandshakeHoldsIsWaitedFor) {
  constexpr int kRanks = 12;
  constexpr int kPaused = 4;
  ForkedJob job(kRanks, "HALYARD_FAILURE_TIMEOUT=off");
  LowDescriptors low;
  const auto play = [&](int rank) {
    auto* word = allocate<uint64_t>(1);
    const pid_t own = getpid();
    std::array<pid_t, kRanks> pids{};
    ASSERT_OK(halyard_allgather(HALYARD_WORLD, &own, pids.data(), sizeof own));
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.meet();
    if (rank != kRanks - 1) return job.await_stage(1);
    low.forbid_all_others();
    low.free_two();
    kill(pids[kPaused], SIGSTOP);
    {
      const std::jthread waker([&] { std::this_thread::sleep_for(1400ms), kill(pids[kPaused], SIGCONT); });
      const std::jthread first([&] { EXPECT_OK(halyard_put(kDefault, word, word, 8, kPaused)); });
      std::this_thread::sleep_for(50ms);
      EXPECT_OK(halyard_put(kDefault, word, word, 8, kPaused + 1));
    }
    job.next_stage();
  };
  job.start(play, [&](int) { low.take(); });
  job.expect_all_to_succeed();
}

// Ranks 3 and 1 are no neighbours in the world's tree, so the one must call and the other accept.
void signal_a_new_peer_with_the_soft_limit_used_up(const Route& route) {
  ForkedJob job(5, route.settings);  // a job of four has connected more pairs
  job.run([&](int rank) {
    auto* word = allocate<uint64_t>(1);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    const rlimit none{3, limit.rlim_max};
    job.meet();
    setrlimit(RLIMIT_NOFILE, &none);
    job.meet();
    if (rank == 3) signal_to(1, word);
    if (rank == 1) await(word, 1);
    EXPECT_OK(halyard_quiet(kDefault));
    job.meet();
    await_that([] { return sysconf(_SC_OPEN_MAX) == 3; });
    setrlimit(RLIMIT_NOFILE, &limit);
  });
}

TEST(Descriptors, ASoftLimitThatIsUsedUpCostsNoRankAndIsLeftAsItWas) {
  signal_a_new_peer_with_the_soft_limit_used_up(kTcp);
}

TEST(Descriptors, ASoftLimitThatIsUsedUpCostsNoRankOnOneHostEither) {
  signal_a_new_peer_with_the_soft_limit_used_up(kShm);
}

TEST(Descriptors, TooFewToStartIsAnErrorThatSaysHowToGetMore) {
  for (rlim_t spare = 0; spare <= 20; ++spare) {
    SCOPED_TRACE(spare);
    in_a_fresh_process("", [&] {
      limit_descriptors(open("/dev/null", O_RDONLY) + 1 + spare);
      const halyard_status status = halyard_init(nullptr);
      if (status == HALYARD_OK && spare > 0) return;
      ASSERT_STATUS(status, HALYARD_NO_RESOURCES);
      EXPECT_THAT(last_message(), testing::HasSubstr("ulimit -n"));
    });
  }
}

}  // namespace
}  // namespace halyard::test
