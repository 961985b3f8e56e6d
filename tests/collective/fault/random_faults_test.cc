// A job under load in which ranks die at random moments, some of them while they or others are rejoining.
#include <sys/wait.h>
#include <unistd.h>

#include <random>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

class RandomFaults : public testing::Test {
 protected:
  // Runs until no process is `doomed` any longer. `harm` is called on a thread of its own.
  static void run(bool doomed, const std::function<void()>& harm) {
    std::jthread harming;
    if (harm) harming = std::jthread(harm);
    halyard_status status = HALYARD_OK;
    while ((status = work(doomed)) == HALYARD_PEER_FAILED) ASSERT_OK(halyard_rejoin());
    ASSERT_OK(status);
    EXPECT_OK(halyard_finalize());
  }

  const uint32_t first_incarnation_ = join(&kWillRejoin);

 private:
  static halyard_status work(bool doomed) {
    uint32_t incarnation = 0;
    void* received = nullptr;
    TRY(halyard_incarnation(&incarnation));
    TRY(halyard_alloc(8, 0, &received));
    halyard_status made = HALYARD_OK;
    Exchange exchange(HALYARD_WORLD, torus(HALYARD_WORLD, 30'000), &made);
    TRY(made);
    uint64_t step = 0;
    for (uint64_t calm = 0; calm < 5; ++step) {
      const uint64_t stamp = incarnation * uint64_t{1'000'003} + step;
      TRY(exchange.start(stamp));
      TRY(halyard_atomic_nbi(nullptr, HALYARD_ATOMIC_ADD, received, 8, 1, 0, nullptr, (my_rank() + 1) % job_size()));
      TRY(exchange.finish(stamp));
      if (step % 4 != 0) continue;

      std::vector<uint64_t> sums(step % 8 ? 2 : 20'000, stamp);
      sums.front() = doomed;
      TRY(halyard_allreduce(HALYARD_WORLD, sums.data(), sums.data(), sums.size(), HALYARD_UINT64, HALYARD_SUM));
      EXPECT_EQ(std::count(sums.begin() + 1, sums.end(), stamp * job_size()), sums.size() - 1);
      calm += sums.front() == 0;
    }
    TRY(halyard_barrier(HALYARD_WORLD));
    EXPECT_EQ(*static_cast<uint64_t*>(received), step);  // each add once, and none from an earlier incarnation
    return halyard_halo_destroy(exchange.halo());
  }
};

// In a job of 12, the victims are the top of the tree, members in the middle of it, and leaves.
TEST_F(RandomFaults, Kills) {
  const bool doomed = my_rank() % 3 == 0 && first_incarnation_ < 9;
  std::mt19937 random(my_rank() * 10 + first_incarnation_);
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
  const bool doomed = my_rank() % 5 == 0 && first_incarnation_ == 0;
  const auto harm = [doomed] {
    std::this_thread::sleep_for(50ms + my_rank() * 30ms);
    if (doomed) std::raise(SIGSTOP);
    if (my_rank() == 3) pause_briefly();
  };
  run(doomed, harm);
}

}  // namespace
}  // namespace halyard::test
