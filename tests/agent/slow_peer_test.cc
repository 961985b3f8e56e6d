// One peer fails while another is slow. With the failure timeout off, the slow one can stay stopped until the call has
// returned, so a call that waits for it hangs.
#include <csignal>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

constexpr int kCaller = 0;
constexpr int kSlow = 1;
constexpr int kDoomed = 2;
constexpr size_t kBytes = 12 << 20;  // three windows, so that some of it is still queued
constexpr int kSpoilt = 0xEE;

struct Scene {
  const ForkedJob& job;
  uint8_t* buffer;
  uint64_t* word;
  std::vector<uint8_t> local = std::vector<uint8_t>(kBytes);

  void lend_two_puts() {
    local = pattern(7, kBytes);
    ASSERT_OK(halyard_put_nbi(kDefault, buffer, local.data(), kBytes / 2, kSlow));
    ASSERT_OK(halyard_fence(kDefault));
    ASSERT_OK(halyard_put_signal_nbi(kDefault, buffer + kBytes / 2, &local[kBytes / 2], kBytes / 2, word, 1,
                                     HALYARD_SIGNAL_ADD, kSlow));
  }
  std::jthread later(std::function<void()> action) const {
    return std::jthread([action = std::move(action)] { std::this_thread::sleep_for(200ms), action(); });
  }
  std::jthread kill_later() const {
    return later([this] { kill(job.pid(kDoomed), SIGKILL); });
  }
};

// The caller plays its part while the slow rank is stopped, and must leave the pattern in that rank's buffer.
void stage(const std::function<void(Scene&)>& play) {
  ForkedJob job(3, "HALYARD_PATHS=tcp HALYARD_FAILURE_TIMEOUT=off");
  job.start([&](int rank) {
    Scene scene{job, allocate<uint8_t>(kBytes), allocate<uint64_t>(1)};
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.next_stage();
    job.await_stage(rank == kCaller ? 3 : 4);
    if (rank == kCaller) {
      job.pause(kSlow);
      ASSERT_OK(halyard_put(kDefault, scene.buffer, scene.local.data(), 8, kDoomed));
      play(scene);
      std::ranges::fill(scene.local, kSpoilt);
      job.resume(kSlow);
      ASSERT_OK(halyard_quiet_ranks(kDefault, &kSlow, 1));
      job.next_stage();
      return job.await_stage(5);
    }
    EXPECT_EQ(std::atomic_ref(*scene.word).load(), 1U);  // the last quiet has returned, so no wait may be needed
    const halyard_wait_options on_caller{.size = sizeof on_caller, .ranks = &kCaller, .rank_count = 1};
    ASSERT_OK(halyard_wait(scene.word, HALYARD_EQ, 1, &on_caller, nullptr));
    EXPECT_TRUE(holds_pattern({scene.buffer, kBytes}, 7));
    job.next_stage();
  });
  EXPECT_EQ(job.await_exit(kCaller), 0);
  EXPECT_EQ(job.await_exit(kSlow), 0);
}

TEST(SlowPeer, DoesNotHoldUpAFailedQuietAndGetsItsWritesAllTheSame) {
  stage([](Scene& scene) {
    scene.lend_two_puts();
    const std::jthread killer = scene.kill_later();
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
    ASSERT_STATUS(halyard_barrier(HALYARD_WORLD), HALYARD_PEER_FAILED);
  });
}

TEST(SlowPeer, DoesNotHoldUpAFailedRecovery) {
  stage([](Scene& scene) {
    scene.lend_two_puts();
    const std::jthread killer = scene.kill_later();
    ASSERT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_PEER_FAILED);
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
  });
}

TEST(SlowPeer, IsAwaitedByAFailedQuietForAsLongAsItOwesAReply) {
  stage([](Scene& scene) {
    uint64_t fetched = kSpoilt;
    ASSERT_OK(halyard_get_nbi(kDefault, &fetched, scene.buffer + kBytes - 8, 8, kSlow));
    scene.lend_two_puts();
    kill(scene.job.pid(kDoomed), SIGKILL);
    const std::jthread waker = scene.later([&] { scene.job.resume(kSlow); });
    ASSERT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
    EXPECT_NE(fetched, uint64_t{kSpoilt});
  });
}

}  // namespace
}  // namespace halyard::test
