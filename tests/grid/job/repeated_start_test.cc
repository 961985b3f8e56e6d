// Refused starts that put no member out of step must change nothing.
#include <sys/mman.h>

#include <thread>

#include "collective/helpers.h"
#include "grid/checked_grid.h"

namespace halyard::test {
namespace {

class RefusedStart : public testing::Test {
 protected:
  RefusedStart() {
    for (int field = 0; field < 2; ++field) EXPECT_OK(grid_.add(field_of(HALYARD_FIELD_FLOAT, 3, 1)));
    EXPECT_OK(halyard_grid_commit(grid_.handle()));
  }
  ~RefusedStart() override {
    EXPECT_OK(halyard_halo_destroy(plain_.halo()));
    EXPECT_OK(halyard_grid_destroy(grid_.handle()));
  }

  void refuse(bool names_the_grid) {
    EXPECT_STATUS(halyard_grid_start(names_the_grid ? grid_.handle() : nullptr, nullptr, 1), HALYARD_INVALID_ARGUMENT);
  }
  static bool is_my_turn(int step) { return step % job_size() == my_rank(); }

  CheckedGrid grid_{HALYARD_WORLD, grid_options({24, 20, 22}, true)};
  Exchange plain_{HALYARD_WORLD, torus(HALYARD_WORLD, 100)};
};

TEST_F(RefusedStart, MayBeRepeatedAlone) {
  for (int step = 0; step < 12; ++step) {
    grid_.write(step);
    for (int tries = 0; is_my_turn(step) && tries < (step == 5 ? 100 : 1 + step % 3); ++tries) refuse(step % 2);
    ASSERT_OK(grid_.step(step));
    ASSERT_OK(plain_.step(step));
  }
}

// At every other member the next step has the same cells, and so looks like a repeat.
TEST_F(RefusedStart, MayBeSkippedByAll) {
  for (int step = 1; step < 8; ++step) {
    grid_.write(my_rank() % 2 ? step : 0);
    refuse(step % 2);
    if (is_my_turn(step)) refuse(step % 2);
    ASSERT_OK(grid_.step(step));
    ASSERT_OK(plain_.step(step));
  }
}

TEST_F(RefusedStart, ThatOnlyDoublesThePresentOneNeedsNoRepeat) {
  for (int step = 0; step < 6; ++step) {
    grid_.write(step);
    ASSERT_OK(halyard_grid_start(grid_.handle(), nullptr, 0));
    ASSERT_OK(plain_.start(step));
    if (is_my_turn(step)) {
      EXPECT_STATUS(halyard_grid_start(grid_.handle(), nullptr, 0), HALYARD_INVALID_ARGUMENT);
      EXPECT_STATUS(halyard_halo_start(plain_.halo()), HALYARD_INVALID_ARGUMENT);
    }
    ASSERT_OK(halyard_grid_wait(grid_.handle()));
    EXPECT_TRUE(grid_.holds(step, grid_.all_fields(), step));
    ASSERT_OK(plain_.finish(step));
  }
}

TEST_F(RefusedStart, WithABadHandleLeavesOtherThreadsObjectsAlone) {
  const std::jthread other([&] {
    for (int step = 0; step < 30; ++step) ASSERT_OK(plain_.step(step));
  });
  for (int step = 0; step < 12; ++step) {
    grid_.write(step);
    if (is_my_turn(step)) refuse(false);
    ASSERT_OK(grid_.step(step));
  }
}

TEST_F(RefusedStart, IsSafeWhileAFieldsArrayIsUnmapped) {
  constexpr size_t kBytes = 1 << 20;
  void* const gone = mmap(nullptr, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_OK(halyard_grid_bind(grid_.handle(), 1, gone, 0));
  if (is_my_turn(0)) refuse(true);
  const int field = 0;
  EXPECT_OK(halyard_grid_exchange(grid_.handle(), &field, 1));
  munmap(gone, kBytes);
}

}  // namespace
}  // namespace halyard::test
