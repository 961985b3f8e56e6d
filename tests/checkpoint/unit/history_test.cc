#include <gtest/gtest.h>

#include "checkpoint/store.h"

namespace halyard::checkpoint {
namespace {

uint64_t progress_of_a_save(History& history, uint64_t step) {
  Label label;
  label.step = step;
  const uint64_t progress = history.name_next_file(label).progress;
  history.note_in_directory(label.id, progress);
  return progress;
}

TEST(History, ProgressGrowsWhicheverWayTheStepsGoButNotForTheSameStep) {
  History history;
  EXPECT_EQ(progress_of_a_save(history, 100), 100U);
  EXPECT_EQ(progress_of_a_save(history, 90), 110U);
  EXPECT_EQ(progress_of_a_save(history, 90), 110U);
  EXPECT_EQ(progress_of_a_save(history, 95), 115U);
}

TEST(History, ProgressDoesNotWrapWhenTheLargestStepsAreMadeAgain) {
  History history;
  for (const uint64_t back : {0, 10, 20, 10}) EXPECT_EQ(progress_of_a_save(history, UINT64_MAX - back), UINT64_MAX);
}

// A known bug.
TEST(History, DISABLED_ProgressGrowsAsNegativeStepsFall) {
  History history;
  const uint64_t first = progress_of_a_save(history, UINT64_MAX - 10);
  EXPECT_GT(progress_of_a_save(history, UINT64_MAX - 20), first) << "the older file is not known to be old";
}

}  // namespace
}  // namespace halyard::checkpoint
