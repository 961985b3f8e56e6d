// What a failed peer on this host leaves behind in a process that had mapped its memory.
#include <sys/mman.h>
#include <sys/resource.h>

#include <csignal>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

constexpr int kSurvivor = 0;
constexpr int kDoomed = 1;
constexpr size_t kMiB = 1 << 20;

size_t mebibytes_in_status(const std::string& field) {
  std::ifstream status("/proc/self/status");
  size_t kibibytes = 0;
  for (std::string word; status >> word;)
    if (word == field) status >> kibibytes;
  return kibibytes / 1024;
}

void await_failure(const uint64_t* never) {
  ASSERT_STATUS(halyard_wait(never, HALYARD_NE, 0, nullptr, nullptr), HALYARD_PEER_FAILED);
}

// The survivor runs `body` with `bytes` of symmetric memory, and must kill the other rank.
void survive(size_t bytes, const std::function<void(uint8_t* memory, pid_t doomed)>& body) {
  ForkedJob job(2, kShm.settings);
  job.start([&](int rank) {
    auto* memory = allocate<uint8_t>(bytes);
    job.meet();
    rank == kDoomed ? job.await_stage(1) : body(memory, job.pid(kDoomed));
  });
  EXPECT_EQ(job.await_exit(kSurvivor), 0);
}

TEST(Limits, AFailedPeersHeapDoesNotCountAsDataThoughPointersIntoItStayValid) {
  for (const bool take_pointer : {false, true}) {
    survive(8, [&](uint8_t* memory, pid_t doomed) {
      const rlimit limit{4096 * kMiB, 4096 * kMiB};
      ASSERT_EQ(setrlimit(RLIMIT_DATA, &limit), 0);
      void* pointer = memory;
      if (take_pointer) {
        ASSERT_OK(halyard_pointer_to(memory, kDoomed, &pointer));
      }
      kill(doomed, SIGKILL);
      await_failure(reinterpret_cast<uint64_t*>(memory));
      EXPECT_NE(mmap(nullptr, kMiB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), MAP_FAILED);
      std::this_thread::sleep_for(100ms);  // in which the heap is usually released
      *static_cast<volatile uint8_t*>(pointer) = 1;
    });
  }
}

TEST(FailedPeer, GivesItsAddressesBack) {
  survive(8, [](uint8_t* memory, pid_t doomed) {
    const size_t before = mebibytes_in_status("VmSize:");
    kill(doomed, SIGKILL);
    await_failure(reinterpret_cast<uint64_t*>(memory));
    await_that([&] { return mebibytes_in_status("VmSize:") < before - 20'000; });
  });
}

// The copy faults as it begins, and goes on once the peer's failure is known. It must not come to the second half.
void fail_early_in_a_copy(const std::function<halyard_status(uint8_t* symmetric, uint8_t* local, size_t bytes)>& copy) {
  static constexpr size_t kBytes = 64 * kMiB;
  static uint8_t* local;
  static std::atomic<int> stage;
  survive(kBytes, [&](uint8_t* memory, pid_t doomed) {
    local = static_cast<uint8_t*>(mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    signal(SIGSEGV, [](int) {
      if (stage++ != 0) _exit(1);
      while (stage == 1) sched_yield();
      mprotect(local, kBytes / 2, PROT_READ | PROT_WRITE);
    });
    const std::jthread killer([&] {
      await_that([] { return stage == 1; });
      kill(doomed, SIGKILL);
      await_failure(reinterpret_cast<uint64_t*>(memory));
      ++stage;
    });
    EXPECT_STATUS(copy(memory, local, kBytes), HALYARD_PEER_FAILED);
  });
}

TEST(FailedPeer, CutsALongCopyShort) {
  fail_early_in_a_copy([](uint8_t* symmetric, uint8_t* local, size_t bytes) {
    return halyard_put(kDefault, symmetric, local, bytes, kDoomed);
  });
  fail_early_in_a_copy([](uint8_t* symmetric, uint8_t* local, size_t bytes) {
    return halyard_get(kDefault, local, symmetric, bytes, kDoomed);
  });
  for (const size_t blocks : {1, 4096}) {
    fail_early_in_a_copy([&](uint8_t* symmetric, uint8_t* local, size_t bytes) {
      const halyard_strides strides{bytes / blocks - 8, {blocks, 1}, {bytes / blocks, 0}, {bytes / blocks, 0}};
      return halyard_put_strided(kDefault, symmetric, local, &strides, nullptr, 0, HALYARD_SIGNAL_ADD, kDoomed);
    });
  }
}

}  // namespace
}  // namespace halyard::test
