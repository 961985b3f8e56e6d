// Ctrl-Z stops every rank of a job on one host. They run again at different moments, and each thread of a rank may then
// report what it found before the stop.
#include <gmock/gmock.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

class Suspension : public testing::Test {
 protected:
  Suspension() { trial_.start_job(); }

  Membership& rank(Rank rank) { return *world_.processes[rank].membership; }
  // Returns when all but rank 1 run again. The launcher keeps its flag up for the failure timeout.
  void suspend(Duration span, Duration lateness_of_rank_one = {}) {
    world_.suspended = true;
    for (Process& process : world_.processes)
      world_.pause(process, span + (process.rank == 1 ? lateness_of_rank_one : Duration()));
    world_.after(span + 2s, [this, number = ++suspensions_] { world_.suspended = number != suspensions_; });
    world_.run_for(span);
  }
  void TearDown() override {
    trial_.finish();
    EXPECT_THAT(world_.violations, testing::IsEmpty());
  }

  Trial trial_{1, even_placement(1, 3)};
  World& world_ = trial_.world;
  int suspensions_ = 0;
};

TEST_F(Suspension, DoesNotCountAsTimeForWhichALockWasBlocked) {
  rank(0).blocked_since(world_.now());
  suspend(4s);
  rank(1).remind({0, 0}, world_.now());
}

TEST_F(Suspension, NorDoesAShortPauseOfOneRank) {
  rank(0).blocked_since(world_.now());
  world_.run_for(200ms);
  world_.pause(world_.processes[0], 1500ms);
  world_.run_for(1400ms);
  rank(1).remind({0, 0}, world_.now());
}

TEST_F(Suspension, IsNotUndoneByALateReportOfAFrameFromBeforeIt) {
  const Time before = world_.now();
  suspend(4s, 1800ms);
  world_.run_for(500ms);
  for (const Rank listener : {0, 2}) rank(listener).heard({1, 0}, before);
}

TEST_F(Suspension, ThatOutlastsTheStartUpTimeoutMakesNoStallOfAWriteThatWasOnItsWay) {
  const Time sent = world_.now();
  suspend(70s, 1s);
  for (int review = 0; review < 10; ++review, world_.run_for(100ms))
    rank(0).stalled({1, 0}, {sent, world_.now()}, world_.now());
}

TEST_F(Suspension, MayComeAgainBeforeSomeRankHasRun) {
  for (const Duration span : {4000ms, 500ms})
    for (int again = 0; again < 8; ++again) {
      suspend(span, 20ms);
      world_.run_for(10ms);
    }
}

TEST_F(Suspension, ExcusesNoPauseThatFollowsIt) {
  suspend(4s);
  world_.run_for(100ms);
  const Processes paused{&world_.processes[2]};
  trial_.fault(paused);
  world_.pause(*paused.front(), 4s);
  trial_.await_answers();
  trial_.expect_told(trial_.all_but(paused), paused);
}

}  // namespace
}  // namespace halyard::sim
