#include "launcher/capacity.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace halyard::launcher {
namespace {

TEST(Capacity, CountsTheMemoryThatARankHasTouched) {
  const std::array ranks{getpid()};
  const Bytes touched(64 * kMiB, std::byte{1});
  const placement::Capacity capacity = measure_capacity(ranks, 3, {});
  EXPECT_GT(capacity.largest_rank_bytes, touched.size());
  EXPECT_GT(capacity.free_bytes, 0);
  EXPECT_LE(capacity.free_bytes, static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)));
  EXPECT_EQ(std::count(touched.begin(), touched.end(), std::byte{1}), std::ssize(touched));
  EXPECT_EQ(capacity.most_guests, 3);
}

TEST(Capacity, LeavesAPortForEachRankAndTwoForTheLauncher) {
  const std::array<pid_t, 2> ranks{};
  EXPECT_EQ(measure_capacity(ranks, 10, {9000, 9004}).most_guests, 1);
  EXPECT_EQ(measure_capacity(ranks, 10, {9000, 9001}).most_guests, 0);
}

}  // namespace
}  // namespace halyard::launcher
