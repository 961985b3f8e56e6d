#include "agent/preferred_core.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <functional>
#include <utility>
#include <vector>

// What `taskset -p` or another thread does while the mover waits for its turn on the new core.
static std::function<void()> after_next_move;

extern "C" int sched_setaffinity(pid_t pid, size_t cpusetsize, const cpu_set_t* cpuset) noexcept {
  const auto result = static_cast<int>(syscall(SYS_sched_setaffinity, pid, cpusetsize, cpuset));
  if (after_next_move) std::exchange(after_next_move, {})();
  return result;
}

namespace halyard {
namespace {

constexpr Time kFirstSeek{1s};

std::vector<int> allowed_cores() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core)
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  return cores;
}

TEST(PreferredCore, IsAnotherForEachRankAndPinsNone) {
  const std::vector<int> cores = allowed_cores();
  for (size_t index = 0; index < cores.size(); ++index) {
    PreferredCore preferred(index, cores.size());
    EXPECT_EQ(preferred.seek(kFirstSeek), cores[index]);
    EXPECT_EQ(allowed_cores(), cores);
    EXPECT_FALSE(preferred.seek(kFirstSeek + 10us));
  }
}

TEST(PreferredCore, IsOnlyForAJobWithOneRankForEachCore) {
  const size_t cores = allowed_cores().size();
  for (const size_t ranks : {cores - 1, cores + 1}) EXPECT_FALSE(PreferredCore(0, ranks).seek(kFirstSeek));
}

void confine_to(int core) {
  cpu_set_t only{};
  CPU_SET(core, &only);
  sched_setaffinity(0, sizeof only, &only);
}

// Whether a rank that the kernel has moved moves back 100 ms after that many long yields there.
bool returns_after(int stalls, const std::vector<int>& cores) {
  confine_to(cores[0]);
  PreferredCore preferred(0, 1);
  Time time = kFirstSeek;
  preferred.seek(time);
  for (; stalls > 0; --stalls, time += 3ms) preferred.after_yield(time, time + 3ms);
  confine_to(cores[1]);
  return preferred.seek(time + 100ms).has_value();
}

TEST(PreferredCore, IsAvoidedOnceAnotherProgramHasKeptItSeveralTimes) {
  const std::vector<int> cores = allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "it needs two cores";
  std::thread([&] {
    EXPECT_TRUE(returns_after(1, cores));
    EXPECT_FALSE(returns_after(8, cores));
  }).join();
}

TEST(PreferredCore, DoesNotUndoAnAffinityThatIsSetDuringTheMove) {
  const std::vector<int> cores = allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "it needs two cores";
  std::thread([&] {
    after_next_move = [&] { confine_to(cores[1]); };
    PreferredCore(0, cores.size()).seek(kFirstSeek);
    EXPECT_EQ(allowed_cores(), std::vector{cores[1]});
  }).join();
}

TEST(PreferredCore, LeavesTheProgramsOtherThreadsAlone) {
  PreferredCore preferred(0, allowed_cores().size());
  std::thread([&] { EXPECT_FALSE(preferred.seek(kFirstSeek)); }).join();
}

}  // namespace
}  // namespace halyard
