// See journal/bugs/failed-quiet-copies-gigabytes.md.
#include <sys/mman.h>

#include <csignal>

#include "agent/forked_job.h"
#include "agent/low_descriptors.h"

namespace halyard::test {
namespace {

// The first read of that page takes longer than a quiet may copy for, on any machine.
void make_slow(void* page) {
  static void* slow_page;
  slow_page = page;
  mprotect(page, 1, PROT_NONE);
  std::signal(SIGSEGV, [](int) {
    sleep(2);
    mprotect(slow_page, 1, PROT_READ);
    std::signal(SIGSEGV, SIG_DFL);
  });
}

// Copying takes 0.5 to 1 s for each GiB, so after a silence the answer is in time only if what is copied has a bound.
void fail_a_quiet_behind_a_put(size_t bytes, int signal, bool resigns) {
  constexpr int kSlow = 1, kDoomed = 2;
  ForkedJob job(3, signal == SIGKILL ? "HALYARD_PATHS=tcp HALYARD_FAILURE_TIMEOUT=off"
                                     : "HALYARD_PATHS=tcp HALYARD_FAILURE_TIMEOUT=5s");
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
    if (signal == SIGSTOP) {  // first, since the slow rank may pause only briefly
      job.pause(kDoomed);
      ASSERT_STATUS(halyard_barrier(HALYARD_WORLD), HALYARD_PEER_FAILED);
    }
    job.pause(kSlow);
    void* zeros = mmap(nullptr, bytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (signal == SIGKILL && resigns) make_slow(static_cast<char*>(zeros) + (128 << 20));
    ASSERT_OK(halyard_put_signal_nbi(kDefault, inbox, zeros, bytes, word, 1, HALYARD_SIGNAL_SET, kSlow));
    const long before = resident_mebibytes();
    kill(job.pid(kDoomed), signal);
    ASSERT_STATUS(halyard_barrier(HALYARD_WORLD), HALYARD_PEER_FAILED);
    if (signal == SIGSTOP || resigns) {
      EXPECT_LT(resident_mebibytes() - before, 200) << "the whole put was copied first";
    }
    job.resume(kSlow);
    job.next_stage();
    job.await_stage(2);
  });
  EXPECT_EQ(job.await_exit(0), 0);
  EXPECT_EQ(job.await_exit(kSlow), 0);
}

TEST(FailedQuiet, BehindASmallPutCopiesLittle) { fail_a_quiet_behind_a_put(16 << 20, SIGSTOP, false); }
TEST(FailedQuiet, BehindAHugePutResignsAndItsTargetIsTold) { fail_a_quiet_behind_a_put(512 << 20, SIGSTOP, true); }
TEST(FailedQuiet, AfterACrashHasTheTimeToCopyMore) { fail_a_quiet_behind_a_put(224 << 20, SIGKILL, false); }
TEST(FailedQuiet, AfterACrashResignsWhenThatTimeIsUp) { fail_a_quiet_behind_a_put(512 << 20, SIGKILL, true); }

}  // namespace
}  // namespace halyard::test
