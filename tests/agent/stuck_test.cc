// A thread is held up inside a call by a signal handler, while its process's heartbeats go on.
#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>

#include "agent/held_thread.h"

namespace halyard::test {
namespace {

enum Stage { kStuck = 1, kAnswered, kDone };

const ForkedJob* stuck_job;

// A waiting thread that is in this system call leads the loop, and does not have the lock.
bool signal_if_polling(pid_t thread) {
  const HeldThread held(thread);
  long call = -1;
  std::ifstream("/proc/" + std::to_string(thread) + "/syscall") >> call;
  return call == SYS_epoll_pwait2 && syscall(SYS_tgkill, thread, thread, SIGUSR1) == 0;
}

// Rank 1's gets make rank 0's waiting thread the leader.
TEST(Stuck, ALeaderInASignalHandlerHoldsUpNobody) {
  if (!HeldThread::is_possible()) GTEST_SKIP() << "tracing is not allowed";
  if (syscall(SYS_epoll_pwait2, -1, nullptr, 1, nullptr, nullptr, 0) != 0 && errno != EBADF)
    GTEST_SKIP() << "this needs Linux 5.11";
  ForkedJob job(2, std::string(kTcp.settings) + " HALYARD_FAILURE_TIMEOUT=off");
  stuck_job = &job;
  job.run([&](int rank) {
    auto* words = allocate<uint64_t>(2);
    HeldThread::allow();
    signal(SIGUSR1, [](int) {
      stuck_job->next_stage();
      while (stuck_job->stage() < kAnswered) usleep(1000);
    });
    job.meet();
    if (rank == 0) return await(words, 1);
    uint64_t value = 0;
    await_that([&] {
      EXPECT_OK(halyard_get(kDefault, &value, &words[1], sizeof value, 0));
      return signal_if_polling(job.pid(0));
    });
    job.await_stage(kStuck);
    for (int round = 0; round < 100; ++round) ASSERT_OK(halyard_get(kDefault, &value, &words[1], sizeof value, 0));
    signal_to(0, words);
    ASSERT_OK(halyard_quiet(kDefault));
    job.next_stage();
  });
}

// A small put copies its source with the lock held. This one spins there from `kStuck` until `kAnswered`.
void put_that_sticks(uint64_t* word) {
  static void* source = mmap(nullptr, 24, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  signal(SIGSEGV, [](int) {
    for (stuck_job->next_stage(); stuck_job->stage() < kAnswered;) continue;
    mprotect(source, 24, PROT_READ);
  });
  halyard_put(kDefault, word, source, 24, 1);
}

// The start-up timeout would end the get too, but would evict rank 1.
TEST(Stuck, ARankThatSpinsWithTheLockIsTheOneThatFails) {
  ForkedJob job(3, kTcp.settings);
  stuck_job = &job;
  job.start([&](int rank) {
    auto* word = allocate<uint64_t>(8);
    for (int other = 0; other < 3; ++other) ASSERT_OK(halyard_connect(&other, 1));
    job.meet();
    if (rank == 0) {
      put_that_sticks(word);
      EXPECT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
      return job.next_stage();
    }
    if (rank == 1) {
      job.await_stage(kStuck);
      EXPECT_STATUS(halyard_get(kDefault, word, word, sizeof *word, 0), HALYARD_PEER_FAILED);
      EXPECT_EQ(halyard_last_error()->rank, 0);
      EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_PAUSED);
      job.next_stage();
    }
    job.await_stage(kDone);
  });
  job.expect_all_to_succeed();
}

// The thread neither sleeps nor runs, so the detector queues for the lock to record that rank 2 has exited.
TEST(Stuck, ARankThatIsStarvedWithTheLockSurvivesAnothersExit) {
  if (!HeldThread::is_possible()) GTEST_SKIP() << "tracing is not allowed";
  ForkedJob job(3, kTcp.settings);
  stuck_job = &job;
  job.start([&](int rank) {
    auto* word = allocate<uint64_t>(8);
    HeldThread::allow();
    for (int other = 0; other < 3; ++other) ASSERT_OK(halyard_connect(&other, 1));
    job.meet();
    const int peer = 1 - rank;
    if (rank == 0) {
      put_that_sticks(word);
      EXPECT_OK(halyard_quiet_ranks(kDefault, &peer, 1));
      return job.next_stage();
    }
    if (rank == 2) return job.await_stage(kDone);
    job.await_stage(kStuck);
    {
      const HeldThread held(job.pid(0));
      kill(job.pid(2), SIGKILL);
      const halyard_wait_options options{
          .size = sizeof options, .ranks = &peer, .rank_count = 1, .timeout_ns = 3'500'000'000};
      EXPECT_STATUS(halyard_wait(word + 7, HALYARD_EQ, 1, &options, nullptr), HALYARD_TIMED_OUT);
      job.next_stage();
    }
    job.await_stage(kDone);
  });
  EXPECT_EQ(job.await_exit(0), 0);
  EXPECT_EQ(job.await_exit(1), 0);
}

}  // namespace
}  // namespace halyard::test
