#include "agent/write_combiner.h"

#include <gtest/gtest.h>

namespace halyard {
namespace {

class Runs : public testing::Test {
 protected:
  static constexpr StreamId kStream = kFirstContextStream;

  Operation put(uint64_t address, size_t bytes = 8) const {
    return {.header = {.kind = FrameKind::kWrite, .address = address}, .source = std::span(source).first(bytes)};
  }
  // Does what a connection does, and says whether the operation was absorbed.
  bool issue(const Operation& operation, StreamId stream = kStream) {
    if (combiner.absorb(stream, operation)) return true;
    flush();
    combiner.note(stream, operation);
    return false;
  }
  void flush() {
    combiner.flush([&](StreamId, const Operation& each) {
      scatters.push_back(each.header);
      scatters.back().length = each.source.size();
    });
  }
  // The run's next put would be at 48.
  void start_run() {
    combiner.end_run();
    for (const uint64_t address : {0, 16, 32}) EXPECT_EQ(issue(put(address)), address == 32);
    flush();
  }

  Bytes source = Bytes(2 * kKiB);
  WriteCombiner combiner;
  std::vector<Header> scatters;
};

TEST_F(Runs, BecomeOneScatterFromTheirThirdPut) {
  for (uint64_t index = 0; index < 100; ++index) issue(put(1000 + 24 * index));
  flush();
  ASSERT_EQ(scatters.size(), 1U);
  EXPECT_EQ(scatters[0].address, 1048U);
  EXPECT_EQ(scatters[0].operand, 8U);
  EXPECT_EQ(scatters[0].extra, 24U);
  EXPECT_EQ(scatters[0].length, 98U * 8);
}

TEST_F(Runs, AreCutIntoFramesOfBoundedSize) {
  for (uint64_t index = 0; index < 1000; ++index) issue(put(kKiB * index, kKiB));
  EXPECT_GT(scatters.size(), 10U);
  for (const Header& each : scatters) EXPECT_LE(each.length, thresholds::kScatterFrameBytes);
}

TEST_F(Runs, TakeNothingThatDiffersInAnyWay) {
  std::vector<Operation> others(5, put(48));
  others[0].header.address = 56;
  others[1].source = others[1].source.first(4);
  others[2].epoch = 1;
  others[3].header.width = 8;
  others[4].header.kind = FrameKind::kScatter;
  for (const Operation& other : others) {
    start_run();
    EXPECT_FALSE(issue(other));
  }
  start_run();
  EXPECT_FALSE(issue(put(48), kStream + 1));
}

TEST_F(Runs, NeverOverlapOrSpanRegions) {
  for (const uint64_t stride : {uint64_t{0}, uint64_t{4}, Address(1, 0).bits()})
    for (uint64_t index = 0; index < 4; ++index) EXPECT_FALSE(issue(put(index * stride)));
}

}  // namespace
}  // namespace halyard
