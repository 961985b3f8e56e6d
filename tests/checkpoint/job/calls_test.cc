// The checkpoint calls in a job where no rank fails.
#include "collective/helpers.h"

namespace halyard::test {
namespace {

using testing::HasSubstr;

class Checkpoint : public testing::Test {
 protected:
  void create(halyard_checkpoint_options options = {}) {
    options.size = sizeof options;
    options.name = testing::UnitTest::GetInstance()->current_test_info()->name();
    ASSERT_OK(halyard_checkpoint_create(group_, &options, &checkpoint_));
    ASSERT_OK(halyard_checkpoint_add(checkpoint_, "state", state_.data(), state_.size()));
    set_state(0);
  }
  void TearDown() override {
    if (checkpoint_) {
      EXPECT_OK(halyard_checkpoint_destroy(checkpoint_));
    }
    EXPECT_OK(halyard_sync(HALYARD_WORLD));
    EXPECT_OK(halyard_group_destroy(group_));
  }

  void set_state(uint64_t step) { fill(state_.data(), state_.size(), step * 1000 + my_rank()); }
  auto state_is(uint64_t step) const { return is_filled(state_.data(), state_.size(), step * 1000 + my_rank()); }
  halyard_checkpoint_info info() const {
    halyard_checkpoint_info info{.size = sizeof info};
    EXPECT_OK(halyard_checkpoint_get_info(checkpoint_, &info));
    return info;
  }

  static inline uint64_t groups_made_ = 0;
  const halyard_group group_ = make_group(ranks_from(0, job_size()), ++groups_made_);
  std::vector<char> state_ = std::vector<char>(my_rank() == 2 ? 0 : 300'001 + 70'000 * my_rank());
  halyard_checkpoint checkpoint_ = nullptr;
  halyard_status status_ = HALYARD_OK;
  uint64_t step_ = 99;
};

TEST_F(Checkpoint, RestoresWhatTheMemoryHeldWhenTheSaveBegan) {
  create();
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  EXPECT_TRUE(state_is(0));
  for (const uint64_t step : {5, 6, 7}) {
    set_state(step);
    ASSERT_OK(halyard_checkpoint_save(checkpoint_, step));
    set_state(100);
  }
  ASSERT_OK(halyard_checkpoint_wait(checkpoint_));
  EXPECT_EQ(info().saves, 3);
  EXPECT_EQ(info().saved_step, 7);
  EXPECT_EQ(info().hosts_lost, 0);
  EXPECT_EQ(info().ranks_lost, job_size());

  for (int time = 0; time < 2; ++time) {
    ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
    EXPECT_EQ(step_, 7);
    EXPECT_TRUE(state_is(7));
    EXPECT_EQ(info().origin, HALYARD_ORIGIN_MEMORY);
    set_state(100);
  }
}

TEST_F(Checkpoint, RestoresEveryChangeToTrackedMemoryThatItWasToldOf) {
  std::vector<char> slots(1'000'003, 1);
  std::vector<char> saved;
  create();
  ASSERT_OK(halyard_checkpoint_add(checkpoint_, "slots", slots.data(), slots.size()));
  ASSERT_OK(halyard_checkpoint_track(checkpoint_, "slots"));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  for (size_t step = 1; step < 30; ++step) {
    const size_t first = step * 393'215 % slots.size();
    const size_t bytes = std::min(step * step * 200, slots.size() - first);
    fill(&slots[first], bytes, step);
    ASSERT_OK(halyard_checkpoint_changed(checkpoint_, &slots[first], bytes));
    if (step % 7 != 0) {
      ASSERT_OK(halyard_checkpoint_save(checkpoint_, step));
      saved = slots;
    } else {
      ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
      EXPECT_TRUE(slots == saved) << step;
    }
  }
}

TEST_F(Checkpoint, ASaveNoticesASlotOfTrackedMemoryThatWasWrittenUntold) {
  std::vector<char> slots(1'000'000, 1);
  create();
  ASSERT_OK(halyard_checkpoint_add(checkpoint_, "slots", slots.data(), slots.size()));
  ASSERT_OK(halyard_checkpoint_track(checkpoint_, "slots"));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  for (const uint64_t step : {1, 2}) ASSERT_OK(halyard_checkpoint_save(checkpoint_, step));
  ASSERT_OK(halyard_checkpoint_wait(checkpoint_));
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  std::fill_n(&slots[500'000], 140'000, 2);
  EXPECT_NE(halyard_checkpoint_save(checkpoint_, 3), HALYARD_OK);
  int noticed = std::string_view(halyard_last_error()->message).find("'slots' is tracked") != std::string_view::npos;
  ASSERT_OK(halyard_allreduce(HALYARD_WORLD, &noticed, &noticed, 1, HALYARD_INT32, HALYARD_MAX));
  EXPECT_TRUE(noticed);  // the first to do so breaks the group for the rest
}

TEST_F(Checkpoint, TracksOnlyPlainEntriesAndTakesOnlyChangesWithinThem) {
  std::array<uint64_t, 4> words{};
  uint64_t* level = &words[3];
  create();
  ASSERT_OK(halyard_checkpoint_add(checkpoint_, "words", &words[1], 16));
  ASSERT_OK(halyard_checkpoint_add_pointer(checkpoint_, "level", &level, 8));
  EXPECT_STATUS(halyard_checkpoint_changed(checkpoint_, &words[1], 8), HALYARD_INVALID_ARGUMENT);
  for (const char* name : {"level", "other", static_cast<const char*>(nullptr)})
    EXPECT_STATUS(halyard_checkpoint_track(checkpoint_, name), HALYARD_INVALID_ARGUMENT);
  ASSERT_OK(halyard_checkpoint_track(checkpoint_, "words"));
  EXPECT_OK(halyard_checkpoint_changed(checkpoint_, &words[1], 16));
  EXPECT_OK(halyard_checkpoint_changed(checkpoint_, nullptr, 0));
  for (const size_t first : {0, 2})
    EXPECT_STATUS(halyard_checkpoint_changed(checkpoint_, &words[first], 16), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  EXPECT_STATUS(halyard_checkpoint_track(checkpoint_, "state"), HALYARD_INVALID_ARGUMENT);
}

TEST_F(Checkpoint, FollowsPointersThatSwap) {
  std::array<uint64_t, 2> levels{1, 2};
  uint64_t* current = &levels[0];
  uint64_t* previous = &levels[1];
  create();
  ASSERT_OK(halyard_checkpoint_add_pointer(checkpoint_, "current", &current, 8));
  ASSERT_OK(halyard_checkpoint_add_pointer(checkpoint_, "previous", &previous, 8));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, 1));
  std::swap(current, previous);
  ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
  EXPECT_EQ(*current, 1);
  EXPECT_EQ(*previous, 2);
}

TEST_F(Checkpoint, RefusesToRestoreTwoLevelsIntoOneArray) {
  std::array<uint64_t, 2> levels{1, 2};
  uint64_t* current = &levels[0];
  uint64_t* previous = &levels[1];
  create();
  ASSERT_OK(halyard_checkpoint_add_pointer(checkpoint_, "current", &current, 8));
  ASSERT_OK(halyard_checkpoint_add_pointer(checkpoint_, "previous", &previous, 8));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, 1));
  ASSERT_OK(halyard_checkpoint_wait(checkpoint_));
  if (my_rank() == 0) previous = current;  // half-way through a swap
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), HasSubstr("lead to one array"));
  if (my_rank() == 0) current = &levels[1];
  ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
  EXPECT_EQ(step_, 1);
}

TEST_F(Checkpoint, RestoresPointersThatLedToOneArrayAtTheSaveToo) {
  std::array<uint64_t, 2> levels{1, 2};
  uint64_t* current = &levels[0];
  uint64_t* alias = &levels[1];
  create();
  ASSERT_OK(halyard_checkpoint_add_pointer(checkpoint_, "current", &current, 8));
  ASSERT_OK(halyard_checkpoint_add_pointer(checkpoint_, "alias", &alias, 8));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  alias = current;
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, 1));
  *current = 7;
  ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
  EXPECT_EQ(*current, 1);
  alias = &levels[1];
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, 2));
  *alias = 5;
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, 3));
  ASSERT_OK(halyard_checkpoint_wait(checkpoint_));
  alias = current;
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_INVALID_ARGUMENT);
}

TEST_F(Checkpoint, APointerDecidesWhatIsRestoredToAnArrayThatIsAlsoKeptByItsAddress) {
  std::array<uint64_t, 2> levels{1, 2};
  uint64_t* current = levels.data();
  create();
  ASSERT_OK(halyard_checkpoint_add_pointer(checkpoint_, "current", &current, 8));
  ASSERT_OK(halyard_checkpoint_add(checkpoint_, "as a grid's field is", &levels[1], 8));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, 1));
  current = &levels[1];
  ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
  EXPECT_EQ(*current, 1);
}

TEST_F(Checkpoint, TheLoopRunsItsBodyOnce) {
  create({.interval_steps = 10});
  std::vector<uint64_t> starts;
  while (halyard_checkpoint_loop(checkpoint_, &status_, &step_)) {
    starts.push_back(step_);
    for (; step_ < 30; set_state(++step_)) ASSERT_OK(halyard_checkpoint_step(checkpoint_, step_));
  }
  EXPECT_OK(status_);
  EXPECT_THAT(starts, testing::ElementsAre(0));
  EXPECT_EQ(info().saves, 2);
  EXPECT_EQ(info().saved_step, 20);
  EXPECT_EQ(info().failures, 0);
  EXPECT_FALSE(halyard_checkpoint_loop(checkpoint_, &status_, &step_));
  EXPECT_STATUS(status_, HALYARD_INVALID_ARGUMENT);
}

TEST_F(Checkpoint, TheLibraryChoosesTheSameStepsAtEveryMember) {
  create();
  while (halyard_checkpoint_loop(checkpoint_, &status_, &step_)) {
    for (uint64_t saves = 0; saves < 2; ++step_) {
      ASSERT_OK(halyard_checkpoint_step(checkpoint_, step_));
      saves = info().saves;
      ASSERT_OK(halyard_allreduce(group_, &saves, &saves, 1, HALYARD_UINT64, HALYARD_MIN));
    }
  }
  ASSERT_OK(status_);
  std::vector<uint64_t> steps(job_size());
  const uint64_t saved = info().saved_step;
  ASSERT_OK(halyard_allgather(group_, &saved, steps.data(), sizeof saved));
  EXPECT_THAT(steps, testing::Each(saved));
  EXPECT_GT(info().cost_seconds, 0);
}

TEST_F(Checkpoint, MembersThatDifferInTheirDescriptionsAreAllRefused) {
  if (job_size() == 1) GTEST_SKIP();
  create({.description = my_rank() == 1 ? "another model" : "the model"});
  EXPECT_FALSE(halyard_checkpoint_loop(checkpoint_, &status_, &step_));
  EXPECT_STATUS(status_, HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), HasSubstr("ranks 1 and "));
}

TEST_F(Checkpoint, MembersThatSaveDifferentStepsGetNoCheckpoint) {
  if (job_size() == 1) GTEST_SKIP();
  create();
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, my_rank() == 1 ? 8 : 7));
  EXPECT_THAT(halyard_checkpoint_wait(checkpoint_), testing::AnyOf(HALYARD_MISMATCH, HALYARD_PEER_FAILED));
  EXPECT_EQ(info().saves, 0);
}

TEST_F(Checkpoint, ASecondUseOfAnIdentityIsRefusedThoughTheFirstHasBeenDestroyed) {
  for (const auto& [description, status] :
       {std::pair{"one", HALYARD_NO_CHECKPOINT}, {"two", HALYARD_NO_CHECKPOINT}, {"one", HALYARD_INVALID_ARGUMENT}}) {
    create({.description = description});
    EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), status);
    ASSERT_OK(halyard_checkpoint_destroy(std::exchange(checkpoint_, nullptr)));
  }
  EXPECT_THAT(last_message(), HasSubstr("give each its own name or description"));
}

TEST_F(Checkpoint, OneMembersOwnErrorEndsItsLoopAndWakesTheOthers) {
  create({.interval_steps = 1});
  ASSERT_TRUE(halyard_checkpoint_loop(checkpoint_, &status_, &step_));
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  if (my_rank() == 0) {
    status_ = HALYARD_HEAP_FULL;
    EXPECT_FALSE(halyard_checkpoint_loop(checkpoint_, &status_, &step_));
    EXPECT_EQ(status_, HALYARD_HEAP_FULL);
  }
  while (status_ == HALYARD_OK) status_ = halyard_checkpoint_step(checkpoint_, step_++);
  EXPECT_STATUS(halyard_checkpoint_step(checkpoint_, step_), HALYARD_PEER_FAILED);
}

// The library polls ever more seldom, so after so many steps the other members come to no poll in their next one.
class MemberThatLeavesTheLoopEarly : public Checkpoint {
 protected:
  void run(const std::function<halyard_status()>& make_step) {
    create({.interval_steps = 1000});
    ASSERT_TRUE(halyard_checkpoint_loop(checkpoint_, &status_, &step_));
    for (; status_ == HALYARD_OK && step_ < (is_early_ ? 40 : 41); ++step_) {
      status_ = halyard_checkpoint_step(checkpoint_, step_);
      if (status_ == HALYARD_OK) status_ = make_step();
    }
    if (!is_early_) return;
    EXPECT_FALSE(halyard_checkpoint_loop(checkpoint_, &status_, &step_));
    message_ = halyard_last_error()->message;
  }

  const bool is_early_ = my_rank() == job_size() - 1;
  std::string message_;
};

TEST_F(MemberThatLeavesTheLoopEarly, IsToldOfItsHaloNeighboursAndWakesThem) {
  if (job_size() == 1) GTEST_SKIP();
  Exchange exchange(group_, torus(group_, 64));
  run([&] { return exchange.step(step_); });
  if (is_early_) {
    EXPECT_EQ(status_, HALYARD_MISMATCH);
    EXPECT_THAT(message_, HasSubstr("every member must make the same number of steps"));
  }
  // Members that are not its neighbours may have completed their last exchange.
  while (status_ == HALYARD_OK) status_ = exchange.step(step_++);
  EXPECT_EQ(status_, HALYARD_MISMATCH);
  halyard_halo_destroy(exchange.halo());
}

TEST_F(MemberThatLeavesTheLoopEarly, DoesNotMatchTheOthersCollectiveCall) {
  if (job_size() == 1) GTEST_SKIP();
  run([&] { return halyard_barrier(group_); });
  if (is_early_) {
    EXPECT_EQ(status_, HALYARD_MISMATCH);
    EXPECT_THAT(message_, HasSubstr("halyard_checkpoint_loop at the end of its steps"));
  }
  EXPECT_EQ(status_, HALYARD_MISMATCH);
}

TEST_F(Checkpoint, ABodyThatIgnoresTheRestoredStepIsRefused) {
  create();
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, 20));
  ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
  EXPECT_STATUS(halyard_checkpoint_step(checkpoint_, 0), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), HasSubstr("is that of step 20, but the first step given is 0"));
  EXPECT_OK(halyard_checkpoint_step(checkpoint_, 20));
}

TEST_F(Checkpoint, ABodyThatCountsFromOneIsRefusedBeforeAnyFailure) {
  create();
  ASSERT_TRUE(halyard_checkpoint_loop(checkpoint_, &status_, &step_));
  EXPECT_STATUS(halyard_checkpoint_step(checkpoint_, step_ + 1), HALYARD_INVALID_ARGUMENT);
}

TEST_F(Checkpoint, AFieldThatIsBoundToALevelWhichWasLeftOutIsNotSaved) {
  std::array<std::array<double, 6>, 2> levels{};
  const halyard_grid_options options{.size = sizeof options, .dimensions = 1, .cells = {4L * job_size()}};
  const halyard_field field{.size = sizeof field, .type = HALYARD_FIELD_DOUBLE, .ghost = {{1, 1}}, .data = &levels[0]};
  halyard_grid grid = nullptr;
  ASSERT_OK(halyard_grid_create(group_, &options, &grid));
  ASSERT_OK(halyard_grid_add_field(grid, &field, nullptr));
  ASSERT_OK(halyard_grid_commit(grid));
  create();
  ASSERT_OK(halyard_checkpoint_add_grid(checkpoint_, grid));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  if (my_rank() == 0) {
    ASSERT_OK(halyard_grid_bind(grid, 0, &levels[1], 0));
    EXPECT_STATUS(halyard_checkpoint_save(checkpoint_, 1), HALYARD_INVALID_ARGUMENT);
    EXPECT_THAT(last_message(), HasSubstr("add every time level"));
  }
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  halyard_grid_destroy(grid);
}

TEST_F(Checkpoint, MarksMustFitTheirEntryAndCoverIt) {
  std::array<double, 9> values{};
  const halyard_grid_options options{.size = sizeof options, .dimensions = 1, .cells = {4L * job_size()}};
  const halyard_field field{.size = sizeof field, .type = HALYARD_FIELD_DOUBLE, .ghost = {{1, 1}}, .data = &values};
  const halyard_box backwards{{3}, {1}};
  halyard_grid grid = nullptr;
  ASSERT_OK(halyard_grid_create(group_, &options, &grid));
  ASSERT_OK(halyard_grid_add_field(grid, &field, nullptr));
  create();
  ASSERT_OK(halyard_checkpoint_add(checkpoint_, "values", &values, sizeof values));
  EXPECT_STATUS(halyard_checkpoint_mark_alike(checkpoint_, "absent"), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_checkpoint_mark_cells(checkpoint_, "values", grid, &backwards, 1, 8, 1),
                HALYARD_INVALID_ARGUMENT);
  ASSERT_OK(halyard_checkpoint_mark_field(checkpoint_, "values", grid, 0));
  EXPECT_STATUS(halyard_checkpoint_mark_field(checkpoint_, "values", grid, 0), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), HasSubstr("the mark is for 48 bytes, and 'values' has 24"));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), HasSubstr("leave out its last 24 bytes"));
  ASSERT_OK(halyard_checkpoint_mark_alike(checkpoint_, "values"));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  halyard_grid_destroy(grid);
}

TEST_F(Checkpoint, SavesInEachPassThoughNoneIsLongerThanTheInterval) {
  create({.interval_steps = 5});
  int made = 0;
  ASSERT_OK(halyard_checkpoint_add(checkpoint_, "made", &made, sizeof made));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  for (; made < 13; ++made) ASSERT_OK(halyard_checkpoint_step(checkpoint_, made % 5));
  ASSERT_OK(halyard_checkpoint_wait(checkpoint_));
  ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
  EXPECT_EQ(made, 10);
}

TEST_F(Checkpoint, AWaitRunsOutInTimeThoughTheOthersHaveComeToASave) {
  if (job_size() == 1) GTEST_SKIP();
  uint64_t* word = nullptr;
  ASSERT_OK(halyard_alloc(sizeof *word, alignof(uint64_t), reinterpret_cast<void**>(&word)));
  *word = 0;
  create();
  ASSERT_OK(halyard_checkpoint_add(checkpoint_, "word", word, sizeof *word));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  if (my_rank() == 0) {
    const halyard_wait_options options{.size = sizeof options, .timeout_ns = 500'000'000};
    const auto began = std::chrono::steady_clock::now();
    EXPECT_STATUS(halyard_wait(word, HALYARD_EQ, 1, &options, nullptr), HALYARD_TIMED_OUT);
    EXPECT_LT(std::chrono::steady_clock::now() - began, std::chrono::seconds(2)) << "the wait ran out late";
  }
  EXPECT_OK(halyard_checkpoint_save(checkpoint_, 1));
  // The others may have been let go, in case they were what that wait needed.
  const halyard_status status = halyard_checkpoint_wait(checkpoint_);
  EXPECT_STATUS(status, info().saves == 1 ? HALYARD_OK : HALYARD_TIMED_OUT);
  EXPECT_OK(halyard_checkpoint_save(checkpoint_, 2));
  EXPECT_OK(halyard_checkpoint_wait(checkpoint_));
  EXPECT_EQ(info().saved_step, 2);
}

TEST_F(Checkpoint, RefusesMisuse) {
  halyard_checkpoint other = nullptr;
  for (halyard_checkpoint_options options : std::vector<halyard_checkpoint_options>{{.directory = ""},
                                                                                    {.name = "a/b"},
                                                                                    {.seconds_between_failures = -1},
                                                                                    {.hosts_lost = 5},
                                                                                    {.directory_interval_steps = 5}}) {
    options.size = sizeof options;
    EXPECT_STATUS(halyard_checkpoint_create(group_, &options, &other), HALYARD_INVALID_ARGUMENT);
  }
  create();
  EXPECT_STATUS(halyard_checkpoint_add(checkpoint_, "null", nullptr, 8), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_checkpoint_step(checkpoint_, 0), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_group_destroy(group_), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), HasSubstr("checkpoint objects first"));
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  EXPECT_STATUS(halyard_checkpoint_add(checkpoint_, "late", &step_, 8), HALYARD_INVALID_ARGUMENT);

  other = std::exchange(checkpoint_, nullptr);
  ASSERT_OK(halyard_checkpoint_destroy(other));
  EXPECT_STATUS(halyard_checkpoint_save(other, 1), HALYARD_INVALID_ARGUMENT);
}

}  // namespace
}  // namespace halyard::test
