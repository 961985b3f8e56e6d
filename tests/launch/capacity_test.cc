#include "launcher/process/capacity.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/bytes.h"

namespace halyard::launcher {
namespace {

TEST(Capacity, CountsTheMemoryThatARankHasTouched) {
  const std::array ranks{getpid()};
  const Bytes touched(64 * kMiB, std::byte{1});
  const size_t room = room_for_ranks(ranks, {});
  EXPECT_GT(room, ranks.size());
  EXPECT_LT(room * touched.size(), static_cast<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)));
  EXPECT_EQ(std::count(touched.begin(), touched.end(), std::byte{1}), std::ssize(touched));
}

TEST(Capacity, LeavesAPortForEachRankAndTwoForTheLauncher) {
  const std::array<pid_t, 2> ranks{};
  EXPECT_EQ(room_for_ranks(ranks, {9000, 9004}), 3);
  EXPECT_EQ(room_for_ranks(ranks, {9000, 9001}), 0);
}

}  // namespace
}  // namespace halyard::launcher
