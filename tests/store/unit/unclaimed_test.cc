#include "launcher/store/unclaimed.h"

#include <gtest/gtest.h>

namespace halyard::launcher::store {
namespace {

class Unclaimed : public testing::Test {
 protected:
  // Object 1 has never saved. The step of each other is its id.
  Unclaimed() {
    context_.record = record_;
    for (const record::ObjectId id : {1, 3, 2}) asked_.note(0, 0, id);
    for (const record::ObjectId id : {3, 2})
      record_->catalog.worlds[0].objects[id] = {
          .state = record::StoredObject::State::kLive,
          .saved = record::Saved{.checkpoint = {.step = id, .members = 4, .world_ranks = 4}}};
  }
  uint64_t step_passed_by(record::ObjectId id) const {
    const Checkpoint* passed = asked_.passed_by(context_, 0, 1, id);
    return passed ? passed->step : 0;
  }

  std::shared_ptr<record::Record> record_ = std::make_shared<record::Record>();
  Context context_;
  AskedObjects asked_;
};

TEST_F(Unclaimed, IsPassedOnlyByAnObjectThatIsNew) {
  for (const record::ObjectId id : {1, 2, 3}) EXPECT_EQ(step_passed_by(id), 0);
  asked_.note(0, 1, 3);
  EXPECT_EQ(step_passed_by(9), 2);
}

TEST_F(Unclaimed, IsNoFinishedShotThatASweepHasSkipped) {
  asked_.note(0, 1, 2);
  EXPECT_EQ(step_passed_by(9), 0);
}

}  // namespace
}  // namespace halyard::launcher::store
