// The checkpoint calls in a job where no rank fails. halyard_recover stands in for a failure.
#include "collective/helpers.h"

namespace halyard::test {
namespace {

using testing::HasSubstr;

class Checkpoint : public testing::Test {
 protected:
  void create(halyard_checkpoint_options options = {}) {
    options.size = sizeof options;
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
  // Breaks the group, as a failure does.
  void interrupt() const {
    ASSERT_OK(halyard_sync(HALYARD_WORLD));
    ASSERT_OK(halyard_recover(group_));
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
  EXPECT_EQ(info().ranks_lost, std::min(2, job_size() - 1));

  for (const bool recovers : {false, true}) {
    if (recovers) interrupt();
    ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
    EXPECT_EQ(step_, 7);
    EXPECT_TRUE(state_is(7));
    EXPECT_EQ(info().origin, HALYARD_ORIGIN_MEMORY);
    set_state(100);
  }
}

TEST_F(Checkpoint, SendsOnlyWhatHasChanged) {
  const auto bytes_moved = [] {
    std::array<uint64_t, 2> counts{};
    EXPECT_OK(halyard_counter("bytes_sent", &counts[0]));
    EXPECT_OK(halyard_counter("direct_bytes", &counts[1]));
    return counts[0] + counts[1];
  };
  create();
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, 1));
  ASSERT_OK(halyard_checkpoint_wait(checkpoint_));
  const uint64_t before = bytes_moved();
  if (!state_.empty()) ++state_[100'000];
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, 2));
  ASSERT_OK(halyard_checkpoint_wait(checkpoint_));
  EXPECT_LT(bytes_moved() - before, 50'000);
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
  std::array<uint64_t, 2> levels{1, 1};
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
  interrupt();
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
  interrupt();
}

// Levels in symmetric memory. The even members have swapped once more than the odd ones, as survivors may have.
class SymmetricLevels : public Checkpoint {
 protected:
  void SetUp() override {
    if (job_size() == 1) GTEST_SKIP() << "one member cannot differ from itself";
  }
  void TearDown() override {
    Checkpoint::TearDown();
    EXPECT_OK(halyard_free(levels_));
  }

  void follow() {
    create();
    ASSERT_OK(halyard_checkpoint_add_pointer(checkpoint_, "current", &current_, 8));
    ASSERT_OK(halyard_checkpoint_add_pointer(checkpoint_, "previous", &previous_, 8));
    *current_ = 1, *previous_ = 2;
    EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  }
  void save() {
    follow();
    EXPECT_OK(get_current());
    ASSERT_OK(halyard_checkpoint_save(checkpoint_, 1));
    ASSERT_OK(halyard_checkpoint_wait(checkpoint_));
  }
  void restore() {
    ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
    EXPECT_EQ(*current_, 1);
    EXPECT_EQ(*previous_, 2);
  }
  void differ_and_destroy() {
    save();
    if (my_rank() % 2 == 0) std::swap(current_, previous_);
    restore();
    ASSERT_OK(halyard_checkpoint_destroy(std::exchange(checkpoint_, nullptr)));
  }
  halyard_status get_current() { return halyard_get(kDefault, &theirs_, current_, 8, (my_rank() + 1) % job_size()); }

  uint64_t* const levels_ = allocate<uint64_t>(3);
  uint64_t* current_ = &levels_[0];
  uint64_t* previous_ = &levels_[1];
  uint64_t theirs_ = 0;
};

TEST_F(SymmetricLevels, ThatDifferStayWhereTheyAreAndCannotBeNamed) {
  save();
  if (my_rank() % 2 == 0) std::swap(current_, previous_);
  restore();
  EXPECT_EQ(current_, &levels_[my_rank() % 2 == 0]);
  EXPECT_STATUS(get_current(), HALYARD_MISMATCH);
  EXPECT_OK(halyard_get(kDefault, &theirs_, &levels_[2], 8, 0));
}

TEST_F(SymmetricLevels, ThatTakeTurnsWithAnArrayThatWasLeftOutCannotBeNamed) {
  save();
  if (my_rank() % 2 == 0) previous_ = std::exchange(current_, &levels_[2]);
  restore();
  EXPECT_STATUS(halyard_put(kDefault, previous_, &theirs_, 8, 0), HALYARD_MISMATCH);
}

TEST_F(SymmetricLevels, ThatWereAddedInAnotherOrderAreJudgedByWhereTheyAreNow) {
  const bool is_even = my_rank() % 2 == 0;
  if (is_even) std::swap(current_, previous_);
  save();
  restore();
  EXPECT_OK(get_current());  // they have differed from the start, so the program means it
  if (is_even) std::swap(current_, previous_);
  ASSERT_OK(halyard_sync(group_));
  restore();
  EXPECT_EQ(current_, &levels_[0]);
  EXPECT_OK(get_current());
  EXPECT_EQ(theirs_, 1);
}

TEST_F(SymmetricLevels, ThatAllHaveSwappedAlikeStayWhereTheyAre) {
  save();
  std::swap(current_, previous_);
  restore();
  EXPECT_EQ(current_, &levels_[1]);
  EXPECT_OK(get_current());
  EXPECT_EQ(theirs_, 1);
}

TEST_F(SymmetricLevels, ThatDifferAreNotMistakenOnceTheObjectHasBeenDestroyed) {
  save();
  if (my_rank() % 2 == 0) std::swap(current_, previous_);
  restore();
  ASSERT_OK(halyard_checkpoint_destroy(std::exchange(checkpoint_, nullptr)));
  if (get_current() == HALYARD_MISMATCH) return;
  EXPECT_EQ(theirs_, 1) << "another level was read";
}

TEST_F(SymmetricLevels, ThatDifferStillDoSoInTheNextObject) {
  differ_and_destroy();
  follow();
  EXPECT_STATUS(get_current(), HALYARD_MISMATCH);
}

TEST_F(SymmetricLevels, ThatTheNextObjectFindsAlikeCanBeNamedAgain) {
  differ_and_destroy();
  current_ = &levels_[0], previous_ = &levels_[1];
  follow();
  EXPECT_OK(get_current());
}

TEST_F(SymmetricLevels, ThatDifferedAreForgottenWhenTheirMemoryIsAllocatedAgain) {
  differ_and_destroy();
  ASSERT_OK(halyard_free(levels_));
  ASSERT_EQ(allocate<uint64_t>(3), levels_);
  EXPECT_OK(get_current());
}

TEST_F(SymmetricLevels, ThatDifferFailTheRestoreIfAMemberHasAPointerToAPeersLevel) {
  save();
  void* kept = nullptr;
  ASSERT_OK(halyard_pointer_to(&levels_[2], (my_rank() + 1) % job_size(), &kept));
  if (!kept) GTEST_SKIP() << "the ranks share no memory";
  ASSERT_OK(halyard_pointer_to(current_, my_rank(), &kept));
  if (my_rank() % 2 == 0) std::swap(current_, previous_);
  restore();  // neither pointer leads to a peer's level
  if (my_rank() % 2 == 0) std::swap(current_, previous_);
  restore();
  if (my_rank() == 1) {
    ASSERT_OK(halyard_pointer_to(previous_, 0, &kept));
  }
  restore();
  if (my_rank() % 2 == 0) std::swap(current_, previous_);
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_MISMATCH);
  interrupt();
}

// An open bug: journal/bugs/followed-symmetric-levels.md.
TEST_F(SymmetricLevels, DISABLED_ThatSwappedBeforeAnyObjectFollowedThemAreNotMistaken) {
  if (my_rank() % 2 == 0) std::swap(current_, previous_);
  follow();
  ASSERT_OK(halyard_sync(group_));
  if (get_current() == HALYARD_MISMATCH) return;
  EXPECT_EQ(theirs_, 1) << "another level was read";
}

// An open bug, on the same page.
TEST_F(SymmetricLevels, DISABLED_ThatAreReachedFromAPointerToOtherMemoryAreNotMistaken) {
  save();
  void* kept = nullptr;
  ASSERT_OK(halyard_pointer_to(&levels_[2], (my_rank() + 1) % job_size(), &kept));
  ASSERT_NE(kept, nullptr);
  if (my_rank() % 2 == 0) std::swap(current_, previous_);
  const halyard_status status = halyard_checkpoint_restore(checkpoint_, &step_);
  if (status == HALYARD_MISMATCH) return interrupt();
  ASSERT_OK(status);
  ASSERT_OK(halyard_sync(group_));
  EXPECT_EQ(static_cast<uint64_t*>(kept)[current_ - &levels_[2]], 1) << "another level was read";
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

TEST_F(Checkpoint, TheLoopGoesBackToTheInitialStateAndThenToTheLatestCheckpoint) {
  create({.interval_steps = 10});
  std::vector<uint64_t> starts;
  while (halyard_checkpoint_loop(checkpoint_, &status_, &step_)) {
    starts.push_back(step_);
    EXPECT_TRUE(state_is(step_));
    for (const uint64_t end = std::array{5, 25, 30}.at(starts.size() - 1); step_ < end; set_state(++step_))
      ASSERT_OK(halyard_checkpoint_step(checkpoint_, step_));
    if (step_ == 30) continue;
    ASSERT_OK(halyard_checkpoint_wait(checkpoint_));
    interrupt();
    status_ = HALYARD_PEER_FAILED;
  }
  EXPECT_OK(status_);
  EXPECT_THAT(starts, testing::ElementsAre(0, 0, 20));
  EXPECT_EQ(info().failures, 2);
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
  interrupt();
  EXPECT_THAT(halyard_checkpoint_restore(checkpoint_, &step_), testing::AnyOf(HALYARD_NO_CHECKPOINT, HALYARD_MISMATCH));
  EXPECT_EQ(info().saves, 0);
}

TEST_F(Checkpoint, MembersThatSaveDifferentStepsKeepTheCheckpointBefore) {
  if (job_size() == 1) GTEST_SKIP();
  create();
  EXPECT_STATUS(halyard_checkpoint_restore(checkpoint_, &step_), HALYARD_NO_CHECKPOINT);
  set_state(5);
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, 5));
  ASSERT_OK(halyard_checkpoint_wait(checkpoint_));
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  set_state(7);
  ASSERT_OK(halyard_checkpoint_save(checkpoint_, my_rank() == 1 ? 8 : 7));
  EXPECT_THAT(halyard_checkpoint_wait(checkpoint_), testing::AnyOf(HALYARD_MISMATCH, HALYARD_PEER_FAILED));
  interrupt();
  ASSERT_OK(halyard_checkpoint_restore(checkpoint_, &step_));
  EXPECT_EQ(step_, 5);
  EXPECT_TRUE(state_is(5));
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
  EXPECT_EQ(status_, is_early_ ? HALYARD_MISMATCH : HALYARD_PEER_FAILED);
  halyard_halo_destroy(exchange.halo());
}

TEST_F(MemberThatLeavesTheLoopEarly, DoesNotMatchTheOthersCollectiveCall) {
  if (job_size() == 1) GTEST_SKIP();
  run([&] { return halyard_barrier(group_); });
  if (is_early_) {
    EXPECT_EQ(status_, HALYARD_MISMATCH);
    EXPECT_THAT(message_, HasSubstr("halyard_checkpoint_loop at the end of its steps"));
  }
  EXPECT_THAT(status_, testing::AnyOf(HALYARD_MISMATCH, HALYARD_PEER_FAILED));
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

// Three time levels rotate under one field. The loop is interrupted at step 12, and goes back to step 10.
class RotatingLevels : public Checkpoint {
 protected:
  enum class Choice { kByStep, kBySwapping, kBySwappingFollowedPointers };

  // Returns what the library wrote to the standard error.
  std::string run(Choice choice) {
    std::array<std::array<double, 6>, 3> levels{};
    std::array roles{levels[0].data(), levels[1].data(), levels[2].data()};
    const halyard_grid_options options{.size = sizeof options, .dimensions = 1, .cells = {4L * job_size()}};
    const halyard_field field{
        .size = sizeof field, .name = "p", .type = HALYARD_FIELD_DOUBLE, .ghost = {{1, 1}}, .data = roles[0]};
    halyard_grid grid = nullptr;
    EXPECT_OK(halyard_grid_create(group_, &options, &grid));
    EXPECT_OK(halyard_grid_add_field(grid, &field, nullptr));
    EXPECT_OK(halyard_grid_commit(grid));
    create({.interval_steps = 10});
    EXPECT_OK(halyard_checkpoint_add_grid(checkpoint_, grid));
    if (choice == Choice::kBySwappingFollowedPointers) {
      for (double*& role : roles)
        EXPECT_OK(halyard_checkpoint_add_pointer(checkpoint_, "a role", &role, sizeof levels[0]));
    } else {
      EXPECT_OK(halyard_checkpoint_add(checkpoint_, "other levels", &levels[1], 2 * sizeof levels[0]));
    }

    testing::internal::CaptureStderr();
    for (uint64_t end = 12; halyard_checkpoint_loop(checkpoint_, &status_, &step_); end = 15) {
      for (; step_ < end; ++step_) {
        double* const level = choice == Choice::kByStep ? levels[step_ % 3].data() : roles[0];
        status_ = halyard_checkpoint_step(checkpoint_, step_);
        if (status_ == HALYARD_OK) status_ = halyard_grid_bind(grid, 0, level, 0);
        if (status_ == HALYARD_OK) status_ = halyard_grid_exchange(grid, nullptr, 0);
        if (status_ == HALYARD_PEER_FAILED && choice == Choice::kBySwapping && end == 15) break;
        EXPECT_OK(status_);
        std::ranges::rotate(roles, roles.begin() + 1);
      }
      if (end == 15) continue;
      EXPECT_OK(halyard_checkpoint_wait(checkpoint_));
      interrupt();
      status_ = HALYARD_PEER_FAILED;
    }
    EXPECT_STATUS(status_, choice == Choice::kBySwapping ? HALYARD_INVALID_ARGUMENT : HALYARD_OK);
    EXPECT_OK(halyard_grid_destroy(grid));
    return testing::internal::GetCapturedStderr();
  }
};

TEST_F(RotatingLevels, ChosenByTheStepGiveNoWarning) { EXPECT_EQ(run(Choice::kByStep), ""); }

TEST_F(RotatingLevels, SwappedThroughPointersThatAreFollowedGiveNoWarning) {
  EXPECT_EQ(run(Choice::kBySwappingFollowedPointers), "");
}

TEST_F(RotatingLevels, SwappedThroughPointersThatAreNotFollowedGiveAWarningAndAnError) {
  // A member that is interrupted by another's finding does not come to its own warning.
  int32_t warned =
      run(Choice::kBySwapping).find("after the restore of step 10, field 'p' is bound to another time level") !=
      std::string::npos;
  ASSERT_OK(halyard_allreduce(HALYARD_WORLD, &warned, &warned, 1, HALYARD_INT32, HALYARD_MAX));
  EXPECT_TRUE(warned);
}

// Two passes number their steps alike, and each exchanges an array of its own. The pass is a part of the state.
class Passes : public Checkpoint {
 protected:
  static constexpr int kSteps = 5;

  // The arguments count steps through both passes.
  void run(const std::set<int>& saves, int failure) {
    std::array<std::array<double, 6>, 2> arrays{};
    const halyard_grid_options options{.size = sizeof options, .dimensions = 1, .cells = {4L * job_size()}};
    const halyard_field field{
        .size = sizeof field, .type = HALYARD_FIELD_DOUBLE, .ghost = {{1, 1}}, .data = arrays[0].data()};
    halyard_grid grid = nullptr;
    ASSERT_OK(halyard_grid_create(group_, &options, &grid));
    ASSERT_OK(halyard_grid_add_field(grid, &field, nullptr));
    ASSERT_OK(halyard_grid_commit(grid));
    create({.interval_steps = 1000});
    int made = 0;
    ASSERT_OK(halyard_checkpoint_add(checkpoint_, "arrays", &arrays, sizeof arrays));
    ASSERT_OK(halyard_checkpoint_add(checkpoint_, "made", &made, sizeof made));

    for (bool is_first = true; halyard_checkpoint_loop(checkpoint_, &status_, &step_); is_first = false) {
      for (; made < 2 * kSteps && status_ == HALYARD_OK; ++made) {
        const uint64_t step = made == 0 ? 0 : 1 + made % kSteps;  // another step 0 would be saved
        if (is_first && saves.contains(made)) {
          EXPECT_OK(halyard_checkpoint_save(checkpoint_, step));
          EXPECT_OK(halyard_checkpoint_wait(checkpoint_));
        }
        if (is_first && made == failure) {
          interrupt();
          status_ = HALYARD_PEER_FAILED;
          break;
        }
        status_ = halyard_checkpoint_step(checkpoint_, step);
        if (status_ == HALYARD_OK) status_ = halyard_grid_bind(grid, 0, arrays[made / kSteps].data(), 0);
        if (status_ == HALYARD_OK) status_ = halyard_grid_exchange(grid, nullptr, 0);
      }
    }
    EXPECT_OK(status_);
    EXPECT_OK(halyard_grid_destroy(grid));
  }
};

TEST_F(Passes, AStepWithTheSavedOnesNumberIsNotTakenForIt) { run({2}, kSteps + 4); }

TEST_F(Passes, NorIsOneThatWasSavedInThePassBefore) { run({4, kSteps + 4}, kSteps + 4); }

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

TEST_F(Checkpoint, DISABLED_AWaitRunsOutInTimeThoughTheOthersHaveComeToASave) {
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
  EXPECT_OK(halyard_checkpoint_wait(checkpoint_));
}

TEST_F(Checkpoint, RefusesMisuse) {
  halyard_checkpoint other = nullptr;
  for (halyard_checkpoint_options options : std::vector<halyard_checkpoint_options>{
           {.directory = ""}, {.name = "a/b"}, {.seconds_between_failures = -1}, {.hosts_lost = 5}}) {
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
