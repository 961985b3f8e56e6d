// Each of these shows a bug that is still open, and is expected to fail. journal/bugs has a page for each.
#include <sys/mman.h>

#include <csignal>

#include "agent/forked_job.h"
#include "agent/low_descriptors.h"

namespace halyard::test {
namespace {

// Copying takes 0.5 to 1 s for each GiB, so the answer is in time only if what is copied has a bound.
TEST(DISABLED_OpenBug, AFailedQuietCopiesLittle) {
  constexpr size_t kBytes = size_t{512} << 20;
  constexpr int kSlow = 1, kDoomed = 2;
  ForkedJob job(3, "HALYARD_PATHS=tcp HALYARD_FAILURE_TIMEOUT=off");
  job.start([&](int rank) {
    auto* inbox = allocate<uint8_t>(kBytes);
    job.meet();
    if (rank != 0) return job.await_stage(1);
    job.pause(kSlow);
    const void* zeros = mmap(nullptr, kBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ASSERT_OK(halyard_put_nbi(kDefault, inbox, zeros, kBytes, kSlow));
    const long before = resident_mebibytes();
    kill(job.pid(kDoomed), SIGKILL);
    ASSERT_STATUS(halyard_barrier(HALYARD_WORLD), HALYARD_PEER_FAILED);
    EXPECT_LT(resident_mebibytes() - before, 200) << "the whole put was copied first";
  });
  EXPECT_EQ(job.await_exit(0), 0);
}

// Ranks 3 and 1 are no neighbours in the world's tree, so the put needs a new path.
TEST(DISABLED_OpenBug, ARankOutlivesAShortageOfDescriptors) {
  ForkedJob job(4, kTcp.settings);
  LowDescriptors low;
  const auto play = [&](int rank) {
    auto* word = allocate<uint64_t>(1);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.meet();
    if (rank != 3) return job.await_stage(1);
    low.forbid_all_others();
    const std::jthread relief([&] { std::this_thread::sleep_for(2500ms), low.free(); });
    halyard_put(kDefault, word, word, 8, 1);
    EXPECT_NE(halyard_quiet(kDefault), HALYARD_NO_RESOURCES) << "it has left the job";
  };
  job.start(play, [&](int) { low.take(); });
  EXPECT_EQ(job.await_exit(3), 0);
}

}  // namespace
}  // namespace halyard::test
