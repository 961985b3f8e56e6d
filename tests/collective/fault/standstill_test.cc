// Deadlocks that stop the whole job, and jobs that only look stopped. Waits take part after 5 s in these jobs.
#include <semaphore.h>

#include <future>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

void expect_standstill(halyard_status status) {
  EXPECT_STATUS(status, HALYARD_MISMATCH);
  EXPECT_THAT(last_message(),
              testing::ContainsRegex("every rank of the job is waiting|different calls|halyard_finalize"));
}

halyard_status await_rank(int writer, const uint64_t* word, uint64_t timeout_ns = 0) {
  const halyard_wait_options options{sizeof options, &writer, 1, HALYARD_WORLD, timeout_ns};
  return halyard_wait(word, HALYARD_NE, 0, &options, nullptr);
}

// Rank 0 waits in a barrier for rank 1, which waits for a signal that rank 2 sends only after rank 0's.
TEST(Standstill, ThroughAWaitForAWordIsAMismatch) {
  join();
  auto* cue = allocate<uint64_t>();
  const halyard_group pair = my_rank() < 2 ? make_group({0, 1}) : nullptr;
  if (my_rank() == 0) expect_standstill(halyard_barrier(pair));
  if (my_rank() == 1 || my_rank() == 2) {
    EXPECT_OK(await_rank((my_rank() + 1) % 3, cue));
  }
  if (my_rank() == 0 || my_rank() == 2) signal_to((my_rank() + 2) % 3, cue);
  EXPECT_OK(halyard_finalize());
}

TEST(Standstill, OfExchangesIsAMismatch) {
  join();
  std::array exchanges{Exchange(HALYARD_WORLD, torus(HALYARD_WORLD, 8)),
                       Exchange(HALYARD_WORLD, torus(HALYARD_WORLD, 8))};
  // With a second thread, nothing but a standstill shows it.
  std::thread([&] { expect_standstill(exchanges[my_rank()].step(0)); }).join();
  EXPECT_STATUS(exchanges[0].step(1), HALYARD_MISMATCH);
  EXPECT_OK(halyard_finalize());
}

// At each rank one thread is idle, one waits for a word, one is in a barrier, and the first has joined that one.
TEST(Standstill, OfSeveralThreadsIsAMismatch) {
  join();
  auto* cue = allocate<uint64_t>();
  const std::array groups{make_group({0, 1}), make_group({0, 1})};
  std::promise<void> done;
  std::thread idle([&] { done.get_future().wait(); });
  std::thread waiting([&] { EXPECT_OK(await_rank(my_rank(), cue)); });
  std::thread([&] { expect_standstill(halyard_barrier(groups[my_rank()])); }).join();
  done.set_value();
  signal_to(my_rank(), cue);
  idle.join();
  waiting.join();
  EXPECT_OK(halyard_finalize());
}

enum class Way { kSleepingThread, kTimedWait, kTimedThread, kHandlerWakesAThread, kHandlerStores };
using Seeming = testing::TestWithParam<Way>;

constexpr auto kLongerThanTwoLaps = 9s;
sem_t alarmed;
uint64_t* stored_at_alarm = nullptr;

void handle_alarm(void (*handler)(int)) {
  struct sigaction action {};
  action.sa_handler = handler;
  sigaction(SIGALRM, &action, nullptr);
  alarm(kLongerThanTwoLaps.count());
}

// Rank 0 is in a barrier. Rank 1 comes to it after a wait, which something that needs no other rank will end.
TEST_P(Seeming, IsNoMismatch) {
  join();
  auto* cue = allocate<uint64_t>();
  const auto await_thread = [&](const std::function<void()>& delay) {
    const std::jthread thread([&] { delay(), signal_to(1, cue); });
    EXPECT_OK(await_rank(1, cue));
  };
  if (my_rank() == 1) {
    switch (GetParam()) {
      case Way::kSleepingThread:
        await_thread([] { std::this_thread::sleep_for(kLongerThanTwoLaps); });
        break;
      case Way::kTimedWait:
        EXPECT_STATUS(await_rank(0, cue, std::chrono::nanoseconds(kLongerThanTwoLaps).count()), HALYARD_TIMED_OUT);
        break;
      case Way::kTimedThread:
        await_thread([] { std::promise<void>().get_future().wait_for(kLongerThanTwoLaps); });
        break;
      case Way::kHandlerWakesAThread:
        sem_init(&alarmed, 0, 0);
        handle_alarm([](int) { sem_post(&alarmed); });
        await_thread([] {
          while (sem_wait(&alarmed) != 0) continue;
        });
        break;
      case Way::kHandlerStores:
        stored_at_alarm = cue;
        handle_alarm([](int) { std::atomic_ref(*stored_at_alarm).store(1); });
        EXPECT_OK(await_rank(1, cue));
        break;
    }
  }
  EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

INSTANTIATE_TEST_SUITE_P(Standstill, Seeming,
                         testing::Values(Way::kSleepingThread, Way::kTimedWait, Way::kTimedThread,
                                         Way::kHandlerWakesAThread, Way::kHandlerStores));

}  // namespace
}  // namespace halyard::test
