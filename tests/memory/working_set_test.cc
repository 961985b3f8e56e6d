#include "memory/working_set.h"

#include <gtest/gtest.h>

namespace halyard {
namespace {

class Rounds : public testing::Test {
 protected:
  static constexpr size_t kStrip = 64 * kKiB;

  // How many of a round's strips are streamed.
  int streamed(size_t strips, size_t stride = kStrip, size_t bytes = kStrip) {
    int count = 0;
    for (size_t strip = 0; strip < strips; ++strip) count += set.store_outgrows_cache(&memory[strip * stride], bytes);
    set.end_round();
    return count;
  }

  Bytes memory = Bytes(6 * kStrip);
  WorkingSet set{4 * kStrip};
};

TEST_F(Rounds, ThatFitInTheCacheAreNeverStreamedHoweverManyThereAre) {
  for (int round = 0; round < 5; ++round) EXPECT_EQ(streamed(4), 0);
}

TEST_F(Rounds, AreStreamedFromTheStripThatOverflowsUntilOneFitsAgain) {
  EXPECT_EQ(streamed(6), 2);
  set.end_round();
  EXPECT_EQ(streamed(6), 6);
  EXPECT_EQ(streamed(1), 1);
  EXPECT_EQ(streamed(1), 0);
}

TEST_F(Rounds, CountOnePlaceOnceAndSmallPutsNotAtAll) {
  EXPECT_EQ(streamed(100, 0), 0);
  EXPECT_EQ(streamed(384, kKiB, kKiB), 0);
}

TEST_F(Rounds, OfFramesOverflowSoonerAndAreCountedApart) {
  EXPECT_FALSE(set.frames_outgrow_cache(kStrip / 4));
  EXPECT_TRUE(set.frames_outgrow_cache(kStrip));
  EXPECT_EQ(streamed(4), 0);
  EXPECT_TRUE(set.frames_outgrow_cache(kStrip / 4));
  set.end_round();
  EXPECT_FALSE(set.frames_outgrow_cache(kStrip / 4));
}

TEST_F(Rounds, OfFramesCanBeForetoldWithoutBeingCounted) {
  EXPECT_TRUE(set.frames_would_outgrow_cache(kStrip / 4 + kStrip));
  EXPECT_FALSE(set.frames_would_outgrow_cache(kStrip / 4));
  EXPECT_FALSE(set.frames_outgrow_cache(kStrip / 4));
}

}  // namespace
}  // namespace halyard
