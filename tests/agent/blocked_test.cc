// A thread blocks in a page fault while it holds the agent's lock, as on a mapped file whose server is slow.
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "forked_job.h"

namespace halyard::test {
namespace {

constexpr size_t kPageBytes = 4096;

bool has_user_faults() {
  const long faults = syscall(SYS_userfaultfd, 0);
  return faults >= 0 && close(static_cast<int>(faults)) == 0;
}

// Begins stage 1 when the put has met the page, and supplies the page at stage 2.
halyard_status put_from_missing_page(const ForkedJob& job, void* target, int rank) {
  void* page = mmap(nullptr, kPageBytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const auto faults = static_cast<int>(syscall(SYS_userfaultfd, 0));
  uffdio_api api{.api = UFFD_API};
  uffdio_register range{{reinterpret_cast<uintptr_t>(page), kPageBytes}, UFFDIO_REGISTER_MODE_MISSING};
  EXPECT_TRUE(ioctl(faults, UFFDIO_API, &api) == 0 && ioctl(faults, UFFDIO_REGISTER, &range) == 0);
  const std::jthread server([&] {
    uffd_msg message{};
    EXPECT_GT(read(faults, &message, sizeof message), 0);
    job.next_stage();
    job.await_stage(2);
    close(faults);
  });
  const halyard_status status = halyard_put(HALYARD_DEFAULT_CONTEXT, target, page, kPageBytes, rank);
  return status == HALYARD_OK ? halyard_quiet_ranks(HALYARD_DEFAULT_CONTEXT, &rank, 1) : status;
}

// Runs `meanwhile` in ranks 1 and 2 while rank 0 is blocked. Rank 1 must end it.
void block_rank_0(halyard_status expected, const std::function<void(const ForkedJob&, int, uint64_t*)>& meanwhile) {
  if (!has_user_faults()) GTEST_SKIP() << "this needs userfaultfd";
  ForkedJob job(3, kTcp.settings);
  job.start([&](int rank) {
    uint64_t* words = nullptr;
    ASSERT_OK(halyard_alloc(2 * kPageBytes, 0, reinterpret_cast<void**>(&words)));
    for (int other = 0; other < 3; ++other) ASSERT_OK(halyard_connect(&other, 1));
    job.meet();
    if (rank == 0) {
      EXPECT_STATUS(put_from_missing_page(job, words + 1, 1), expected);
      return job.next_stage();
    }
    job.await_stage(1);
    meanwhile(job, rank, words);
  });
  job.expect_all_to_succeed();
}

TEST(Blocked, ARankThatNobodyWaitsForSurvivesAnothersExit) {
  block_rank_0(HALYARD_OK, [](const ForkedJob& job, int rank, uint64_t* word) {
    if (rank == 2) return;
    const int blocked = 0;
    const halyard_wait_options options{
        .size = sizeof options, .ranks = &blocked, .rank_count = 1, .timeout_ns = 3'500'000'000};
    EXPECT_STATUS(halyard_wait(word, HALYARD_EQ, 1, &options, nullptr), HALYARD_TIMED_OUT);
    job.next_stage();
    job.await_stage(3);
  });
}

// The start-up timeout would end the get too, but would evict rank 1.
TEST(Blocked, ARankThatHoldsUpAnothersCallIsTheOneThatFails) {
  block_rank_0(HALYARD_PEER_FAILED, [](const ForkedJob& job, int rank, uint64_t* word) {
    if (rank == 1) {
      EXPECT_STATUS(halyard_get(HALYARD_DEFAULT_CONTEXT, word, word, sizeof *word, 0), HALYARD_PEER_FAILED);
      EXPECT_EQ(halyard_last_error()->rank, 0);
      EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_PAUSED);
      job.next_stage();
    }
    job.await_stage(3);
  });
}

}  // namespace
}  // namespace halyard::test
