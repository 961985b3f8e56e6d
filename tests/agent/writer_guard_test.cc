// A writer that is stopped in the very middle of a copy into a local peer's heap.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <set>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

constexpr int kOwner = 0;
constexpr int kWriter = 1;
constexpr size_t kHalf = 1 << 20;
enum Stage { kTold = 1, kWriterIsDone };

uint8_t* second_half;

// The second half of the source is unreadable. The fault stops the process, and when it is woken the copy goes on.
halyard_status put_and_stop_half_way(uint8_t* buffer, uint64_t* word) {
  auto* source = static_cast<uint8_t*>(mmap(nullptr, 2 * kHalf, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0));
  std::memset(source, 1, 2 * kHalf);
  second_half = source + kHalf;
  mprotect(second_half, kHalf, PROT_NONE);
  signal(SIGSEGV, [](int) {
    kill(getpid(), SIGSTOP);
    mprotect(second_half, kHalf, PROT_READ);
  });
  return halyard_put_signal(kDefault, buffer, source, 2 * kHalf, word, 1, HALYARD_SIGNAL_ADD, kOwner);
}

void own_the_heap(const ForkedJob& job, uint8_t* buffer, uint64_t* word) {
  ASSERT_STATUS(halyard_wait(word, HALYARD_NE, 0, nullptr, nullptr), HALYARD_PEER_FAILED);
  EXPECT_EQ(buffer[0], 1);
  std::memset(buffer, 0, 2 * kHalf);
  job.next_stage();
  job.await_stage(kWriterIsDone);
  EXPECT_TRUE(is_zero({buffer, 2 * kHalf}));
  EXPECT_EQ(*word, 0U);
}

uint8_t* in_the_heap() { return allocate<uint8_t>(2 * kHalf); }

// The owner can then only kill. tests/agent/cut_off_test.cc has what it does otherwise.
void refuse_userfaultfd(int /*rank*/) { refuse_system_call(SYS_userfaultfd); }

void start(ForkedJob& job, uint8_t* (*make_buffer)() = in_the_heap, void (*before)(int) = nullptr) {
  const auto body = [&](int rank) {
    uint8_t* buffer = make_buffer();
    auto* word = allocate<uint64_t>(1);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.meet();  // so that the writer's failure cannot fail the barrier
    if (rank == kOwner) return own_the_heap(job, buffer, word);
    if (rank != kWriter) return job.await_stage(kWriterIsDone);
    EXPECT_STATUS(put_and_stop_half_way(buffer, word), HALYARD_PEER_FAILED);
  };
  job.start(body, before);
  job.await_pause(kWriter);
}

// Returns how the writer ended.
int wake_writer_once_owner_is_told(ForkedJob& job) {
  job.await_stage(kTold);
  job.resume(kWriter);
  const int status = job.await_exit(kWriter);
  job.next_stage();
  EXPECT_EQ(job.await_exit(kOwner), 0);
  return status;
}

TEST(WriterGuard, TheWriterIsKilledBeforeTheOwnerIsToldAndNothingMoreLands) {
  ForkedJob job(3, kShm.settings);
  start(job, in_the_heap, refuse_userfaultfd);
  const int status = wake_writer_once_owner_is_told(job);
  EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << status;
}

void evict_the_owner(ForkedJob& job) {
  job.pause(kOwner);
  std::this_thread::sleep_for(3s);  // longer than the failure timeout
  job.resume(kOwner);
  EXPECT_EQ(wake_writer_once_owner_is_told(job), 0);
}

TEST(WriterGuard, AnEvictedOwnerKillsNobodyAndStillNothingMoreLands) {
  ForkedJob job(2, kShm.settings);
  start(job);
  evict_the_owner(job);
}

TEST(SharedData, IsMadePrivateAgainstAWriterThatIsStoppedInsideIt) {
  static uint8_t variables[2 * kHalf];
  ForkedJob job(2, kShm.settings, variables);
  start(job, []() -> uint8_t* {
    EXPECT_OK(halyard_register(variables, sizeof variables));
    return variables;
  });
  evict_the_owner(job);
}

// The rest of the put is bound for pages that nobody has touched.
TEST(SharedData, OfManyGibibytesIsMadePrivateWithoutTouchingThemAll) {
  constexpr size_t kBytes = size_t{3} << 30;
  static uint8_t* array;
  array = static_cast<uint8_t*>(
      mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  ASSERT_NE(array, MAP_FAILED);
  ForkedJob job(2, kShm.settings, {array, kBytes});
  job.start([&](int rank) {
    ASSERT_OK(halyard_register(array, kBytes));
    auto* word = allocate<uint64_t>(1);
    uint8_t* buffer = array + kBytes / 2;
    job.meet();  // so that the writer's failure cannot fail the allocation
    if (rank == kWriter) {
      EXPECT_STATUS(put_and_stop_half_way(buffer, word), HALYARD_PEER_FAILED);
      return;
    }
    const long before = resident_mebibytes();
    ASSERT_STATUS(halyard_wait(word, HALYARD_NE, 0, nullptr, nullptr), HALYARD_PEER_FAILED);
    EXPECT_LT(resident_mebibytes(), before + 500);
    job.next_stage();
    job.await_stage(kWriterIsDone);
    EXPECT_EQ(buffer[0], 1);
    EXPECT_TRUE(is_zero({buffer + kHalf, kHalf}));
  });
  job.await_pause(kWriter);
  evict_the_owner(job);
  munmap(array, kBytes);
}

// A third rank's exit fails the owner's finalize long before the writer has been silent for 2 s.
TEST(SharedData, TakesNoStoresOnceFinalizeHasFailed) {
  static uint8_t variables[2 * kHalf];
  ForkedJob job(3, kShm.settings, variables);
  job.start([&](int rank) {
    ASSERT_OK(halyard_register(variables, sizeof variables));
    auto* word = allocate<uint64_t>(1);
    job.meet();  // so that the exit cannot fail the allocation
    if (rank > kWriter) return;
    ASSERT_STATUS(halyard_wait(word, HALYARD_NE, 0, nullptr, nullptr), HALYARD_PEER_FAILED);
    if (rank == kWriter) return void(put_and_stop_half_way(variables, word));
    job.await_pause(kWriter);
    ASSERT_STATUS(halyard_finalize(), HALYARD_PEER_FAILED);
    std::ranges::fill(variables, 0);
    job.next_stage();
    job.await_stage(kWriterIsDone);
    EXPECT_TRUE(is_zero(variables));
  });
  wake_writer_once_owner_is_told(job);
}

TEST(WriterGuard, AWriterThatWasStoppedBetweenPutsLivesButIsRefused) {
  ForkedJob job(3, kShm.settings);
  job.start([&](int rank) {
    auto* words = allocate<uint64_t>(2);
    job.meet();  // so that the writer's failure cannot fail the allocation
    if (rank == kWriter) {
      signal_to(kOwner, &words[1]);
      kill(getpid(), SIGSTOP);
      EXPECT_STATUS(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, words, 8, 1, 0, nullptr, kOwner), HALYARD_PEER_FAILED);
      return;
    }
    if (rank == kOwner) {
      ASSERT_STATUS(halyard_wait(words, HALYARD_NE, 0, nullptr, nullptr), HALYARD_PEER_FAILED);
      job.next_stage();
    }
    job.await_stage(kWriterIsDone);
    EXPECT_EQ(words[0], 0U);
  });
  EXPECT_EQ(wake_writer_once_owner_is_told(job), 0);
}

TEST(WriterGuard, AWriterWithAPointerIsKilledBeforeTheOwnerIsTold) {
  ForkedJob job(3, kShm.settings);
  const auto body = [&](int rank) {
    auto* words = allocate<uint64_t>(2);
    job.meet();  // so that the writer's failure cannot fail the allocation
    if (rank == kWriter) {
      void* pointer = nullptr;
      ASSERT_OK(halyard_pointer_to(words, kOwner, &pointer));
      kill(getpid(), SIGSTOP);
      *static_cast<uint64_t*>(pointer) = 1;
      return;
    }
    if (rank == kOwner) {
      ASSERT_STATUS(halyard_wait(&words[1], HALYARD_NE, 0, nullptr, nullptr), HALYARD_PEER_FAILED);
      job.next_stage();
    }
    job.await_stage(kWriterIsDone);
    EXPECT_EQ(words[0], 0U);
  };
  job.start(body, refuse_userfaultfd);
  const int status = wake_writer_once_owner_is_told(job);
  EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << status;
}

size_t heaps_mapped() {
  std::set<std::string> inodes;
  std::ifstream maps("/proc/self/maps");
  for (std::string skipped, inode, name; maps >> skipped >> skipped >> skipped >> skipped >> inode;)
    if (std::getline(maps, name); name.find("halyard-heap") != std::string::npos) inodes.insert(inode);
  return inodes.size();
}

// A file keeps all of its pages while any one is mapped, and the replacement will need as many again.
TEST(WriterGuard, OfAFailedOwnerDoesNotKeepItsHeapInMemory) {
  ForkedJob job(2, kShm.settings);
  job.start([&](int rank) {
    auto* word = allocate<uint64_t>(1);
    if (rank == kOwner) return job.await_stage(1);
    ASSERT_EQ(heaps_mapped(), 2U);
    job.next_stage();
    halyard_status status = HALYARD_OK;
    while (status == HALYARD_OK) status = halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, word, 8, 1, 0, nullptr, kOwner);
    ASSERT_STATUS(status, HALYARD_PEER_FAILED);
    for (int look = 0; look < 30'000 && heaps_mapped() != 1; ++look) std::this_thread::sleep_for(1ms);
    EXPECT_EQ(heaps_mapped(), 1U);
  });
  job.expect_all_to_succeed();
}

}  // namespace
}  // namespace halyard::test
