// Each of these tests is a job of its own, in which ranks die. A restart runs the test from the top.
#include "collective/fault/scenario.h"
#include "grid/checked_grid.h"

namespace halyard::test {
namespace {

using testing::HasSubstr;

void describe(CheckedGrid& grid, int stress_width = 2) {
  halyard_field stress = field_of(HALYARD_FIELD_FLOAT, 3, stress_width, HALYARD_FILL_CORNERS);
  stress.name = "stress";
  ASSERT_OK(grid.add(field_of(HALYARD_FIELD_FLOAT, 3, 1)));
  ASSERT_OK(grid.add(stress));
  ASSERT_OK(grid.add(field_of(HALYARD_FIELD_INT16, 3, 1)));
}

// Runs from `step` to `last`, with other fields at odd and even steps, and every byte checked. Each of the first four
// ranks dies once, at its own step and its own point of an exchange.
halyard_status run_steps(CheckedGrid& grid, uint64_t step, uint64_t last, int victim) {
  for (; step < last; ++step) {
    const auto die_at = [&](int point) {
      if (my_rank() == victim && point == victim && step == 10 + 11 * static_cast<uint64_t>(point)) crash();
    };
    const std::vector<int> chosen = step % 2 ? std::vector{0} : std::vector{1, 2};
    grid.rotate(chosen[0]);
    grid.write(step);
    die_at(0);
    if (const halyard_status status = halyard_grid_start(grid.handle(), chosen.data(), chosen.size())) return status;
    die_at(1);
    for (int done = 0; my_rank() % 2 == 0 && !done; sched_yield())
      if (const halyard_status status = halyard_grid_test(grid.handle(), &done)) return status;
    die_at(2);
    if (const halyard_status status = halyard_grid_wait(grid.handle())) return status;
    die_at(3);
    EXPECT_TRUE(grid.holds(step, chosen, step));
  }
  return halyard_barrier(HALYARD_WORLD);
}

TEST(GridRecovery, ResetsTheExchangeWhereverARankDies) {
  const uint32_t incarnation = join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({24, 20, 22}, true));
  describe(grid);
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  const halyard_status status = run_steps(grid, uint64_t{10} * incarnation, 60, static_cast<int>(incarnation));
  ASSERT_STATUS(status, incarnation < 4 ? HALYARD_PEER_FAILED : HALYARD_OK);
  if (status != HALYARD_OK) start_again();
  EXPECT_OK(halyard_grid_destroy(grid.handle()));
  EXPECT_OK(halyard_finalize());
}

TEST(GridRecovery, FollowsADeathBeforeTheCommit) {
  const uint32_t incarnation = join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({12, 10, 11}, true));
  describe(grid);
  if (my_rank() == 1 && incarnation == 0) crash();
  if (incarnation == 0) expect_blame(halyard_grid_commit(grid.handle()), 1), start_again();
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  EXPECT_OK(grid.step(1));
  EXPECT_OK(halyard_finalize());
}

// The cause HALYARD_CAUSE_LEFT would tell a program that the others have finished the work.
TEST(GridRecovery, RefusesARankThatComesBackWithAnotherGrid) {
  const uint32_t incarnation = join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({12, 10, 11}, true));
  describe(grid, incarnation > 0 && my_rank() == 1 ? 3 : 2);
  ASSERT_STATUS(halyard_grid_commit(grid.handle()), incarnation == 0 ? HALYARD_OK : HALYARD_MISMATCH);
  if (incarnation == 0) lose(1, HALYARD_WORLD), start_again();
  EXPECT_THAT(last_message(), HasSubstr("field 'stress' at the low end of the first axis is 2 at member 0, but 3 at"));
  EXPECT_NE(halyard_last_error()->cause, HALYARD_CAUSE_LEFT);
  EXPECT_OK(halyard_finalize());
}

TEST(Grid, IsBrokenByAnExchangeInWhichMembersListedDifferentFields) {
  join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({12, 10, 11}, true));
  for (int field = 0; field < 2; ++field) ASSERT_OK(grid.add(field_of(HALYARD_FIELD_FLOAT, 3, 1)));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  // The two members' strips are equally long. The first to see the mismatch breaks the group for the other.
  const int field = my_rank();
  grid.write(0);
  EXPECT_THAT(halyard_grid_exchange(grid.handle(), &field, 1), testing::AnyOf(HALYARD_MISMATCH, HALYARD_PEER_FAILED));
  EXPECT_STATUS(grid.step(1), HALYARD_MISMATCH);
  EXPECT_OK(halyard_finalize());
}

TEST(Grid, IsBrokenByAnExchangeInWhichOneMemberLeftOutTheOnlyField) {
  join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({12, 10, 11}, true));
  ASSERT_OK(grid.add(field_of(HALYARD_FIELD_INT32, 3, 1)));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  const int field = 0;
  grid.write(0);
  EXPECT_THAT(halyard_grid_exchange(grid.handle(), &field, my_rank()),
              testing::AnyOf(HALYARD_MISMATCH, HALYARD_PEER_FAILED));
  EXPECT_STATUS(grid.step(1), HALYARD_MISMATCH);
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
