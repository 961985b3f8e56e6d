// What a transfer's error says when a survivor has exited because of another's failure.
#include <csignal>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

constexpr int kLast = 0;
constexpr int kFollower = 1;
constexpr int kKilled = 2;

// The follower exits only when the last rank knows of the kill, so there is no doubt about which came first.
void expect_the_kill_to_be_named_by_an_atomic_on(int target) {
  ForkedJob job(3, kShm.settings);
  job.start([&](int rank) {
    auto* word = allocate<uint64_t>(1);
    job.meet();
    if (rank == kKilled) raise(SIGKILL);
    ASSERT_STATUS(halyard_wait(word, HALYARD_NE, 0, nullptr, nullptr), HALYARD_PEER_FAILED);
    if (rank == kFollower) return job.await_stage(1);
    ASSERT_EQ(halyard_last_error()->rank, kKilled);
    job.next_stage();
    uint64_t old = 0;
    await_that([&] {
      return halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, word, sizeof *word, 0, 0, &old, target) ==
             HALYARD_PEER_FAILED;
    });
    const std::string message = halyard_last_error()->message;
    EXPECT_NE(message.find("rank " + std::to_string(kKilled)), message.npos) << "the cause is not named: " << message;
  });
  EXPECT_EQ(job.await_exit(kLast), 0);
}

TEST(FailedPeer, IsNamedByAnAtomicOnIt) { expect_the_kill_to_be_named_by_an_atomic_on(kKilled); }

TEST(FailedPeer, IsNamedByAnAtomicOnASurvivorThatHasExited) { expect_the_kill_to_be_named_by_an_atomic_on(kFollower); }

}  // namespace
}  // namespace halyard::test
