// See journal/bugs/failed-quiet-copies-gigabytes.md.
#include <sys/mman.h>

#include <csignal>

#include "agent/forked_job.h"
#include "agent/low_descriptors.h"

namespace halyard::test {
namespace {

// Copying takes 0.5 to 1 s for each GiB, so the answer is in time only if what is copied has a bound.
void expect_a_failed_quiet_to_copy_little(size_t bytes, bool resigns) {
  constexpr int kSlow = 1, kDoomed = 2;
  ForkedJob job(3, "HALYARD_PATHS=tcp HALYARD_FAILURE_TIMEOUT=off");
  job.start([&](int rank) {
    auto* inbox = allocate<uint8_t>(bytes);
    auto* word = allocate<uint64_t>(1);
    job.meet();
    if (rank != 0) {
      job.await_stage(1);
      constexpr int kSender = 0;
      const halyard_wait_options on_sender{.size = sizeof on_sender, .ranks = &kSender, .rank_count = 1};
      EXPECT_STATUS(halyard_wait(word, HALYARD_EQ, 1, &on_sender, nullptr), resigns ? HALYARD_PEER_FAILED : HALYARD_OK);
      return job.next_stage();
    }
    job.pause(kSlow);
    const void* zeros = mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ASSERT_OK(halyard_put_signal_nbi(kDefault, inbox, zeros, bytes, word, 1, HALYARD_SIGNAL_SET, kSlow));
    const long before = resident_mebibytes();
    kill(job.pid(kDoomed), SIGKILL);
    ASSERT_STATUS(halyard_barrier(HALYARD_WORLD), HALYARD_PEER_FAILED);
    EXPECT_LT(resident_mebibytes() - before, 200) << "the whole put was copied first";
    job.resume(kSlow);
    job.next_stage();
    job.await_stage(2);
  });
  EXPECT_EQ(job.await_exit(0), 0);
  EXPECT_EQ(job.await_exit(kSlow), 0);
}

TEST(FailedQuiet, BehindASmallPutCopiesLittle) { expect_a_failed_quiet_to_copy_little(16 << 20, false); }
TEST(FailedQuiet, BehindAHugePutResignsAndItsTargetIsTold) { expect_a_failed_quiet_to_copy_little(512 << 20, true); }

}  // namespace
}  // namespace halyard::test
