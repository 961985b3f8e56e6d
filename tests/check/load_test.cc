// The load and the schedule are what they claim to be.
#include <gmock/gmock.h>

#include <set>

#include "check/schedule.h"
#include "check/sender.h"

namespace halyard::check {
namespace {

TEST(Batch, MixesSizesFromNothingToMebibytes) {
  std::multiset<size_t> sizes;
  for (uint64_t number = 0; number < 3000; ++number) {
    const Batch batch(1, {1, 0, 1, number}, 4 * kMiB);
    ASSERT_LE(batch.bytes(), 4 * kMiB);
    for (const Piece& piece : batch.pieces) sizes.insert(piece.bytes);
  }
  EXPECT_GT(sizes.count(0), sizes.size() / 20);
  EXPECT_GT(sizes.count(64 * kKiB), sizes.size() / 100);
  EXPECT_GT(*sizes.rbegin(), 2 * kMiB);
}

TEST(Batch, NoticesEachWrongByteInItsOwnPieceOnly) {
  const Batch batch(1, {1, 0, 1, 5}, 8 * kKiB);
  Bytes area(8 * kKiB);
  batch.fill(area.data());
  for (const Piece& piece : batch.pieces) {
    const uint64_t digest = Batch::digest(area.data(), piece);
    for (size_t at = 0; at < batch.bytes(); ++at) {
      const bool inside = at >= piece.offset && at < piece.offset + piece.bytes;
      area[at] ^= std::byte{1};
      ASSERT_EQ(batch.count_wrong(area.data(), piece), inside ? 1U : 0U);
      ASSERT_EQ(Batch::digest(area.data(), piece) != digest, inside);
      area[at] ^= std::byte{1};
    }
  }
}

TEST(Batch, StridesCoverAPieceExactly) {
  for (const size_t bytes : {0, 1, 6, 420, 4096}) {
    const halyard_strides strides = strides_of({.bytes = bytes});
    std::vector<int> covered(bytes);
    for (size_t i = 0; i < strides.count[0]; ++i)
      for (size_t j = 0; j < strides.count[1]; ++j)
        for (size_t at = 0; at < strides.block_bytes; ++at)
          ++covered.at(i * strides.remote_stride[0] + j * strides.remote_stride[1] + at);
    EXPECT_THAT(covered, testing::Each(1));
  }
}

TEST(Workload, PutsEachRankInOneGroup) {
  for (int groups = 1; groups <= 11; ++groups) {
    for (int rank = 0; rank < 11; ++rank) {
      const Workload workload{.groups = groups};
      const Range group = workload.group_of(rank, 11);
      EXPECT_TRUE(group.contains(rank));
      EXPECT_EQ(workload.group_of(group.last, 11).first, group.first);
    }
  }
}

TEST(Schedule, FollowsTheSeedAndDealsEveryKind) {
  const auto story_of = [](uint64_t seed) {
    std::vector<std::tuple<double, int, std::string>> story;
    for (const Step& step : draw_schedule({.seed = seed, .seconds = 60}, 8, default_fault_kinds(Workload::kPuts)))
      story.emplace_back(step.at, step.rank, step.name);
    return story;
  };
  const auto story = story_of(1);
  EXPECT_EQ(story, story_of(1));
  EXPECT_NE(story, story_of(2));
  EXPECT_TRUE(std::ranges::is_sorted(story));
  for (const std::string& kind : default_fault_kinds(Workload::kPuts))
    EXPECT_THAT(story, testing::Contains(testing::FieldsAre(testing::Lt(60), testing::Lt(8), kind)));
}

}  // namespace
}  // namespace halyard::check
