// The strips of a halo take the two best paths in turn.
#include <gtest/gtest.h>

#include "link/world.h"

namespace halyard::sim {
namespace {

constexpr Intent kOnBest{.bytes = 20 * kKiB, .width = 8};
constexpr Intent kOnSecond{.bytes = 20 * kKiB, .width = 8, .use_second_path = true};

class SecondPath : public testing::Test {
 protected:
  const Record& send(const Intent& intent) { return world.side(0).issue(kFirstContextStream, 0, intent); }
  bool carries_something(PathId path) { return world.pipe(path, 0).unread() != 0; }

  World world{1, 0};
  const PathId first = world.open({}, 0);
  const PathId second = world.open({}, 1);
};

TEST_F(SecondPath, CarriesOnlyThePutsThatAskForIt) {
  send(kOnSecond);
  EXPECT_FALSE(carries_something(first));
  EXPECT_TRUE(carries_something(second));
  world.run_for(200ms);
  send(kOnBest);
  EXPECT_TRUE(carries_something(first));
  EXPECT_FALSE(carries_something(second));
}

TEST_F(SecondPath, IsNotUsedWhilePacketsAreBeingLost) {
  world.side(0).loss().add(1000, 1, world.now);
  send(kOnSecond);
  EXPECT_FALSE(carries_something(second));
}

TEST_F(SecondPath, InTurnWithTheFirstLetsNoTimerOfAnExchangeFallDue) {
  for (int step = 0; step < 100; ++step) {
    for (const int side : {0, 1})
      world.side(side).issue(kFirstContextStream, 0, (step + side) % 2 ? kOnBest : kOnSecond);
    world.run_for(5ms);
    for (const int side : {0, 1}) ASSERT_GT(world.side(side).link().due(), world.now + 10ms) << step;
  }
}

TEST_F(SecondPath, IsLeftWhenItIsDead) {
  world.pipe(second, 0).stalled_until = kNever;
  const Record& strip = send(kOnSecond);
  EXPECT_TRUE(world.run([&] { return strip.updated; }, world.now + 200ms));
}

}  // namespace
}  // namespace halyard::sim
