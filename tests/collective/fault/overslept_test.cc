// One thread is in a call when rank 1 fails, and gets no time to run until another has been told.
#include <atomic>
#include <functional>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

constexpr int kVictim = 1;
constexpr size_t kBytes = 600'000;  // several fragments

std::atomic<bool> told{false};

void sleep_until_told(int /*signal*/) {
  while (!told) std::this_thread::sleep_for(1ms);
}

void oversleep(const std::function<halyard_status(uint64_t* memory)>& call) {
  const uint32_t incarnation = join(&kWillRejoin);
  auto* memory = incarnation == 0 ? allocate<uint64_t>(kBytes / 8) : nullptr;
  std::signal(SIGUSR1, sleep_until_told);
  std::jthread sleeper;
  std::jthread freezer;
  if (incarnation == 0) {
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    if (my_rank() == kVictim) std::raise(SIGSTOP);
    // This thread gets to the loop first, and so the sleeper does not take it along.
    sleeper = std::jthread([&] {
      std::this_thread::sleep_for(800ms);
      expect_blame(call(memory), kVictim);
    });
    freezer = std::jthread([thread = sleeper.native_handle()] {
      std::this_thread::sleep_for(1600ms);
      pthread_kill(thread, SIGUSR1);
    });
    halyard_group never = nullptr;
    const std::array both{0, kVictim};
    expect_blame(halyard_group_create(both.data(), both.size(), 0, &never), kVictim);
  }
  told = true;
  freezer = {};
  sleeper = {};
  if (incarnation == 0) {
    ASSERT_OK(halyard_rejoin());
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Overslept, AWaitOnARankStillFails) {
  oversleep([](uint64_t* word) {
    const halyard_wait_options options{.size = sizeof options, .ranks = &kVictim, .rank_count = 1};
    return halyard_wait(word, HALYARD_NE, 0, &options, nullptr);
  });
}

TEST(Overslept, AQuietStillFails) {
  oversleep([](uint64_t* word) {
    EXPECT_OK(halyard_put(nullptr, word, word, 8, kVictim));
    return halyard_quiet(nullptr);
  });
}

TEST(Overslept, ALongGetStillFails) {
  oversleep([](uint64_t* memory) { return halyard_get(nullptr, memory, memory, kBytes, kVictim); });
}

}  // namespace
}  // namespace halyard::test
