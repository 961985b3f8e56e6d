// A process whose failure detector is the last of its threads to run after a long pause.
#include <sys/mman.h>

#include <csignal>
#include <deque>

#include "agent/held_thread.h"

namespace halyard::test {
namespace {

enum Stage { kDetectorsHeld = 1, kEvicted };

const ForkedJob* the_job;

// The call begins with a valid lease, and stops at a fault in its destination until the process has been evicted.
halyard_status get_across_the_eviction(uint64_t* word, int rank) {
  static void* destination = mmap(nullptr, 8, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  signal(SIGSEGV, [](int) {
    while (the_job->stage() < kEvicted) usleep(1000);
    mprotect(destination, 8, PROT_WRITE);
  });
  return halyard_get(kDefault, destination, word, 8, rank);
}

// Each rank but the first makes one call, on itself or on rank 1. None of them closes its writer guards meanwhile.
TEST(Lease, NoDirectCallSucceedsAfterItHasRunOut) {
  if (!HeldThread::is_possible()) GTEST_SKIP() << "tracing is not allowed";
  using Call = halyard_status (*)(uint64_t * word, int self);
  static uint64_t value;
  static int met;
  static constexpr int kPeer = 1;
  const std::vector<Call> calls{
      [](uint64_t* word, int self) { return halyard_get(kDefault, &value, word, 8, self); },
      [](uint64_t* word, int) { return halyard_get(kDefault, &value, word, 8, kPeer); },
      [](uint64_t* word, int) { return halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, word, 8, 1, 0, &value, kPeer); },
      [](uint64_t* word, int) { return halyard_put(kDefault, word, &value, 8, kPeer); },
      [](uint64_t*, int) { return halyard_quiet(kDefault); },
      [](uint64_t*, int) { return halyard_quiet_ranks(kDefault, &kPeer, 1); },
      [](uint64_t* word, int self) {
        const halyard_condition never{word, 99, HALYARD_EQ, HALYARD_WORD_U64};
        const halyard_wait_options options{.size = sizeof options, .ranks = &self, .rank_count = 1};
        return halyard_test_any(&never, 1, &options, &met, nullptr);
      },
      [](uint64_t* word, int) { return get_across_the_eviction(word, kPeer); }};
  const int last = static_cast<int>(calls.size());
  ForkedJob job(last + 1, kShm.settings);
  the_job = &job;
  auto* ready = static_cast<std::atomic<bool>*>(mmap(nullptr, 1, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  job.start([&](int rank) {
    auto* word = allocate<uint64_t>(1);
    ASSERT_OK(halyard_get(kDefault, &value, word, 8, kPeer));
    job.meet();
    if (rank == 0) {
      *ready = true;
      for (int other = 1; other <= last; ++other) {
        const halyard_wait_options options{.size = sizeof options, .ranks = &other, .rank_count = 1};
        ASSERT_STATUS(halyard_wait(word, HALYARD_NE, 0, &options, nullptr), HALYARD_PEER_FAILED);
      }
      job.await_stage(kDetectorsHeld);
      return job.next_stage();
    }
    if (rank != last) job.await_stage(kEvicted);
    EXPECT_STATUS(calls[rank - 1](word, rank), HALYARD_PEER_FAILED);
  });
  await_that([&] { return ready->load(); });
  munmap(ready, 1);
  {
    std::deque<HeldThread> held;
    for (int rank = 1; rank <= last; ++rank) ASSERT_TRUE(held.emplace_back(job.pid(rank), "halyard-detect"));
    job.next_stage();
    job.await_stage(kEvicted);
    std::this_thread::sleep_for(500ms);  // for a call to succeed in, if it would
  }
  for (int rank = 0; rank <= last; ++rank) EXPECT_EQ(job.await_exit(rank), 0) << "rank " << rank;
}

}  // namespace
}  // namespace halyard::test
