// Heartbeats pass and data does not. Whether that is a failure depends on who is at fault.
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>

#include "agent/held_thread.h"

namespace {

int own_host = 0;

}  // namespace

// The library tells hosts apart by name, so this is enough to make several of one machine.
extern "C" [[gnu::visibility("default")]] int gethostname(char* name, size_t bytes) noexcept {
  return std::snprintf(name, bytes, "host%d", own_host) < 0;
}

namespace halyard::test {
namespace {

using Clock = std::chrono::steady_clock;

constexpr const char* kLoopback = "HALYARD_PATHS=tcp HALYARD_INTERFACES=127.0.0.1 ";

void on_one_host(int /*rank*/) {}
void on_a_host_each(int rank) { own_host = rank; }

bool drop_segments_over(uint32_t bytes, int socket) {
  sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
      BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, bytes, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
  };
  const sock_fprog program{std::size(rules), rules};
  return setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program) == 0;
}

bool may_filter_tcp() {
  const int probe = socket(AF_INET, SOCK_STREAM, 0);
  const bool refused = !drop_segments_over(0, probe) && errno == EPERM;
  close(probe);
  return !refused;
}

int option_of(int socket, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  return getsockopt(socket, SOL_SOCKET, name, &value, &size) == 0 ? value : 0;
}

// On every TCP socket of this process, and so on those that its listener will accept.
void drop_segments_over(uint32_t bytes) {
  for (int descriptor = 0; descriptor < 256; ++descriptor)
    if (option_of(descriptor, SO_PROTOCOL) == IPPROTO_TCP && !drop_segments_over(bytes, descriptor))
      ADD_FAILURE() << "cannot filter a socket";
}

void drop_calls() {
  for (int descriptor = 0; descriptor < 256; ++descriptor)
    if (option_of(descriptor, SO_ACCEPTCONN) && !drop_segments_over(0, descriptor))
      ADD_FAILURE() << "cannot filter a listener";
}

// Ranks 1 and 2 have not met. Rank 1 puts to rank 2, and must get a failure for an answer.
void expect_answer(uint32_t largest_segment) {
  if (!may_filter_tcp()) GTEST_SKIP() << "this kernel lets only root filter a TCP socket";
  constexpr size_t kBytes = 100'000;
  ForkedJob job(3, kLoopback);
  const auto body = [&](int rank) {
    auto* buffer = allocate<uint8_t>(kBytes);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.next_stage();
    job.await_stage(3);
    if (rank == 2) drop_segments_over(largest_segment), job.next_stage();
    job.await_stage(4);
    if (rank == 1) {
      const auto began = Clock::now();
      ASSERT_OK(halyard_put_nbi(kDefault, buffer, buffer, kBytes, 2));
      ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
      EXPECT_LT(Clock::now() - began, 3s);
      job.next_stage();
    }
    job.await_stage(5);
  };
  job.start(body, on_a_host_each);
  job.expect_all_to_succeed();
}

TEST(Stall, OfEveryPathBetweenTwoHostsIsAnsweredInThreeSeconds) { expect_answer(0); }

// As when two machines disagree about the largest packet. Every new path opens, and every probe is answered.
TEST(Stall, OfLargePacketsAloneIsAnsweredInThreeSeconds) { expect_answer(500); }

// A connection is made, and its hello is lost.
TEST(Stall, OfAllButEmptyPacketsIsAnsweredInThreeSeconds) { expect_answer(60); }

// Rank 2 is starved, so rank 1's connections are waiting to be accepted when the cut comes.
TEST(Stall, InTheMiddleOfAFirstHandshakeIsAnsweredInThreeSeconds) {
  if (!may_filter_tcp()) GTEST_SKIP() << "this kernel lets only root filter a TCP socket";
  if (!HeldThread::is_possible()) GTEST_SKIP() << "tracing is not allowed";
  ForkedJob job(3, kLoopback);
  const auto body = [&](int rank) {
    HeldThread::allow();
    std::signal(SIGUSR1, [](int) {
      sleep(1);
      drop_segments_over(0);
      sleep(20);
    });
    auto* word = allocate<uint64_t>(1);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    if (rank == 1) {
      std::this_thread::sleep_for(300ms);
      const HeldThread held(job.pid(2), "halyard-agent");
      const auto cut_at = Clock::now() + 1s;
      kill(job.pid(2), SIGUSR1);
      signal_to(2, word);
      ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
      EXPECT_LT(Clock::now() - cut_at, 3s);
      return;
    }
    const int pair[] = {0, 2};
    halyard_group group = nullptr;
    if (rank == 2) (void)halyard_group_create(pair, 2, 0, &group);  // it runs its loop while it waits for rank 0
    job.await_stage(1);
  };
  job.start(body, on_a_host_each);
  EXPECT_EQ(job.await_exit(1), 0);
}

// Rank 2 hears nothing, and only begins to send when rank 1 has been waiting for 2 s. What it sends does arrive.
TEST(Stall, OfOneDirectionIsAnsweredInThreeSecondsThoughDataComesTheOtherWay) {
  if (!may_filter_tcp()) GTEST_SKIP() << "this kernel lets only root filter a TCP socket";
  ForkedJob job(3, kLoopback);
  const auto body = [&](int rank) {
    auto* word = allocate<uint64_t>(1);
    if (rank != 0) signal_to(3 - rank, word);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    std::this_thread::sleep_for(300ms);
    if (rank == 2) drop_segments_over(0);
    if (rank == 1) drop_calls();  // since rank 2 would not hear them answered
    job.next_stage();
    job.await_stage(3);
    if (rank == 1) {
      const auto began = Clock::now();
      signal_to(2, word);
      ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
      EXPECT_LT(Clock::now() - began, 3s);
      return;
    }
    std::this_thread::sleep_for(2s);
    if (rank == 2) (void)halyard_put(kDefault, word, word, 8, 1);
    job.await_stage(4);
  };
  job.start(body, on_a_host_each);
  EXPECT_EQ(job.await_exit(1), 0);
}

// Most of those that stop have no observer left, nor have their observers.
TEST(Stall, OfAllButOneRankOfALargeHostIsAnsweredInThreeSeconds) {
  constexpr int kRanks = 24;
  ForkedJob job(kRanks, "");
  job.start([&](int rank) {
    auto* word = allocate<uint64_t>(1);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.next_stage();
    job.await_stage(kRanks + (rank != 0));
    for (int other = 1; other < kRanks; ++other) job.pause(other);
    const auto stopped = Clock::now();
    for (int other = 1; other < kRanks; ++other) {
      const halyard_wait_options options{.size = sizeof options, .ranks = &other, .rank_count = 1};
      ASSERT_STATUS(halyard_wait(word, HALYARD_GE, 1, &options, nullptr), HALYARD_PEER_FAILED);
    }
    EXPECT_LT(Clock::now() - stopped, 3s);
  });
  EXPECT_EQ(job.await_exit(0), 0);
}

// Rank 2 runs its loop while it waits for rank 0, and a signal keeps that thread away for a short pause. The
// background thread, which would stand in for it, is held for as long.
TEST(Stall, OfAFirstContactIsNoFailureWhenThePeerIsOnlyBrieflyStarved) {
  if (!HeldThread::is_possible()) GTEST_SKIP() << "tracing is not allowed";
  for (const auto hosts : {on_one_host, on_a_host_each}) {
    ForkedJob job(3, kLoopback);
    const auto body = [&](int rank) {
      HeldThread::allow();
      std::signal(SIGUSR1, [](int) { usleep(1'500'000); });
      auto* word = allocate<uint64_t>(1);
      ASSERT_OK(halyard_barrier(HALYARD_WORLD));
      if (rank == 1) {
        std::this_thread::sleep_for(300ms);
        std::atomic<bool> is_held = false;
        const std::jthread holder([&] {
          const HeldThread held(job.pid(2), "halyard-agent");
          is_held = true;
          std::this_thread::sleep_for(1500ms);
        });
        await_that([&] { return is_held.load(); });
        kill(job.pid(2), SIGUSR1);
        signal_to(2, word);
        ASSERT_OK(halyard_quiet(kDefault));
        return job.next_stage();
      }
      if (rank == 0) job.await_stage(1);
      const int pair[] = {0, 2};
      halyard_group group = nullptr;
      ASSERT_OK(halyard_group_create(pair, 2, 0, &group));
    };
    job.run(body, hosts);
  }
}

// Its machine answers every ping, and its detector sends heartbeats.
TEST(Stall, OfAPeerThatStaysStarvedIsAnsweredInThreeSeconds) {
  if (!HeldThread::is_possible()) GTEST_SKIP() << "tracing is not allowed";
  for (const auto hosts : {on_one_host, on_a_host_each}) {
    ForkedJob job(3, kLoopback);
    const auto body = [&](int rank) {
      HeldThread::allow();
      std::signal(SIGUSR1, [](int) { sleep(30); });
      auto* word = allocate<uint64_t>(1);
      ASSERT_OK(halyard_barrier(HALYARD_WORLD));
      if (rank == 2) job.next_stage(), (void)halyard_wait(word, HALYARD_EQ, 2, nullptr, nullptr);
      if (rank != 1) return job.await_stage(2);
      job.await_stage(1);
      await_asleep(job.pid(2));
      const HeldThread held(job.pid(2), "halyard-agent");
      kill(job.pid(2), SIGUSR1);
      const auto began = Clock::now();
      signal_to(2, word);
      ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
      EXPECT_LT(Clock::now() - began, 3s) << "the answer is late";
      EXPECT_EQ(halyard_last_error()->rank, 2);
    };
    job.start(body, hosts);
    ASSERT_EQ(job.await_exit(1), 0);
  }
}

}  // namespace
}  // namespace halyard::test
