#include "check/stencil_data.h"

#include <gtest/gtest.h>

#include <cfenv>
#include <cstring>

namespace halyard::check {
namespace {

TEST(StencilData, AStripDoesNotDependOnTheRoundingMode) {
  for (const halyard_strip_type type : {HALYARD_STRIP_FLOAT, HALYARD_STRIP_DOUBLE}) {
    for (uint64_t step = 0; step < 2000; step += 23) {
      Bytes nearest(4096), upward(4096);
      fill_strip({1, 2, 3, 4, step}, type, nearest);
      std::fesetround(FE_UPWARD);
      fill_strip({1, 2, 3, 4, step}, type, upward);
      std::fesetround(FE_TONEAREST);
      ASSERT_EQ(nearest, upward);
    }
  }
}

TEST(StencilData, AStateIsRightOnlyAtItsOwnStep) {
  StencilState state(1, 0, 4096);
  for (uint64_t step = 0; step < 20; ++step, state.advance(7)) {
    EXPECT_EQ(state.count_wrong(step), 0);
    EXPECT_GT(state.count_wrong(step + 2), 0);
  }
  StencilState initial(1, 0, 4096);  // as after a restore that leaves the arrays out
  initial.header() = state.header();
  EXPECT_GT(initial.count_wrong(20), 1000);
}

TEST(StencilData, AStateFromAnotherComputationOfTheSameStepIsWrong) {
  StencilState one(1, 0, 4096), other(1, 0, 4096);
  one.advance(7);
  other.advance(8);
  for (const size_t level : {0, 1})
    std::memcpy(*one.level_pointer(level), *other.level_pointer(level), one.level_bytes());
  EXPECT_GT(one.count_wrong(1), 0);
}

}  // namespace
}  // namespace halyard::check
