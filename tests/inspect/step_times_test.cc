#include "inspect/step_times.h"

#include <gtest/gtest.h>

#include "status/step_clock.h"

namespace halyard::inspect {
namespace {

class Steps : public testing::Test {
 protected:
  void step(Duration length) { clock_.note_call(counters_, ++step_, time_ += length); }
  Snapshot snapshot() {
    counters_.open_loops.set(1);
    Snapshot taken;
    taken.taken_at = time_;
    for (size_t index = 0; index < kCounterTable.size(); ++index)
      taken.counters[index] = (counters_.*kCounterTable[index].field).get();
    return taken;
  }
  double slowest() { return StepTimes::between(snapshot(), snapshot()).slowest.value(); }

  Counters counters_;
  StepClock clock_;
  uint64_t step_ = 0;
  Time time_{1h};
};

TEST_F(Steps, TheSlowestIsRememberedForFiveToTenSeconds) {
  step(0s), step(700ms);
  for (int count = 0; count < 50; ++count) step(100ms);
  EXPECT_NEAR(slowest(), 0.7, 1e-6);
  for (int count = 0; count < 50; ++count) step(100ms);
  EXPECT_NEAR(slowest(), 0.1, 1e-6);
  time_ += 2s;
  EXPECT_NEAR(slowest(), 2, 1e-6);
}

TEST_F(Steps, ThoseOfAnOuterLoopAreNotTimed) {
  StepClock outer;
  for (uint64_t shot = 100; shot < 103; ++shot) {
    outer.note_call(counters_, shot, time_ += 1s);
    step(1s), step(10ms);
  }
  EXPECT_NEAR(slowest(), 0.01, 1e-6);
}

TEST_F(Steps, AWaitInsideASaveCountsAsSaving) {
  step(0s);
  const Snapshot before = snapshot();
  step(250ms), step(750ms);
  counters_.waited_ns.add(500'000'000), counters_.saving_ns.add(300'000'000),
      counters_.saving_waited_ns.add(100'000'000);
  const StepTimes times = StepTimes::between(before, snapshot());
  EXPECT_NEAR(times.mean.value(), 0.5, 1e-6);
  EXPECT_NEAR(times.saving, 0.3, 1e-6);
  EXPECT_NEAR(times.waiting, 0.4, 1e-6);
  EXPECT_NEAR(times.computing, 0.3, 1e-6);
}

}  // namespace
}  // namespace halyard::inspect
