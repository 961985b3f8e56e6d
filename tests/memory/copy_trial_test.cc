#include "memory/copy_trial.h"

#include <gtest/gtest.h>

namespace halyard {
namespace {

class Trials : public testing::Test {
 protected:
  static constexpr size_t kStrip = 64 * kKiB;

  // How many of these copies are streamed, if that is what each way takes.
  int streamed(int copies, Duration stored_takes, Duration streamed_takes, size_t bytes = kStrip) {
    int count = 0;
    const auto copy = [&](bool stream) {
      count += stream;
      clock += stream ? streamed_takes : stored_takes;
    };
    while (copies-- > 0) trial.run(bytes, copy, [&] { return clock; });
    return count;
  }

  Time clock{1h};
  CopyTrial trial;
};

TEST_F(Trials, NeverTryStreamingWhileStoresAreQuick) { EXPECT_EQ(streamed(2000, 3us, 1us), 0); }

TEST_F(Trials, NeverStreamSmallPuts) { EXPECT_EQ(streamed(2000, 40us, 1us, kKiB), 0); }

TEST_F(Trials, StreamOnlyForAClearGain) {
  EXPECT_LT(streamed(2048, 12us, 10us), 50);
  EXPECT_GT(streamed(2048, 40us, 10us), 2000);
}

TEST_F(Trials, GoBackToStoresWhenTheNeighbourStopsReading) {
  streamed(100, 40us, 10us);
  streamed(512, 3us, 10us);
  EXPECT_EQ(streamed(2000, 3us, 10us), 0);
}

TEST_F(Trials, AreNotMisledByColdCopiesOrAnInterruption) {
  streamed(4, 500us, 10us);
  streamed(1, 4ms, 10us);
  streamed(2, 3us, 10us);
  streamed(1, 4ms, 10us);
  EXPECT_EQ(streamed(500, 3us, 10us), 0);
}

}  // namespace
}  // namespace halyard
