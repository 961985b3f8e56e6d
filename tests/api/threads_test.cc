#include <thread>

#include "api/ring.h"
#include "support/conditions.h"

namespace halyard::test {
namespace {

void in_threads(size_t count, const std::function<void(size_t)>& body) {
  std::vector<std::jthread> threads;
  for (size_t index = 0; index < count; ++index) threads.emplace_back(body, index);
}

TEST(Threads, EachKeepTheirOwnExchangeGoingOnSharedAndPrivateContexts) {
  constexpr size_t kThreads = 6;
  constexpr size_t kStrip = 70'000;
  constexpr uint64_t kRounds = 40;
  const Symmetric<uint8_t> strips(kThreads * kStrip);
  const Symmetric<uint64_t> arrived(kThreads);
  const Symmetric<uint64_t> consumed(kThreads);
  const Symmetric<uint64_t> total(1);
  in_threads(kThreads, [&](size_t thread) {
    for (uint64_t round = 1; round <= kRounds; ++round) {
      halyard_context context = kDefault;
      if (thread % 2) {
        ASSERT_OK(halyard_context_create(&context));
      }
      const auto place = strips.subspan(thread * kStrip, (round * 7919 + thread) % kStrip);
      const auto source = pattern(round + thread, place.size());
      uint64_t ticket = 0;
      ASSERT_OK(halyard_put_nbi(context, place.data(), source.data(), place.size(), next_rank()));
      ASSERT_OK(halyard_fence(context));
      signal_to(next_rank(), &arrived[thread], context);
      ASSERT_OK(halyard_atomic(context, HALYARD_ATOMIC_ADD, total.data(), 8, 1, 0, &ticket, 0));
      await(&arrived[thread], round);
      ASSERT_TRUE(holds_pattern(place, round + thread));
      signal_to(previous_rank(), &consumed[thread], context);
      ASSERT_OK(context ? halyard_context_destroy(context) : halyard_quiet(context));
      await(&consumed[thread], round);
    }
  });
  quiet_and_sync();
  EXPECT_EQ(total[0], my_rank() == 0 ? kThreads * kRounds * job_size() : 0);
}

TEST(Threads, AreAllWokenEvenWhenTheWaitQueueHasTooFewSlots) {
  constexpr size_t kThreads = 80;
  const Symmetric<uint64_t> words(kThreads);
  std::array<std::atomic<pid_t>, kThreads> waiters{};
  in_threads(kThreads + 1, [&](size_t thread) {
    if (thread < kThreads) {
      waiters[thread] = gettid();
      return await(&words[thread], 1);
    }
    for (const auto& waiter : waiters) await_that([&] { return waiter != 0; }), await_asleep(waiter);
    ASSERT_OK(halyard_sync(HALYARD_WORLD));
    for (uint64_t& word : words) signal_to(next_rank(), &word);
  });
}

TEST(Threads, EachHaveTheirOwnLastError) {
  in_threads(4, [](size_t thread) {
    const int rank = -1 - static_cast<int>(thread);
    for (int round = 0; round < 100; ++round) {
      ASSERT_STATUS(halyard_connect(&rank, 1), HALYARD_INVALID_ARGUMENT);
      ASSERT_THAT(last_message(), testing::HasSubstr("no rank " + std::to_string(rank)));
    }
  });
}

}  // namespace
}  // namespace halyard::test
