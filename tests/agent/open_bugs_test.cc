// A bug that is still open, and its control. See journal/bugs/failed-quiet-copies-gigabytes.md.
#include <sys/mman.h>

#include <csignal>

#include "agent/forked_job.h"
#include "agent/low_descriptors.h"

namespace halyard::test {
namespace {

// Copying takes 0.5 to 1 s for each GiB, so the answer is in time only if what is copied has a bound.
void expect_a_failed_quiet_to_copy_little(size_t bytes) {
  constexpr int kSlow = 1, kDoomed = 2;
  ForkedJob job(3, "HALYARD_PATHS=tcp HALYARD_FAILURE_TIMEOUT=off");
  job.start([&](int rank) {
    auto* inbox = allocate<uint8_t>(bytes);
    job.meet();
    if (rank != 0) return job.await_stage(1);
    job.pause(kSlow);
    const void* zeros = mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ASSERT_OK(halyard_put_nbi(kDefault, inbox, zeros, bytes, kSlow));
    const long before = resident_mebibytes();
    kill(job.pid(kDoomed), SIGKILL);
    ASSERT_STATUS(halyard_barrier(HALYARD_WORLD), HALYARD_PEER_FAILED);
    EXPECT_LT(resident_mebibytes() - before, 200) << "the whole put was copied first";
  });
  EXPECT_EQ(job.await_exit(0), 0);
}

TEST(Control, AFailedQuietBehindASmallPutCopiesLittle) { expect_a_failed_quiet_to_copy_little(16 << 20); }
TEST(DISABLED_OpenBug, AFailedQuietCopiesLittle) { expect_a_failed_quiet_to_copy_little(512 << 20); }

}  // namespace
}  // namespace halyard::test
