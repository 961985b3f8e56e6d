// Calls that fail must leave nothing behind. These jobs have an arena of 32 MiB.
#include <malloc.h>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

// The longest strip that the arena has room for. `alone` is a group of one.
size_t longest_strip(halyard_group alone) {
  const auto fits = [&](size_t bytes) {
    const halyard_edge self{.member = 0, .send_bytes = bytes, .receive_bytes = bytes};
    halyard_halo halo = nullptr;
    return halyard_halo_create(alone, &self, 1, &halo) == HALYARD_OK && halyard_halo_destroy(halo) == HALYARD_OK;
  };
  size_t longest = 0;
  for (size_t more = 16 << 20; more >= 64; more /= 2)
    if (fits(longest + more)) longest += more;
  return longest;
}

// Groups and halo objects share the arena, and a strip's length shows what is left of it to within a page.
TEST(NewGroup, ThatTimesOutGivesItsAddressesBack) {
  join();
  const halyard_group alone = make_group({my_rank()});
  const size_t before = longest_strip(alone);
  const halyard_group control = make_group({my_rank()});
  ASSERT_LT(longest_strip(alone), before);
  ASSERT_OK(halyard_group_destroy(control));

  const std::array ranks{0, 1};
  halyard_group group = nullptr;
  EXPECT_STATUS(halyard_group_create(ranks.data(), ranks.size(), my_rank(), &group), HALYARD_TIMED_OUT);
  EXPECT_EQ(longest_strip(alone), before);
  EXPECT_OK(halyard_finalize());
}

// Rank 0 is no member. It breaks the parent, which interrupts the creation at each point in turn.
void expect_no_leak_from_interruptions(bool of_halo_objects) {
  join();
  const halyard_group alone = make_group({my_rank()});
  const size_t before = longest_strip(alone);
  const std::vector<int> ranks = ranks_from(1, job_size());
  const std::vector<halyard_edge> edges{{my_rank() % 3}, {(my_rank() + 1) % 3}};
  for (int round = 0; round < 600; ++round) {
    const halyard_group parent = make_group(ranks_from(0, job_size()));
    halyard_group group = nullptr;
    halyard_halo halo = nullptr;
    const auto make = [&] { return halyard_group_create_within(parent, ranks.data(), ranks.size(), 0, &group); };
    if (my_rank() != 0 && of_halo_objects) {
      ASSERT_OK(make());
    }
    halyard_sync(HALYARD_WORLD);
    std::this_thread::sleep_for(my_rank() == 0 ? round % 100 * 15us : 500us);
    if (my_rank() != 0) of_halo_objects ? halyard_halo_create(group, edges.data(), edges.size(), &halo) : make();
    if (my_rank() == 0) break_group(parent);
    ASSERT_OK(halyard_sync(HALYARD_WORLD));
    EXPECT_OK(halyard_group_destroy(parent));
    if (halo) halyard_halo_destroy(halo);
    if (group) halyard_group_destroy(group);
  }
  // The last closing notices may still be on their way.
  for (int tries = 0; tries < 1000 && longest_strip(alone) != before; ++tries) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(longest_strip(alone), before);
  EXPECT_OK(halyard_finalize());
}

TEST(Interrupted, AGroupsCreationGivesItsAddressesBack) { expect_no_leak_from_interruptions(false); }
TEST(Interrupted, AHaloObjectsCreationGivesItsAddressesBack) { expect_no_leak_from_interruptions(true); }

// Grids are the cheapest objects to fill the table with. The last that was made is destroyed to give room.
// A refused halo object breaks its group, and a refused group breaks them all, so that comes last.
TEST(NoHandle, NoObjectIsLeftBehind) {
  join();
  const halyard_group alone = make_group({0});
  const halyard_group gauge = make_group({0});
  const size_t before = longest_strip(gauge);
  const halyard_grid_options options{.size = sizeof options, .dimensions = 1, .cells = {1}};
  halyard_grid grid = nullptr;
  while (halyard_grid_create(HALYARD_WORLD, &options, &grid) == HALYARD_OK) continue;

  const int self = 0;
  halyard_group group = nullptr;
  halyard_halo halo = nullptr;
  halyard_context context = nullptr;
  EXPECT_STATUS(halyard_halo_create(alone, nullptr, 0, &halo), HALYARD_NO_RESOURCES);
  const size_t allocated = mallinfo2().uordblks;
  for (int attempt = 0; attempt < 10'000; ++attempt)
    ASSERT_STATUS(halyard_context_create(&context), HALYARD_NO_RESOURCES);
  EXPECT_LT(mallinfo2().uordblks, allocated + 500'000);

  ASSERT_OK(halyard_grid_destroy(grid));
  EXPECT_EQ(longest_strip(gauge), before);

  ASSERT_OK(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  EXPECT_STATUS(halyard_group_create(&self, 1, 0, &group), HALYARD_NO_RESOURCES);
  EXPECT_OK(halyard_group_destroy(alone));  // it is refused if the group has a halo object
  EXPECT_OK(halyard_finalize());
}

TEST(Destroyed, AGroupLeavesNothingBehind) {
  join();
  const size_t allocated = mallinfo2().uordblks;
  for (uint64_t tag = 0; tag < 2000; ++tag) ASSERT_OK(halyard_group_destroy(make_group({0}, tag)));
  EXPECT_LT(mallinfo2().uordblks, allocated + 100'000) << "the groups have left records";
  EXPECT_OK(halyard_finalize());
}

// Each order of the ranks is a list of its own. The first few hundred fill what is remembered.
TEST(Destroyed, GroupsOfManyListsAndTheirChildrenLeaveNothingBehind) {
  join();
  std::vector<int> ranks = ranks_from(0, job_size());
  size_t allocated = 0;
  for (int round = 0; std::ranges::next_permutation(ranks).found; ++round) {
    if (round == 200) allocated = mallinfo2().uordblks;
    const halyard_group parent = make_group(ranks);
    halyard_group child = nullptr;
    ASSERT_OK(halyard_group_create_within(parent, ranks.data(), ranks.size(), 0, &child));
    ASSERT_OK(halyard_group_destroy(round % 2 ? parent : child));
    ASSERT_OK(halyard_group_destroy(round % 2 ? child : parent));
  }
  EXPECT_LE(mallinfo2().uordblks, allocated + 100'000) << "the groups have left records";
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
