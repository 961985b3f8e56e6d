// The program's shared variables keep the segment's file alive after halyard_finalize, and the heap is in that file
// too.
#include <sys/stat.h>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

size_t bytes_in_open_segment() {
  for (const auto& descriptor : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code closed;
    struct stat facts {};
    if (read_symlink(descriptor, closed).string().find("halyard-heap") != std::string::npos &&
        stat(descriptor.path().c_str(), &facts) == 0)
      return facts.st_blocks * 512;
  }
  ADD_FAILURE() << "the variables were not shared";
  return 0;
}

TEST(SharedData, KeepsNoHeapBlockInMemoryAfterFinalize) {
  constexpr size_t kBytes = 32 << 20;
  static uint8_t variables[8192];
  ForkedJob job(2, kShm.settings, variables);
  job.start([&](int) {
    std::memset(allocate<uint8_t>(kBytes), 1, kBytes);
    ASSERT_OK(halyard_finalize());
    EXPECT_LT(bytes_in_open_segment(), kBytes / 2);
  });
  job.expect_all_to_succeed();
}

TEST(SharedData, KeepsTheHeapForPeersPointersIfFinalizeHasFailed) {
  constexpr size_t kBytes = 32 << 20;
  static uint8_t variables[8192];
  ForkedJob job(2, kShm.settings, variables);
  job.start([&](int rank) {
    std::memset(allocate<uint8_t>(kBytes), 1, kBytes);
    job.meet();
    if (rank != 0) return;
    ASSERT_STATUS(halyard_finalize(), HALYARD_PEER_FAILED);
    EXPECT_GE(bytes_in_open_segment(), kBytes);
  });
  job.expect_all_to_succeed();
}

}  // namespace
}  // namespace halyard::test
