// Global variables that halyard_init has moved to shared memory.
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <ucontext.h>

#include <csignal>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

// The region starts at an odd address, and shares its pages with bytes that are not in it.
struct {
  uint8_t before[11] = {7};
  uint8_t bytes[9997] = {};
  uint64_t word = 5;
} globals;
const std::span<uint8_t> kRegion(globals.bytes, sizeof globals - sizeof globals.before);

void register_globals() { ASSERT_OK(halyard_register(kRegion.data(), kRegion.size())); }

bool can_map(int rank) {
  void* pointer = nullptr;
  EXPECT_OK(halyard_pointer_to(&globals.word, rank, &pointer));
  return pointer != nullptr;
}

// Each rank in turn, so that the other has gone to sleep.
void swap_bytes(int rank) {
  const auto mine = pattern(rank, sizeof globals.bytes);
  if (rank == 1) await(&globals.word, 6);
  std::this_thread::sleep_for(50ms);  // outlasts the traffic of set-up, which would wake the other rank too
  ASSERT_OK(halyard_put_signal(kDefault, globals.bytes, mine.data(), mine.size(), &globals.word, 1, HALYARD_SIGNAL_ADD,
                               1 - rank));
  await(&globals.word, 6);
  EXPECT_THAT(globals.bytes, testing::ElementsAreArray(pattern(1 - rank, sizeof globals.bytes)));
  EXPECT_EQ(globals.before[0], 7);
}

TEST(SharedData, TakesDirectStoresThatWakeItsOwner) {
  ForkedJob job(2, kShm.settings, kRegion);
  job.run([](int rank) {
    register_globals();
    swap_bytes(rank);
    EXPECT_GE(counter("direct_bytes"), sizeof globals.bytes);
    EXPECT_TRUE(can_map(1 - rank));
  });
}

TEST(SharedData, IsNotMadeByARankThatHasAnotherThreadAndFramesStillReachThatOne) {
  ForkedJob job(2, kShm.settings, kRegion);
  job.run(
      [](int rank) {
        register_globals();
        swap_bytes(rank);
        EXPECT_FALSE(can_map(1 - rank));
      },
      [](int rank) {
        if (rank == 1) std::thread(pause).detach();
      });
}

TEST(SharedData, OfManyGibibytesCostsOnlyThePagesThatAreWrittenEvenAtAFork) {
  constexpr size_t kBytes = size_t{5} << 30;
  constexpr size_t kWritten[] = {0, 70'000'001, kBytes - 4096 - 1};
  auto* array = static_cast<uint8_t*>(
      mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  ASSERT_NE(array, MAP_FAILED);
  for (const size_t at : kWritten) array[at] = 7;
  ForkedJob job(2, kShm.settings, {array, kBytes});
  job.run([&](int rank) {
    ASSERT_OK(halyard_register(array, kBytes));
    auto* word = reinterpret_cast<uint64_t*>(array + kBytes - 8);
    signal_to(1 - rank, word);
    await(word, 1);
    void* pointer = nullptr;
    ASSERT_OK(halyard_pointer_to(word, 1 - rank, &pointer));
    EXPECT_NE(pointer, nullptr);

    const long before = resident_mebibytes();
    const auto intact = [&] { return std::ranges::all_of(kWritten, [&](size_t at) { return array[at] == 7; }); };
    const pid_t child = fork();
    if (child == 0) _exit(intact() && *word == 1 && array[kBytes / 2] == 0 ? 0 : 1);
    int status = -1;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    EXPECT_EQ(status, 0);
    EXPECT_TRUE(intact());
    EXPECT_LT(resident_mebibytes(), before + 100);
    EXPECT_LT(before, 2000);
  });
  munmap(array, kBytes);
}

TEST(SharedData, CanBeSwitchedOff) {
  ForkedJob job(2, "HALYARD_SHARE_VARIABLES=off", kRegion);
  job.run([](int rank) {
    register_globals();
    EXPECT_FALSE(can_map(1 - rank));
  });
}

TEST(SharedData, IsCopiedForAChildBetweenTheProgramsOwnForkHandlers) {
  ForkedJob job(2, kShm.settings, kRegion);
  job.run(
      [&](int rank) {
        register_globals();
        if (rank == 1) return job.await_stage(2);
        ASSERT_TRUE(can_map(1));
        const pid_t child = fork();
        if (child == 0) {
          job.await_stage(1);
          _exit(globals.word == 5 && globals.bytes[0] == 1 && globals.bytes[1] == 1 ? 0 : 1);
        }
        globals.word = 9;
        job.next_stage();
        int status = -1;
        waitpid(child, &status, 0);
        EXPECT_EQ(status, 0);
        EXPECT_EQ(globals.bytes[1], 0);
        job.next_stage();
      },
      [](int) { pthread_atfork([] { globals.bytes[0] = 1; }, nullptr, [] { globals.bytes[1] = 1; }); });
}

TEST(SharedData, IsNotWrittenByTheSignalHandlerOfAChildThatHasOnlyJustBeenForked) {
  ForkedJob(1, kShm.settings, kRegion).run([](int) {
    signal(SIGTERM, [](int) {
      globals.word = 6;
      _exit(0);
    });
    for (int round = 0; round < 200; ++round) {
      const pid_t child = fork();
      while (child == 0) pause();
      kill(child, SIGTERM);
      waitpid(child, nullptr, 0);
      ASSERT_EQ(globals.word, 5U);
    }
  });
}

TEST(SharedData, IsNotWrittenByAChildThatRanNoForkHandlers) {
  ForkedJob(1, kShm.settings, kRegion).run([](int) {
    const auto child = static_cast<pid_t>(syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0));
    if (child == 0) {
      globals.word = 6;
      _exit(0);
    }
    ASSERT_EQ(waitpid(child, nullptr, 0), child);
    EXPECT_EQ(globals.word, 5U);
  });
}

TEST(SharedData, IsNotMadeOfPagesThatTheProgramHasProtected) {
  alignas(64 << 10) static uint8_t guarded[128 << 10];
  for (const int protection : {PROT_NONE, PROT_READ}) {
    ForkedJob(2, kShm.settings, guarded)
        .run(
            [](int rank) {
              ASSERT_OK(halyard_register(guarded, sizeof guarded));
              void* pointer = nullptr;
              ASSERT_OK(halyard_pointer_to(guarded, 1 - rank, &pointer));
              EXPECT_EQ(pointer, nullptr);
            },
            [&](int) { mprotect(guarded + sizeof guarded / 2, getpagesize(), protection); });
  }
}

TEST(SharedData, IsNotMadeOfTheStackThatTheCallerRunsOn) {
  static uint8_t stack[1 << 20];
  in_a_fresh_process("", [] {
    ucontext_t coroutine;
    getcontext(&coroutine);
    coroutine.uc_stack = {.ss_sp = stack, .ss_size = sizeof stack};
    const auto body = [] {
      const halyard_init_options options{.size = sizeof options, .variables = stack, .variables_bytes = sizeof stack};
      _exit(halyard_init(&options));
    };
    makecontext(&coroutine, body, 0);
    setcontext(&coroutine);
  });
}

}  // namespace
}  // namespace halyard::test
