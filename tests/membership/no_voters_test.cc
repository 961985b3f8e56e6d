// A job with a sample of voters, in which the groups that had those ranks have gone, and others work on.
#include <gmock/gmock.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

struct JobWithoutVoters : Trial {
  JobWithoutVoters(uint64_t seed, bool has_lost_a_host) : Trial(seed, even_placement(12, 1)) {
    world.most_voters = 5;
    start_job();
    world.run_for(1s);
    const View view(world.endpoints(), 0, world.most_voters);
    if (has_lost_a_host) world.kill(world.processes[view.voters().front()]);
    world.run_for(3s);
    for (const HostIndex voter : view.voters().subspan(has_lost_a_host)) {
      world.kill(world.processes[voter]);
      world.announce_exit(world.processes[voter]);
      world.run_for(300ms);
    }
    world.run_for(5s);
    for (Process& process : world.processes)
      if (!view.votes(process.endpoint.host)) rest.push_back(&process);
  }

  size_t left() const { return std::ranges::count_if(rest, &Process::in_job); }

  std::vector<Process*> rest;
};

TEST(NoVoters, TheRestOutliveAnEarlierLossAndAShortPause) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    JobWithoutVoters job(seed, seed % 2 == 1);
    ASSERT_EQ(job.left(), job.rest.size()) << "seed " << seed;
    job.world.run_for(seed * 11ms);
    job.world.pause(*job.rest[seed % job.rest.size()], 1500ms, seed % 4 < 2);
    job.world.run_for(8s);
    EXPECT_EQ(job.left(), job.rest.size()) << "seed " << seed;
    EXPECT_THAT(job.world.violations, testing::IsEmpty());
  }
}

TEST(NoVoters, ACutIsStillAnsweredWithin3SecondsAndLeavesNoTwoSides) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    JobWithoutVoters job(seed, seed % 2 == 1);
    const Machine last = job.rest[seed / 2]->endpoint.host;
    job.world.is_cut = [=](Machine from, Machine to) { return (from <= last) != (to <= last); };
    job.world.run_for(3s);
    EXPECT_EQ(job.left(), 0u) << "seed " << seed;
    EXPECT_THAT(job.world.violations, testing::IsEmpty());
  }
}

TEST(NoVoters, ACutAtAboutTheTimeOfTheirExitsLeavesNoTwoSides) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Trial trial(seed, even_placement(12, 1));
    World& world = trial.world;
    world.most_voters = 5;
    trial.start_job();
    const View view(world.endpoints(), 0, world.most_voters);
    for (const HostIndex voter : view.voters())
      world.after(trial.dice.up_to(5s), [&world, voter, is_silent = trial.dice.chance(0.1)] {
        world.kill(world.processes[voter]);
        if (!is_silent) world.announce_exit(world.processes[voter]);
      });
    world.run_for(trial.dice.up_to(6s));
    const int side = trial.dice.between(1, (1 << 12) - 2);
    world.is_cut = [=](Machine from, Machine to) { return (side >> from & 1) != (side >> to & 1); };
    world.run_for(12s);
    std::set<int> sides;
    for (const Process& process : world.processes)
      if (process.in_job()) sides.insert(side >> process.endpoint.host & 1);
    EXPECT_LE(sides.size(), 1u) << "seed " << seed;
    EXPECT_THAT(world.violations, testing::IsEmpty()) << "seed " << seed;
  }
}

void expect_the_rest_to_outlive_a_loss(bool is_silent) {
  JobWithoutVoters job(1, false);
  job.world.kill(*job.rest[0]);
  if (!is_silent) job.world.announce_exit(*job.rest[0]);
  job.world.run_for(8s);
  EXPECT_EQ(job.left(), job.rest.size() - 1) << "the rest did not go on";
}

TEST(Control, WithNoVotersTheRestOutliveACrash) { expect_the_rest_to_outlive_a_loss(false); }
TEST(OpenBug, DISABLED_WithNoVotersTheRestOutliveALostHost) { expect_the_rest_to_outlive_a_loss(true); }

}  // namespace
}  // namespace halyard::sim
