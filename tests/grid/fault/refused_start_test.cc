// One member's start is refused, and it goes on to its next step. Every member is a neighbour of every other.
#include "collective/fault/scenario.h"
#include "grid/checked_grid.h"

namespace halyard::test {
namespace {

// A recovery breaks the group, and so must wait until every member has seen how its exchange ended.
void expect_refusal_of_the_step(halyard_status status, int odd_one) {
  int32_t mismatches = status == HALYARD_MISMATCH;
  if (mismatches)
    EXPECT_THAT(last_message(), testing::HasSubstr("rank " + std::to_string(odd_one) + " had a start refused"));
  else
    EXPECT_STATUS(status, HALYARD_PEER_FAILED);
  ASSERT_OK(halyard_group_destroy(make_group(ranks_from(0, job_size()))));
  ASSERT_OK(recover(HALYARD_WORLD));
  ASSERT_OK(halyard_allreduce(HALYARD_WORLD, &mismatches, &mismatches, 1, HALYARD_INT32, HALYARD_SUM));
  EXPECT_GT(mismatches, 0);
}

TEST(RefusedStart, AStartThatIsNotRepeatedShiftsNoLaterOne) {
  join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({12 * job_size(), 10, 11}, true));
  ASSERT_OK(grid.add(field_of(HALYARD_FIELD_FLOAT, 3, 1)));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  Exchange plain(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
  const std::array<int, 3> fields{0, 0, 1};
  const std::vector<std::function<halyard_status()>> refusals{
      [&] { return halyard_grid_exchange(grid.handle(), &fields[2], 1); },
      [&] { return halyard_grid_start(grid.handle(), fields.data(), 2); },
      [&] { return halyard_grid_start(grid.handle(), nullptr, 1); },
      [&] { return halyard_grid_exchange(nullptr, nullptr, 0); },
  };
  int odd_one = 0;
  for (const auto& refusal : refusals) {
    odd_one = (odd_one + 1) % job_size();
    for (int step = 0; step < odd_one; ++step) ASSERT_OK(grid.step(step));
    ASSERT_OK(halyard_sync(HALYARD_WORLD));
    grid.write(5);
    if (my_rank() == odd_one) {
      EXPECT_STATUS(refusal(), HALYARD_INVALID_ARGUMENT);
    }
    expect_refusal_of_the_step(grid.step(my_rank() == odd_one ? 6 : 5), odd_one);
  }

  // Every member skips a step, and one skips two.
  for (int step = 0; step < 1 + (my_rank() == 1); ++step) {
    grid.write(step);
    EXPECT_STATUS(refusals[0](), HALYARD_INVALID_ARGUMENT);
  }
  expect_refusal_of_the_step(grid.step(1 + (my_rank() == 1)), 1);

  // The start is refused because the one before it is not complete.
  void* strip = nullptr;
  ASSERT_OK(halyard_halo_outbox(plain.halo(), 0, &strip));
  ASSERT_OK(plain.start(0));
  if (my_rank() == 1) {
    fill(strip, 100, 1);
    EXPECT_STATUS(halyard_halo_start(plain.halo()), HALYARD_INVALID_ARGUMENT);
  }
  ASSERT_OK(plain.finish(0));
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  expect_refusal_of_the_step(plain.step(my_rank() == 1 ? 2 : 1), 1);

  EXPECT_OK(grid.step(7));
  EXPECT_OK(plain.step(7));
  EXPECT_OK(halyard_finalize());
}

// The members are in a row. The first goes on after its refusal, the last has none, and those between repeat theirs.
// So no two neighbours are known to differ.
TEST(RefusedStart, ThatIsNotRepeatedIsNotHiddenByNeighboursThatRepeatTheirs) {
  join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({job_size()}, false));
  std::array<float, 3> cells{};
  halyard_field field = field_of(HALYARD_FIELD_FLOAT, 1, 1);
  field.data = cells.data();
  ASSERT_OK(halyard_grid_add_field(grid.handle(), &field, nullptr));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  if (my_rank() != job_size() - 1) {
    EXPECT_STATUS(halyard_grid_exchange(grid.handle(), nullptr, 1), HALYARD_INVALID_ARGUMENT);
  }
  if (my_rank() == 0) ++cells[1];
  halyard_status status = halyard_grid_exchange(grid.handle(), nullptr, 0);
  if (job_size() == 3 && my_rank() == 1) {
    EXPECT_STATUS(status, HALYARD_MISMATCH);
  }
  for (int step = 0; step < 2 * job_size() && status == HALYARD_OK; ++step)
    status = halyard_grid_exchange(grid.handle(), nullptr, 0);
  expect_refusal_of_the_step(status, 0);
  for (int step = 0; step < job_size(); ++step) EXPECT_OK(halyard_grid_exchange(grid.handle(), nullptr, 0));
  EXPECT_OK(halyard_finalize());
}

TEST(RefusedStart, OfCellsThatDoNotChangeShiftsNoLaterOne) {
  join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({job_size()}, true));
  std::array<float, 3> cells{};
  halyard_field field = field_of(HALYARD_FIELD_FLOAT, 1, 1);
  field.data = cells.data();
  ASSERT_OK(halyard_grid_add_field(grid.handle(), &field, nullptr));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  for (int step = 1; step <= 2; ++step) {
    if (my_rank() == 0) cells[1] = static_cast<float>(step);
    if (halyard_grid_exchange(grid.handle(), nullptr, my_rank() == 1 && step == 1) == HALYARD_OK && my_rank() == 1) {
      EXPECT_EQ(cells[0], step) << "stale ghost cells";
    }
  }
  halyard_finalize();
}

}  // namespace
}  // namespace halyard::test
