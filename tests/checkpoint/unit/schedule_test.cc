#include "checkpoint/schedule.h"

#include <gtest/gtest.h>

#include <cmath>
#include <utility>

namespace halyard::checkpoint {
namespace {

// One member, whose saves take `kSave` in the background and slow the steps of that time by `cost` in all.
class Simulation {
 public:
  static constexpr Duration kSave = 200ms;

  Simulation(Duration step, Duration cost) : step_(step), cost_(cost) {}

  void run_for(Duration span) {
    for (const Time end = time + span; time < end; time += step_) {
      if (time >= saved_at_) schedule.on_saved(1us, steps_, std::exchange(saved_at_, kNever));
      ++steps_;
      if (saved_at_ != kNever || !schedule.is_due(schedule.timings(time))) continue;
      schedule.on_save_began(steps_, time);
      ++saves;
      saved_at_ = time + kSave;
      time += cost_;
    }
  }

  Time time{};
  Schedule schedule{{}, time};
  int saves = 0;

 private:
  const Duration step_;
  const Duration cost_;
  uint64_t steps_ = 0;
  Time saved_at_ = kNever;
};

double interval(Duration elapsed, const Hazard& hazard) {
  const Timings timings{.cost = Duration(30ms).count(), .elapsed = static_cast<uint64_t>(elapsed.count())};
  return in_seconds(choose_interval(timings, hazard));
}

TEST(Schedule, SettlesOnYoungsIntervalForTheDelayThatItMeasures) {
  Simulation simulation(5ms, 120ms);
  simulation.run_for(200s);
  EXPECT_NEAR(in_seconds(simulation.schedule.interval(simulation.schedule.timings(simulation.time))),
              std::sqrt(2 * 0.12 * 600), 0.5);
  const int before = simulation.saves;
  simulation.run_for(200s);
  EXPECT_NEAR(simulation.saves - before, 16, 1);
}

TEST(Schedule, SavesMoreOftenWhenFailuresComeMoreOften) {
  EXPECT_NEAR(interval(600s, {.failures = 0}), 6, 0.01);
  EXPECT_NEAR(interval(600s, {.failures = 1}), 6, 0.01);
  EXPECT_NEAR(interval(600s, {.failures = 10}), 1.98, 0.01);
}

TEST(Schedule, ALargeJobSavesMoreOftenUntilItHasShownThatItNeedNot) {
  EXPECT_NEAR(interval(0s, {.hosts = 36}), 6, 0.01);
  EXPECT_NEAR(interval(0s, {.hosts = 900}), 1.2, 0.01);
  EXPECT_NEAR(interval(600s, {.hosts = 900}), 6, 0.01);
  EXPECT_NEAR(interval(0s, {.stated = 2400s, .hosts = 900}), 12, 0.01);
}

TEST(Schedule, AfterARestartItGoesOnAtTheIntervalThatItHadFound) {
  Simulation simulation(5ms, 120ms);
  simulation.schedule = Schedule({}, simulation.time, {.cost = Duration(120ms).count()});
  simulation.run_for(11s);
  EXPECT_EQ(simulation.saves, 0);
  simulation.run_for(2s);
  EXPECT_EQ(simulation.saves, 1);
}

TEST(Schedule, SavesAtEachStepIfTheStepsAreLongerThanTheInterval) {
  Simulation simulation(60s, 100ms);
  simulation.run_for(1200s);
  EXPECT_EQ(simulation.saves, 19);
}

TEST(Schedule, SavesSoonerAfterEachIncarnationThatSavedNothing) {
  const Time start = Time() + 1h;
  const Timings earlier{.cost = 1'400'000'000, .save = 9'000'000'000};
  for (const auto& [restarts, first] : {std::pair<uint32_t, Duration>(1, 27s), {2, 6750ms}, {4, 500ms}, {999, 500ms}}) {
    Schedule schedule({.hosts = 1000, .failures = 9, .began = start, .restarts_in_a_row = restarts}, start, earlier);
    EXPECT_FALSE(schedule.is_due(schedule.timings(start + first - 1ms)));
    EXPECT_TRUE(schedule.is_due(schedule.timings(start + first)));
    schedule.on_save_began(1, start + first);
    schedule.on_saved(1s, 2, start + first + 9s);
    EXPECT_EQ(schedule.interval(schedule.timings(start + first + 9s)), 27s);
  }
}

TEST(Schedule, MembersGoByTheirMeanCostUnlessOneHasSpentMoreItself) {
  const TimingSums sums{.members = 4, .cost = 800, .save = 2000};
  const Timings merged = sums.merged_with({.cost = 500, .save = 900, .since_save = 7, .floor = 10});
  EXPECT_EQ(merged.cost, 200U);
  EXPECT_EQ(merged.save, 500U);
  EXPECT_EQ(merged.since_save, 7U);
  EXPECT_EQ(sums.merged_with({.cost = 500, .floor = 400}).cost, 400U);
  EXPECT_EQ(TimingSums::of({}).merged_with({}).cost, 0U);
}

TEST(Schedule, WaitsForTheLongestTurnThatItCanAfford) {
  EXPECT_EQ(choose_turn(1, 45ms, 500ms), 12);
  EXPECT_EQ(choose_turn(1, 46ms, 500ms), 6);
  EXPECT_EQ(choose_turn(1, 500ms, 500ms), 2);
  EXPECT_EQ(choose_turn(1, Duration::max(), 500ms), 1);
}

TEST(Schedule, KeepsTheTurnOfTheLevelsThatWereSeen) {
  EXPECT_EQ(choose_turn(4, 1ms, 500ms), 12);
  EXPECT_EQ(choose_turn(4, 100ms, 500ms), 4);
  EXPECT_EQ(choose_turn(3, 200ms, 500ms), 3);
}

}  // namespace
}  // namespace halyard::checkpoint
