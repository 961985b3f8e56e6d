// The order that an upgrade gives to checkpoints of format 3, which record no distance.
#include "files/old_label.h"

#include <gtest/gtest.h>

#include "archive/rule.h"

namespace halyard::files {
namespace {

OldSave saved(uint64_t run, uint64_t count, uint64_t step) { return {.lineage = 7, .own = {run, 0, count, step}}; }

// Each directory is upgraded by itself, and then they are put together.
uint64_t step_taken(const std::vector<std::vector<OldSave>>& directories) {
  std::vector<archive::Label> labels;
  for (const std::vector<OldSave>& saves : directories)
    for (const OldSave& save : saves) labels.push_back(label_of(save, saves));
  return labels[archive::choose(labels).at(0)].step;
}

TEST(OldLabel, ACountdownThatHasResumedAndSavedOnceGoesOnFromThatSave) {
  EXPECT_EQ(step_taken({{saved(1, 12, 50), saved(2, 14, 40)}}), 40);
}

TEST(OldLabel, SuchACountdownBeatsItsBackup) {
  EXPECT_EQ(step_taken({{saved(1, 4, 90), saved(1, 6, 80)}, {saved(1, 12, 50), saved(2, 14, 40)}}), 40);
}

TEST(OldLabel, ALoopThatWentBackAndSavedMoreOftenIsNoCountdown) {
  EXPECT_EQ(step_taken({{saved(1, 12, 60), saved(2, 12, 51), saved(2, 14, 52)}}), 60);
}

TEST(OldLabel, ACountdownThatWentBackAndSavedMoreOftenIsStillOne) {
  EXPECT_EQ(step_taken({{saved(1, 12, 50), saved(2, 12, 59), saved(2, 14, 58)}}), 50);
}

}  // namespace
}  // namespace halyard::files
