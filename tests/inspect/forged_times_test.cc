#include <gtest/gtest.h>

#include "inspect/snapshot.h"

namespace halyard::inspect {
namespace {

TEST(ForgedAnswer, HasItsTimesBroughtToWhereTheirSumsCannotOverflow) {
  for (const Duration extreme : {Duration::min(), Duration::max()}) {
    Snapshot forged;
    forged.taken_at = Time(extreme);
    forged.to_unix_time = forged.cpu = extreme;
    forged.last_event.amount = extreme.count();
    forged.events.push_back(forged.last_event);
    const auto snapshots = decode(encode({&forged, 1}), 1).value_or(std::vector<Snapshot>());
    ASSERT_EQ(snapshots.size(), 1);
    const Snapshot& read = snapshots.front();
    for (const Duration each : {read.taken_at.time_since_epoch(), read.to_unix_time / 4, read.cpu,
                                Duration(read.last_event.amount), Duration(read.events.at(0).amount)})
      EXPECT_TRUE(each > Duration::min() / 4 && each < Duration::max() / 5) << each.count();
  }
}

TEST(ForgedAnswer, IsRefusedIfItHasMoreWaitsThanAPageHolds) {
  Snapshot forged;
  forged.waits.resize(StatusPage::kWaits);
  EXPECT_TRUE(decode(encode({&forged, 1}), 1));
  forged.waits.emplace_back();
  EXPECT_FALSE(decode(encode({&forged, 1}), 1));
}

}  // namespace
}  // namespace halyard::inspect
