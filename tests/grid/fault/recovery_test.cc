// Each of these tests is a job of its own, in which ranks die. A replacement runs the test from the top.
#include <sys/mman.h>

#include <atomic>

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

uint32_t join_to_recover() {
  const halyard_init_options options{.size = sizeof options, .set_up_despite_failure = 1};
  return join(&options);
}

// Runs from `step` to `last`, with other fields at odd and even steps, and every byte checked. Each of the first four
// ranks dies once, at its own step and its own point of an exchange.
halyard_status run_steps(CheckedGrid& grid, uint64_t& step, uint64_t last, bool may_die) {
  for (; step < last; ++step) {
    const auto die_at = [&](int point) {
      if (may_die && my_rank() == point && step == 10 + 11 * static_cast<uint64_t>(point)) crash();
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
  const uint32_t incarnation = join_to_recover();
  CheckedGrid grid(HALYARD_WORLD, grid_options({24, 20, 22}, true));
  describe(grid);
  ASSERT_OK(halyard_grid_commit(grid.handle()));

  uint64_t step = incarnation > 0 ? UINT64_MAX : 0;
  for (bool broken = incarnation > 0;; broken = true) {
    halyard_status status = broken ? recover(HALYARD_WORLD) : HALYARD_OK;
    // All go back to the earliest step that a survivor had reached.
    uint64_t earliest = 0;
    if (!status) status = halyard_allreduce(HALYARD_WORLD, &step, &earliest, 1, HALYARD_UINT64, HALYARD_MIN);
    if (!status) status = run_steps(grid, step = earliest, 60, incarnation == 0);
    if (status == HALYARD_OK) break;
    ASSERT_STATUS(status, HALYARD_PEER_FAILED);
  }
  EXPECT_EQ(incarnation > 0, my_rank() < 4);
  EXPECT_OK(halyard_grid_destroy(grid.handle()));
  EXPECT_OK(halyard_finalize());
}

TEST(GridRecovery, FollowsADeathBeforeTheCommit) {
  const uint32_t incarnation = join_to_recover();
  CheckedGrid grid(HALYARD_WORLD, grid_options({12, 10, 11}, true));
  describe(grid);
  if (my_rank() == 1 && incarnation == 0) crash();
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  if (incarnation == 0) {
    EXPECT_STATUS(grid.step(0), HALYARD_PEER_FAILED);
  }
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_OK(grid.step(1));
  EXPECT_OK(halyard_finalize());
}

TEST(GridRecovery, RefusesAReplacementThatDescribesAnotherGrid) {
  const uint32_t incarnation = join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({12, 10, 11}, true));
  describe(grid, incarnation == 0 ? 2 : 3);
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  if (incarnation == 0) lose(1, HALYARD_WORLD);
  EXPECT_STATUS(recover(HALYARD_WORLD), HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), HasSubstr("field 'stress' at the low end of the first axis is 2 at member 0, but 3 at"));
  halyard_finalize();
}

// The cause HALYARD_CAUSE_LEFT tells a program that the others have finished the work, so it would exit with status 0.
TEST(GridRecovery, NeverTakesAMismatchForTheEndOfTheJob) {
  const uint32_t incarnation = join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({12, 10, 11}, true));
  describe(grid, incarnation == 0 ? 2 : 3);
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  if (incarnation == 0) lose(1, HALYARD_WORLD);
  EXPECT_STATUS(recover(HALYARD_WORLD), HALYARD_MISMATCH);
  if (my_rank() != 2) {
    EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_MISMATCH);
    EXPECT_NE(halyard_last_error()->cause, HALYARD_CAUSE_LEFT) << last_message();
  }
  halyard_finalize();
}

TEST(GridRecovery, FollowsAnExchangeInWhichMembersListedDifferentFields) {
  join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({12, 10, 11}, true));
  for (int field = 0; field < 2; ++field) ASSERT_OK(grid.add(field_of(HALYARD_FIELD_FLOAT, 3, 1)));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  // The two members' strips are equally long. The first to see the mismatch breaks the group for the other.
  const int field = my_rank();
  grid.write(0);
  EXPECT_THAT(halyard_grid_exchange(grid.handle(), &field, 1), testing::AnyOf(HALYARD_MISMATCH, HALYARD_PEER_FAILED));
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_OK(grid.step(1));
  EXPECT_OK(halyard_finalize());
}

TEST(GridRecovery, FollowsAnExchangeInWhichOneMemberLeftOutTheOnlyField) {
  join();
  CheckedGrid grid(HALYARD_WORLD, grid_options({12, 10, 11}, true));
  ASSERT_OK(grid.add(field_of(HALYARD_FIELD_INT32, 3, 1)));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  const int field = 0;
  grid.write(0);
  EXPECT_THAT(halyard_grid_exchange(grid.handle(), &field, my_rank()),
              testing::AnyOf(HALYARD_MISMATCH, HALYARD_PEER_FAILED));
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_OK(grid.step(1));
  EXPECT_OK(halyard_finalize());
}

// Rank 0's wait is held up at its first ghost cell, whose page is read-only. Meanwhile another of its threads recovers
// the group, and rank 1 then sends its next cells.
TEST(GridRecovery, ByAnotherThreadWaitsForAnExchangeThatIsBeingUnpacked) {
  join();
  constexpr size_t kPage = 64 << 10;
  static void* const page = mmap(nullptr, kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  static std::atomic<bool> is_held_up;
  auto* const cells = static_cast<float*>(page);
  auto* const cue = allocate<uint64_t>();
  CheckedGrid grid(HALYARD_WORLD, grid_options({2}, true));
  halyard_field field = field_of(HALYARD_FIELD_FLOAT, 1, 1);
  field.data = cells;
  ASSERT_OK(halyard_grid_add_field(grid.handle(), &field, nullptr));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  cells[1] = 1;
  ASSERT_OK(halyard_grid_start(grid.handle(), nullptr, 0));
  if (my_rank() == 0) {
    std::signal(SIGSEGV, [](int) {
      is_held_up = true;
      const timespec second{1};
      nanosleep(&second, nullptr);
      mprotect(page, kPage, PROT_READ | PROT_WRITE);
    });
    mprotect(page, kPage, PROT_READ);
    const std::jthread other([&] {
      while (!is_held_up) std::this_thread::sleep_for(1ms);
      signal_to(1, cue);
      EXPECT_OK(halyard_recover(HALYARD_WORLD));
    });
    EXPECT_OK(halyard_grid_wait(grid.handle()));
    EXPECT_EQ(std::pair(cells[0], cells[2]), std::pair(1.0F, 1.0F));
  } else {
    while (std::atomic_ref(*cue) == 0) std::this_thread::sleep_for(1ms);
    ASSERT_OK(halyard_recover(HALYARD_WORLD));
  }
  cells[1] = 2;
  EXPECT_OK(halyard_grid_exchange(grid.handle(), nullptr, 0));
  EXPECT_EQ(cells[0], 2);
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
