#include "checkpoint/schedule.h"

#include <gtest/gtest.h>

#include <cmath>
#include <optional>

namespace halyard::checkpoint {
namespace {

// One member, whose saves take `kSave` in the background and slow the steps of that time by `cost` in all.
class Simulation {
 public:
  static constexpr Duration kSave = 200ms;

  Simulation(Duration step, Duration cost) : step_(step), cost_(cost) { schedule.start({}, time); }

  void run_for(Duration span) {
    for (const Time end = time + span; time < end; time += step_) {
      const bool polls = schedule.on_step();
      if (time >= saved_at_) schedule.on_saved(1us, time), saved_at_ = kNever;
      if (!polls) continue;
      ++polls_made;
      time = std::max(time, poll_ends_);
      if (poll_) schedule.on_poll_ended(poll_time);
      poll_ends_ = time + poll_time;
      if (schedule.on_poll(poll_ ? &*poll_ : nullptr, time) && saved_at_ == kNever) {
        schedule.on_save_began(time);
        ++saves;
        saved_at_ = time + kSave;
        time += cost_;
      }
      poll_ = schedule.timings(time);
    }
  }

  Schedule schedule{600s};
  Time time{};
  Duration poll_time{};
  int saves = 0;
  int polls_made = 0;

 private:
  const Duration step_;
  const Duration cost_;
  Time saved_at_ = kNever;
  Time poll_ends_{};
  std::optional<Timings> poll_;
};

TEST(Schedule, SettlesOnYoungsIntervalForTheDelayThatItMeasures) {
  Simulation simulation(5ms, 120ms);
  simulation.run_for(200s);
  EXPECT_NEAR(in_seconds(simulation.schedule.interval(simulation.time)), std::sqrt(2 * 0.12 * 600), 0.5);
  const int before = simulation.saves;
  simulation.run_for(200s);
  EXPECT_NEAR(simulation.saves - before, 16, 1);
}

TEST(Schedule, SavesMoreOftenWhenFailuresComeMoreOften) {
  const auto interval = [](uint64_t failures) {
    const Timings timings{.cost = Duration(30ms).count(), .elapsed = Duration(600s).count(), .failures = failures};
    return in_seconds(choose_interval(timings, 600s));
  };
  EXPECT_NEAR(interval(0), 6, 0.01);
  EXPECT_NEAR(interval(1), 6, 0.01);
  EXPECT_NEAR(interval(10), 1.98, 0.01);
}

TEST(Schedule, PollsThatAreSlowToCrossTheGroupDoNotSetThePace) {
  Simulation simulation(20ms, 1ms);
  simulation.poll_time = 400ms;
  simulation.run_for(100s);
  EXPECT_GT(simulation.schedule.steps(), 4800);  // of 5,000
}

TEST(Schedule, PollsAFewTimesASecondWhateverAStepTakes) {
  for (const Duration step : {Duration(20us), Duration(5ms), Duration(100ms)}) {
    Simulation simulation(step, 1ms);
    simulation.run_for(20s);
    EXPECT_NEAR(simulation.polls_made, 90, 20) << step.count();
  }
}

}  // namespace
}  // namespace halyard::checkpoint
