// A failed writer that can still store into a local peer's heap, and that the owner may not kill.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

constexpr int kOwner = 0;
constexpr int kWriter = 1;
constexpr size_t kPart = 64 << 10;
enum Stage { kTold = 1, kWriterIsDone, kNever };

bool kernel_can_cut_off() {
  const auto faults = static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | 1));
  uffdio_api api{.api = UFFD_API, .features = 1 << 12};  // write protection in shared memory
  const bool can = ioctl(faults, UFFDIO_API, &api) == 0;
  close(faults);
  return can;
}

void refuse_to_kill(int /*rank*/) { refuse_system_call(SYS_pidfd_send_signal); }

// As from another pid namespace, under Docker's filter. The writer can still open a pidfd of its own.
void refuse_everything(int rank) {
  refuse_system_call(SYS_userfaultfd);
  if (rank != kWriter) refuse_system_call(SYS_pidfd_open);
}

// The buffer has three parts: one that the writer has touched, one that the owner touches only after the verdict, and
// one that nobody touches. `write` stops the process, and must then store into all three.
void expect_nothing_to_land(const std::function<void(uint8_t* buffer)>& write, void (*before)(int),
                            halyard_status owners_error = HALYARD_PEER_FAILED, int writers_end = 0) {
  ForkedJob job(3, kShm.settings);
  const auto body = [&](int rank) {
    auto* word = allocate<uint64_t>(1);
    auto* buffer = allocate<uint8_t>(3 * kPart);
    const std::vector<uint8_t> zeros(kPart);
    ASSERT_OK(halyard_put(kDefault, buffer, zeros.data(), kPart, kOwner));
    job.meet();  // so that the writer's failure cannot fail the allocation
    if (rank == kWriter) return write(buffer);
    if (rank != kOwner) return job.await_stage(kNever);
    const halyard_wait_options options{.size = sizeof options, .ranks = &kWriter, .rank_count = 1};
    const halyard_status status = halyard_wait(word, HALYARD_NE, 0, &options, nullptr);
    std::memset(buffer, 0, 2 * kPart);
    job.next_stage();
    ASSERT_STATUS(status, owners_error);
    job.await_stage(kWriterIsDone);
    EXPECT_TRUE(is_zero({buffer, 3 * kPart}));
    if (owners_error == HALYARD_PEER_FAILED) signal_to(2, word);  // it can go on
  };
  job.start(body, before);
  job.await_stage(kTold);
  job.resume(kWriter);
  EXPECT_EQ(job.await_exit(kWriter), writers_end);
  job.next_stage();
  EXPECT_EQ(job.await_exit(kOwner), 0);
}

void put_and_stop_inside(uint8_t* buffer) {
  static void* source = mmap(nullptr, 3 * kPart, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::memset(source, 1, 3 * kPart);
  mprotect(source, 3 * kPart, PROT_NONE);
  signal(SIGSEGV, [](int) { raise(SIGSTOP), mprotect(source, 3 * kPart, PROT_READ); });
  EXPECT_STATUS(halyard_put(kDefault, buffer, source, 3 * kPart, kOwner), HALYARD_PEER_FAILED);
}

uint8_t* pointer_to(uint8_t* buffer) {
  void* pointer = nullptr;
  EXPECT_OK(halyard_pointer_to(buffer, kOwner, &pointer));
  return static_cast<uint8_t*>(pointer);
}

// Each part is the first to be stored into in one run, since the first store blocks until the writer has been told.
std::function<void(uint8_t*)> stop_and_store_through_a_pointer(size_t first_part) {
  return [=](uint8_t* buffer) {
    uint8_t* pointer = pointer_to(buffer);
    raise(SIGSTOP);
    for (size_t part = 0; part < 3; ++part) pointer[(first_part + part) % 3 * kPart + kPart / 2] = 1;
    EXPECT_STATUS(halyard_quiet(kDefault), HALYARD_PEER_FAILED);
  };
}

class CutOff : public testing::Test {
  void SetUp() override {
    if (!kernel_can_cut_off()) GTEST_SKIP() << "userfaultfd is refused, or too old";
  }
};

TEST_F(CutOff, AWriterThatIsPausedInsideAPutGetsAnError) { expect_nothing_to_land(put_and_stop_inside, nullptr); }

TEST_F(CutOff, AnOwnerOutlivesAWriterThatItCannotKill) { expect_nothing_to_land(put_and_stop_inside, refuse_to_kill); }

TEST_F(CutOff, APointersHolderLivesAndStoresNothingAfterTheError) {
  for (size_t part = 0; part < 3; ++part)
    expect_nothing_to_land(stop_and_store_through_a_pointer(part), refuse_to_kill);
}

// Rank 2's registered memory is reached by frames, for which the writer would copy its source with the lock held.
TEST_F(CutOff, APointerThatIsAPutsSourceHangsNobody) {
  for (const bool was_used_before : {false, true}) {
    ForkedJob job(3, kShm.settings);
    job.start([&](int rank) {
      static uint64_t registered[3];
      ASSERT_OK(halyard_register(registered, sizeof registered));
      auto* word = allocate<uint64_t>(1);
      auto* buffer = allocate<uint8_t>(3 * kPart);
      job.meet();
      if (rank == kWriter) {
        const uint8_t* pointer = pointer_to(buffer);
        ASSERT_OK(halyard_put(kDefault, registered, was_used_before ? pointer : buffer, sizeof registered, 2));
        raise(SIGSTOP);
        EXPECT_STATUS(halyard_put(kDefault, registered, pointer + 2 * kPart, sizeof registered, 2),
                      HALYARD_PEER_FAILED);
        return;
      }
      if (rank == kOwner) {
        EXPECT_STATUS(halyard_wait(word, HALYARD_NE, 0, nullptr, nullptr), HALYARD_PEER_FAILED);
        job.next_stage();
      }
      job.await_stage(kNever);
    });
    job.await_stage(kTold);
    job.resume(kWriter);
    EXPECT_EQ(job.await_exit(kWriter), was_used_before ? SIGKILL : 0);
  }
}

TEST(WriterGuard, AnOwnerThatCanNeitherCutOffNorKillAPointersHolderStops) {
  expect_nothing_to_land(stop_and_store_through_a_pointer(0), refuse_everything, HALYARD_NO_RESOURCES);
}

TEST(WriterGuard, AnOwnerOutlivesAPointersHolderThatCrashesOutOfItsSight) {
  const auto crash = [](uint8_t* buffer) {
    pointer_to(buffer);
    _exit(0);
  };
  expect_nothing_to_land(crash, refuse_everything);
  if (!kernel_can_cut_off()) return;
  expect_nothing_to_land(crash, [](int) { refuse_system_call(SYS_pidfd_open); });
}

TEST(WriterGuard, AWriterThatIsPausedInsideAPutIsKilledWithoutUserfaultfd) {
  expect_nothing_to_land(
      put_and_stop_inside, [](int) { refuse_system_call(SYS_userfaultfd); }, HALYARD_PEER_FAILED, SIGKILL);
}

TEST(WriterGuard, AWriterThatIsPausedInsideAPutIsKilledOnAKernelWithNoPidfd) {
  const auto age_the_kernel = [](int) {
    for (const uint32_t call : {SYS_userfaultfd, SYS_pidfd_open, SYS_pidfd_send_signal})
      refuse_system_call(call, ENOSYS);
  };
  expect_nothing_to_land(put_and_stop_inside, age_the_kernel, HALYARD_PEER_FAILED, SIGKILL);
}

TEST(WriterGuard, AnOwnerThatCanNeitherCutOffNorKillAWriterStops) {
  expect_nothing_to_land(put_and_stop_inside, refuse_everything, HALYARD_NO_RESOURCES);
}

}  // namespace
}  // namespace halyard::test
