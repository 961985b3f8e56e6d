#include "base/home_core.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <vector>

namespace halyard {
namespace {

constexpr Time kStart{1s};

std::vector<int> allowed_cores() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core)
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  return cores;
}

std::optional<int> share_twice(HomeCore home) { return home.after_yield(true, kStart), home.after_yield(true, kStart); }

TEST(HomeCore, IsAnotherForEachRankAndPinsNone) {
  const std::vector<int> cores = allowed_cores();
  for (size_t index = 0; index < cores.size(); ++index) {
    EXPECT_EQ(share_twice({index, cores.size()}), cores[index]);
    EXPECT_EQ(allowed_cores(), cores);
  }
}

TEST(HomeCore, IsNotForACrowdedHostOrForTheProgramsOtherThreads) {
  EXPECT_FALSE(share_twice({0, allowed_cores().size() + 1}));
  std::thread([home = HomeCore(0, 1)] { EXPECT_FALSE(share_twice(home)); }).join();
}

TEST(HomeCore, IsSoughtOnlyAfterTwoSharedYieldsInARowAndThenNotAgainAtOnce) {
  HomeCore home(0, 1);
  for (const bool shared : {true, false, true}) EXPECT_FALSE(home.after_yield(shared, kStart));
  EXPECT_TRUE(home.after_yield(true, kStart));
  EXPECT_FALSE(home.after_yield(true, kStart + 10us));
  EXPECT_TRUE(home.after_yield(true, kStart + 10ms));
}

}  // namespace
}  // namespace halyard
