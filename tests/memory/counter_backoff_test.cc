#include "memory/counter_backoff.h"

#include <gtest/gtest.h>

namespace halyard {
namespace {

// How long a waiter looks away after it has seen a counter at 0, and then at `rise` and twice that, `gap` apart.
Duration pause(halyard_compare compare, uint64_t goal, uint64_t rise, Duration gap) {
  CounterBackoff backoff({nullptr, goal, compare, HALYARD_WORD_U64});
  Duration latest{};
  for (int look = 0; look < 3; ++look)
    latest = backoff.rose_to(look * rise) ? backoff.pause(Time(1s) + look * gap) : Duration();
  return latest;
}

TEST(CounterBackoff, PausesForHalfOfWhatIsLeftButNeverForLong) {
  EXPECT_EQ(pause(HALYARD_GE, 120, 10, 200ns), 1us);
  EXPECT_EQ(pause(HALYARD_GE, UINT64_MAX, 1, 200ns), 2us);
}

TEST(CounterBackoff, KeepsWatchingACounterThatIsStillOrSlowOrNearlyThere) {
  EXPECT_EQ(pause(HALYARD_GE, 120, 0, 200ns), 0us);
  EXPECT_EQ(pause(HALYARD_GE, 120, 10, 50us), 0us);
  EXPECT_EQ(pause(HALYARD_GE, 6, 1, 200ns), 0us);
  EXPECT_EQ(pause(HALYARD_LT, 120, 10, 200ns), 0us);
}

}  // namespace
}  // namespace halyard
