// One peer fails while another is slow. With the failure timeout off, the slow one can stay stopped until the call has
// returned, so a call that waits for it hangs.
#include <csignal>
#include <future>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

constexpr int kCaller = 0;
constexpr int kSlow = 1;
constexpr int kDoomed = 2;
constexpr size_t kBytes = 12 << 20;  // three windows, so that some of it is still queued
constexpr size_t kWindowFragments = 4096;
constexpr int kSpoilt = 0xEE;

halyard_group group_of(const std::vector<int>& ranks) {
  halyard_group group = nullptr;
  EXPECT_OK(halyard_group_create(ranks.data(), ranks.size(), 0, &group));
  return group;
}

halyard_context make_context() {
  halyard_context context = nullptr;
  EXPECT_OK(halyard_context_create(&context));
  return context;
}

// Call it from the main thread, just before the call that is to meet the failure while it waits.
std::jthread kill_once_this_thread_blocks(pid_t victim) {
  return std::jthread([victim] { await_asleep(getpid()), kill(victim, SIGKILL); });
}

struct Fixture {
  const ForkedJob& job;
  uint8_t* buffer;
  uint64_t* word;
  halyard_group line;  // of all three, with the slow rank at the top of its tree
  std::vector<uint8_t> local = std::vector<uint8_t>(kBytes);
  std::vector<uint8_t> fetched = std::vector<uint8_t>(kBytes);

  void issue_two_nonblocking_puts(halyard_context context = kDefault) {
    local = pattern(7, kBytes);
    ASSERT_OK(halyard_put_nbi(context, buffer, local.data(), kBytes / 2, kSlow));
    ASSERT_OK(halyard_fence(context));
    ASSERT_OK(halyard_put_signal_nbi(context, buffer + kBytes / 2, &local[kBytes / 2], kBytes / 2, word, 1,
                                     HALYARD_SIGNAL_ADD, kSlow));
  }
  std::jthread kill_once_blocked() const { return kill_once_this_thread_blocks(job.pid(kDoomed)); }
};

// What is to complete the writes that the caller's failed calls have left under way. Once a reply has been cancelled, a
// quiet still waits for them, but then fails.
enum class Ending { kQuiet, kQuietAfterALostReply, kNothing };

// The caller runs `play` while the slow rank is stopped, and must leave the pattern in that rank's buffer.
void run_with_slow_peer(const std::function<void(Fixture&)>& play, Ending ending = Ending::kQuiet) {
  ForkedJob job(3, "HALYARD_PATHS=tcp HALYARD_FAILURE_TIMEOUT=off");
  job.start([&](int rank) {
    Fixture fixture{job, allocate<uint8_t>(kBytes), allocate<uint64_t>(2), group_of({kSlow, kCaller, kDoomed})};
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.next_stage();
    job.await_stage(rank == kCaller ? 3 : 4);
    if (rank == kCaller) {
      job.pause(kSlow);
      ASSERT_OK(halyard_put(kDefault, fixture.buffer, fixture.local.data(), 8, kDoomed));
      play(fixture);
      std::ranges::fill(fixture.local, kSpoilt);
      std::ranges::fill(fixture.fetched, kSpoilt);
      job.resume(kSlow);
      if (ending != Ending::kNothing) {
        ASSERT_STATUS(halyard_quiet_ranks(kDefault, &kSlow, 1),
                      ending == Ending::kQuiet ? HALYARD_OK : HALYARD_PEER_FAILED);
      }
      job.next_stage();
      job.await_stage(5);
      EXPECT_EQ(std::ranges::count(fixture.fetched, kSpoilt), kBytes);
      return;
    }
    if (ending != Ending::kNothing) {
      EXPECT_EQ(std::atomic_ref(*fixture.word).load(), 1U);  // the last call has returned, so no wait may be needed
    }
    const halyard_wait_options on_caller{.size = sizeof on_caller, .ranks = &kCaller, .rank_count = 1};
    ASSERT_OK(halyard_wait(fixture.word, HALYARD_EQ, 1, &on_caller, nullptr));
    EXPECT_TRUE(holds_pattern({fixture.buffer, kBytes}, 7));
    job.next_stage();
  });
  EXPECT_EQ(job.await_exit(kCaller), 0);
  EXPECT_EQ(job.await_exit(kSlow), 0);
}

TEST(SlowPeer, DoesNotHoldUpAFailedQuietAndGetsItsWritesAllTheSame) {
  run_with_slow_peer([](Fixture& fixture) {
    fixture.issue_two_nonblocking_puts();
    const std::jthread killer = fixture.kill_once_blocked();
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
    ASSERT_STATUS(halyard_barrier(HALYARD_WORLD), HALYARD_PEER_FAILED);
  });
}

TEST(SlowPeer, DoesNotHoldUpAFailedFree) {
  run_with_slow_peer([](Fixture& fixture) {
    fixture.issue_two_nonblocking_puts();
    const std::jthread killer = fixture.kill_once_blocked();
    ASSERT_STATUS(halyard_free(fixture.buffer), HALYARD_PEER_FAILED);
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
  });
}

// Some of the requests are in the window, and the rest, with the atomic that signals, in the queue.
TEST(SlowPeer, DoesNotHoldUpAFailedQuietWithRepliesWhichThenGoNowhere) {
  run_with_slow_peer(
      [](Fixture& fixture) {
        fixture.local = pattern(7, kBytes);
        ASSERT_OK(halyard_get_nbi(kDefault, fixture.fetched.data(), fixture.buffer, kBytes - 8, kSlow));
        ASSERT_OK(halyard_put_nbi(kDefault, fixture.buffer, fixture.local.data(), kBytes, kSlow));
        ASSERT_OK(halyard_fence(kDefault));
        ASSERT_OK(halyard_atomic_nbi(kDefault, HALYARD_ATOMIC_ADD, fixture.word, 8, 1, 0, &fixture.fetched[kBytes - 8],
                                     kSlow));
        const std::jthread killer = fixture.kill_once_blocked();
        ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
      },
      Ending::kQuietAfterALostReply);
}

TEST(SlowPeer, DoesNotHoldUpAFailedQuietWithPutsOfAnyLength) {
  run_with_slow_peer([](Fixture& fixture) {
    const std::vector<std::vector<uint8_t>> decoys(7, pattern(8, kBytes));
    for (const auto& decoy : decoys) ASSERT_OK(halyard_put_nbi(kDefault, fixture.buffer, decoy.data(), kBytes, kSlow));
    ASSERT_OK(halyard_fence(kDefault));
    fixture.issue_two_nonblocking_puts();
    const std::jthread killer = fixture.kill_once_blocked();
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
  });
}

TEST(SlowPeer, DoesNotHoldUpABarrierWithPutsThatAreQueuedBehindAnEarlierCopy) {
  run_with_slow_peer([](Fixture& fixture) {
    ASSERT_OK(halyard_put_nbi(kDefault, fixture.buffer, fixture.local.data(), kBytes, kSlow));
    ASSERT_OK(halyard_fence(kDefault));
    const std::jthread killer = fixture.kill_once_blocked();
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
    fixture.issue_two_nonblocking_puts();
    ASSERT_STATUS(halyard_barrier(HALYARD_WORLD), HALYARD_PEER_FAILED);
  });
}

TEST(SlowPeer, HoldsUpAProgramThatKeepsOnPuttingBeforeItsCopiesFillTheMemory) {
  run_with_slow_peer([](Fixture& fixture) {
    kill(fixture.job.pid(kDoomed), SIGKILL);
    const uint64_t stalls = counter("window_stalls");
    std::atomic<bool> over = false;
    const std::jthread waker([&] {
      await_that([&] { return over || counter("window_stalls") != stalls; });
      fixture.job.resume(kSlow);
    });
    for (int round = 0; round < 8; ++round) {
      ASSERT_OK(halyard_put_nbi(kDefault, fixture.buffer, fixture.local.data(), kBytes, kSlow));
      ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
    }
    over = true;
    EXPECT_GT(counter("window_stalls"), stalls);
    ASSERT_OK(halyard_fence(kDefault));
    fixture.issue_two_nonblocking_puts();
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
  });
}

TEST(SlowPeer, OwesRepliesToOtherThreadsWhichAFailedQuietDoesNotLeaveInTheDark) {
  run_with_slow_peer(
      [](Fixture& fixture) {
        uint64_t awaited = kSpoilt;
        std::atomic<int> stage = 0;
        std::jthread blocked([&] { EXPECT_OK(halyard_get(kDefault, &awaited, fixture.word + 1, 8, kSlow)); });
        std::jthread owner([&] {
          EXPECT_OK(halyard_get_nbi(kDefault, fixture.fetched.data(), fixture.buffer, 8, kSlow));
          stage = 1;
          await_that([&] { return stage == 2; });
          EXPECT_STATUS(halyard_quiet_ranks(kDefault, &kSlow, 1), HALYARD_PEER_FAILED);
          EXPECT_EQ(halyard_last_error()->rank, kDoomed);
        });
        await_that([&] { return stage == 1; });
        fixture.issue_two_nonblocking_puts();
        const std::jthread killer = fixture.kill_once_blocked();
        ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
        fixture.job.resume(kSlow);
        stage = 2;
        blocked.join();
        EXPECT_EQ(awaited, 0U);
      },
      Ending::kQuietAfterALostReply);
}

// These two take several requests each, and wait for them much as a quiet does.
void get_at_length(Fixture& fixture) {
  std::vector<uint8_t> into(kBytes);
  EXPECT_OK(halyard_get(kDefault, into.data(), fixture.buffer, kBytes, kSlow));
}

void get_in_strides(Fixture& fixture) {
  uint64_t into[2];
  const halyard_strides strides{.block_bytes = 8, .count = {2, 1}, .local_stride = {8, 0}, .remote_stride = {16, 0}};
  EXPECT_OK(halyard_get_strided(kDefault, into, fixture.buffer, &strides, kSlow));
}

// Runs `body` on a thread of its own, and fails a quiet once that has sent something.
void beside_a_failed_quiet(Fixture& fixture, const std::function<void(const std::atomic<bool>& failed)>& body) {
  std::atomic<bool> failed = false;
  const uint64_t sent = counter("fragments_sent");
  const std::jthread other([&] { body(failed); });
  await_that([&] { return counter("fragments_sent") != sent; });
  fixture.issue_two_nonblocking_puts();
  const std::jthread killer = fixture.kill_once_blocked();
  EXPECT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
  fixture.job.resume(kSlow);
  failed = true;
}

TEST(SlowPeer, AnswersABlockingGetThoughAnotherThreadsQuietFails) {
  for (const auto get : {get_at_length, get_in_strides})
    run_with_slow_peer(
        [&](Fixture& fixture) { beside_a_failed_quiet(fixture, [&](const std::atomic<bool>&) { get(fixture); }); });
}

TEST(SlowPeer, OwesAReplyWhoseLossIsReportedByAQuietAndNotByAGetBeforeIt) {
  for (const auto get : {get_at_length, get_in_strides}) {
    run_with_slow_peer(
        [&](Fixture& fixture) {
          beside_a_failed_quiet(fixture, [&](const std::atomic<bool>& failed) {
            EXPECT_OK(halyard_get_nbi(kDefault, fixture.fetched.data(), fixture.buffer, 8, kSlow));
            await_that([&] { return failed.load(); });
            get(fixture);
            EXPECT_STATUS(halyard_quiet_ranks(kDefault, &kSlow, 1), HALYARD_PEER_FAILED);
          });
        },
        Ending::kQuietAfterALostReply);
  }
}

TEST(SlowPeer, OwesAReplyToAThreadThatHasEndedWhoseLossFailsEveryLaterQuiet) {
  const auto play = [](Fixture& fixture) {
    beside_a_failed_quiet(fixture, [&](const std::atomic<bool>&) {
      EXPECT_OK(halyard_get_nbi(kDefault, fixture.fetched.data(), fixture.buffer, 8, kSlow));
    });
    const auto quiet_twice = [] {
      for (int turn = 0; turn < 2; ++turn) EXPECT_STATUS(halyard_quiet_ranks(kDefault, &kSlow, 1), HALYARD_PEER_FAILED);
      EXPECT_EQ(halyard_last_error()->rank, kDoomed);
    };
    for (int thread = 0; thread < 2; ++thread) std::jthread(quiet_twice).join();
  };
  run_with_slow_peer(play, Ending::kQuietAfterALostReply);
}

TEST(SlowPeer, DoesNotHoldUpTheEndOfAContextAndGetsItsWritesAllTheSame) {
  const auto play = [](Fixture& fixture) {
    const halyard_context context = make_context();
    ASSERT_OK(halyard_put(context, fixture.buffer, fixture.local.data(), 8, kDoomed));
    ASSERT_OK(halyard_get_nbi(context, fixture.fetched.data(), fixture.buffer, 8, kSlow));
    fixture.issue_two_nonblocking_puts(context);
    const std::jthread killer = fixture.kill_once_blocked();
    ASSERT_STATUS(halyard_context_destroy(context), HALYARD_PEER_FAILED);
    EXPECT_OK(halyard_quiet(make_context()));  // which would wait for the slow rank if it had been given that stream
  };
  run_with_slow_peer(play, Ending::kNothing);
}

// The caller's only partner in the group is the slow rank, whose window another context has filled.
TEST(SlowPeer, DoesNotHoldUpTheBarrierOrTheEndOfABrokenGroup) {
  const auto play = [](Fixture& fixture) {
    const halyard_context context = make_context();
    for (size_t put = 0; put < kWindowFragments + 10; ++put)
      ASSERT_OK(halyard_atomic_nbi(context, HALYARD_ATOMIC_ADD, fixture.word + 1, 8, 1, 0, nullptr, kSlow));
    const std::jthread killer = fixture.kill_once_blocked();
    ASSERT_STATUS(halyard_barrier(fixture.line), HALYARD_PEER_FAILED);
    ASSERT_OK(halyard_group_destroy(fixture.line));
    fixture.issue_two_nonblocking_puts();
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
  };
  run_with_slow_peer(play);
}

// Start-up has connected each rank only to rank 0, so the caller must first reach the top of the new group's tree.
TEST(SlowPeer, ThatHasYetToBeReachedDoesNotHoldUpTheFailureOfANewGroup) {
  constexpr int kMembers[] = {kSlow, 2, 0};
  for (const Route& route : {kShm, kTcp}) {
    ForkedJob job(3, route.settings + std::string(" HALYARD_FAILURE_TIMEOUT=off"));
    job.start([&](int rank) {
      job.next_stage();
      job.await_stage(rank == 2 ? 3 : 4);
      job.pause(kSlow);
      const std::jthread killer = kill_once_this_thread_blocks(job.pid(0));
      halyard_group group = nullptr;
      ASSERT_STATUS(halyard_group_create(kMembers, 3, 0, &group), HALYARD_PEER_FAILED);
      EXPECT_EQ(halyard_last_error()->rank, 0);
    });
    EXPECT_EQ(job.await_exit(2), 0);
  }
}

// After a first failure, a quiet looks at its context's lost ranks before it takes the lock, while a second verdict may
// be adding to them. It takes the thread sanitizer to see a race there.
TEST(SlowPeer, QuietsMayBeginWhileASecondFailureIsBeingRecorded) {
  constexpr int kThreads = 200;
  ForkedJob job(3, "HALYARD_PATHS=tcp HALYARD_FAILURE_TIMEOUT=off");
  job.start([&](int rank) {
    auto* word = allocate<uint64_t>(1);
    const halyard_context context = make_context();
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.meet();
    if (rank != kCaller) return job.await_stage(1);
    signal_to(kSlow, word, context);
    ASSERT_OK(halyard_quiet(context));
    kill(job.pid(kDoomed), SIGKILL);
    ASSERT_EQ(halyard_wait(word, HALYARD_GE, 1, nullptr, nullptr), HALYARD_PEER_FAILED);
    job.pause(kSlow);
    for (size_t count = 0; count < kWindowFragments; ++count) signal_to(kSlow, word, context);

    std::promise<std::chrono::steady_clock::time_point> killed;
    std::vector<std::jthread> threads;
    const std::shared_future killed_at = killed.get_future().share();
    for (int index = 0; index < kThreads; ++index)
      threads.emplace_back([=] {
        std::this_thread::sleep_until(killed_at.get() + index * 100us);
        EXPECT_EQ(halyard_quiet(context), HALYARD_PEER_FAILED);
      });
    killed.set_value(std::chrono::steady_clock::now());
    kill(job.pid(kSlow), SIGKILL);
  });
  EXPECT_EQ(job.await_exit(kCaller), 0);
}

TEST(Debugged, RankHoldsUpAFirstPutBeyondTheStartUpTimeout) {
  ForkedJob job(3, kShm.settings + std::string(" HALYARD_FAILURE_TIMEOUT=off HALYARD_STARTUP_TIMEOUT=8s"));
  job.start([&](int rank) {
    auto* word = allocate<uint64_t>(1);
    job.next_stage();
    job.await_stage(rank == 2 ? 3 : 4);
    job.pause(kSlow);
    const std::jthread debugger([&] { std::this_thread::sleep_for(10s), job.resume(kSlow); });
    EXPECT_OK(halyard_put(kDefault, word, word, sizeof *word, kSlow));
  });
  EXPECT_EQ(job.await_exit(2), 0);
}

}  // namespace
}  // namespace halyard::test
