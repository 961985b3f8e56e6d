// A job under load in which ranks die at random moments, some of them while they or others are recovering.
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <random>

#include "collective/fault/scenario.h"

#define TRY(call) \
  if (const halyard_status status = (call)) return status

namespace halyard::test {
namespace {

class RandomFaults : public testing::Test {
 protected:
  RandomFaults()
      : incarnation_(join()), received_(allocate<uint64_t>()), exchange_(HALYARD_WORLD, torus(HALYARD_WORLD, 30'000)) {}

  // Runs until no rank is `doomed` any longer. `harm` is called once it is safe to fail, on a thread of its own.
  void run(bool doomed, const std::function<void()>& harm) {
    std::jthread harming;
    halyard_status status = incarnation_ > 0 ? HALYARD_PEER_FAILED : halyard_sync(HALYARD_WORLD);
    if (harm) harming = std::jthread(harm);
    if (status == HALYARD_OK) status = work(doomed);
    while (status == HALYARD_PEER_FAILED) {
      ASSERT_OK(recover(HALYARD_WORLD));
      status = begin_again();
      if (status == HALYARD_OK) status = work(doomed);
    }
    ASSERT_OK(status);
    EXPECT_OK(halyard_halo_destroy(exchange_.halo()));
    EXPECT_OK(halyard_finalize());
  }

  const uint32_t incarnation_;

 private:
  struct Account {
    uint64_t epoch;  // in which `sent` and `received` were counted; 0 if they were not
    uint64_t sent;
    uint64_t received;
  };

  int next() const { return (my_rank() + 1) % job_size(); }

  halyard_status work(bool doomed) {
    for (uint64_t step = 0, calm = 0; calm < 5; ++step) {
      const uint64_t stamp = epoch_ * 1'000'003 + step;
      TRY(exchange_.start(stamp));
      TRY(halyard_atomic_nbi(nullptr, HALYARD_ATOMIC_ADD, received_, 8, 1, 0, nullptr, next()));
      ++sent_;
      TRY(exchange_.finish(stamp));
      if (step % 4 != 0) continue;

      std::vector<uint64_t> sums(step % 8 ? 2 : 20'000, stamp);
      sums.front() = doomed;
      TRY(halyard_allreduce(HALYARD_WORLD, sums.data(), sums.data(), sums.size(), HALYARD_UINT64, HALYARD_SUM));
      EXPECT_EQ(std::count(sums.begin() + 1, sums.end(), stamp * job_size()), sums.size() - 1);
      calm += sums.front() == 0;
    }
    return HALYARD_OK;
  }

  // Every add between two survivors has landed by now, and none lands later.
  halyard_status begin_again() {
    const Account mine{std::exchange(counted_in_, 0), std::exchange(sent_, 0), std::atomic_ref(*received_).exchange(0)};
    std::vector<Account> all(job_size());
    TRY(halyard_allgather(HALYARD_WORLD, &mine, all.data(), sizeof mine));
    if (mine.epoch != 0 && all[next()].epoch == mine.epoch) {
      EXPECT_EQ(all[next()].received, mine.sent);
    }
    TRY(halyard_allreduce(HALYARD_WORLD, &epoch_, &epoch_, 1, HALYARD_UINT64, HALYARD_MAX));
    EXPECT_EQ(std::atomic_ref(*received_).load(), 0);
    ++epoch_;
    TRY(halyard_barrier(HALYARD_WORLD));
    counted_in_ = epoch_;
    return HALYARD_OK;
  }

  uint64_t* const received_;
  Exchange exchange_;
  uint64_t epoch_ = 1;
  uint64_t counted_in_ = incarnation_ == 0 ? 1 : 0;
  uint64_t sent_ = 0;
};

// In a job of 12, the victims are the top of the tree, members in the middle of it, and leaves.
TEST_F(RandomFaults, Kills) {
  const bool doomed = my_rank() % 3 == 0 && incarnation_ < 3;
  std::mt19937 random(my_rank() * 10 + incarnation_);
  const auto delay = std::chrono::microseconds(random() % (random() % 2 ? 5'000 : 300'000));
  const auto harm = [delay] {
    std::this_thread::sleep_for(delay);
    crash();
  };
  run(doomed, doomed ? harm : std::function<void()>());
}

void pause_briefly() {
  const pid_t self = getpid();
  const pid_t waker = fork();
  if (waker == 0) {
    kill(self, SIGSTOP);
    usleep(700'000);
    kill(self, SIGCONT);
    _exit(0);
  }
  waitpid(waker, nullptr, 0);
}

// Two ranks stop for good. Another stops briefly meanwhile, and has not failed: there is no restart to spare for it.
TEST_F(RandomFaults, Pauses) {
  const bool doomed = my_rank() % 5 == 0 && incarnation_ == 0;
  const auto harm = [doomed] {
    std::this_thread::sleep_for(50ms + my_rank() * 30ms);
    if (doomed) std::raise(SIGSTOP);
    if (my_rank() == 3) pause_briefly();
  };
  run(doomed, harm);
}

}  // namespace
}  // namespace halyard::test
