// A job whose ranks all exit, while their launchers are already replacing the first of them.
#include <gmock/gmock.h>

#include <algorithm>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

// A launcher hears of an admission only from a process that is running, so it may never hear of one at all.
class Restarter {
 public:
  explicit Restarter(Trial& trial) : trial_(trial), running_(trial.everyone()), heard_(trial.size()) {}

  void restart(Rank rank) {
    Process& old = *running_[rank];
    heard_[rank] = std::max(heard_[rank], old.incarnation.value_or(0));
    trial_.world.kill(old);
    trial_.world.announce_exit(old, endpoints());
    running_[rank] = &trial_.world.start_replacement(rank, heard_[rank], endpoints());
  }

  const Processes& running() const { return running_; }

 private:
  std::vector<Endpoint> endpoints() const {
    std::vector<Endpoint> endpoints;
    for (const Process* process : running_) {
      endpoints.push_back(process->endpoint);
      endpoints.back().incarnation = heard_[process->rank];
    }
    return endpoints;
  }

  Trial& trial_;
  Processes running_;
  std::vector<Incarnation> heard_;
};

std::vector<std::string> storm(uint64_t seed) {
  Trial trial(seed, std::vector<HostIndex>(2 + seed % 11));
  trial.world.conditions = {.loss = trial.dice.one_of<double>({0, 0.01}),
                            .lag = trial.dice.one_of<Duration>({0ms, 20ms})};
  trial.start_job();
  trial.fault(trial.everyone());

  std::vector<int> victims = trial.dice.some(trial.size(), trial.size());
  for (int again = trial.dice.between(0, trial.size()); again > 0; --again)
    victims.insert(victims.begin() + trial.dice.between(0, static_cast<int>(victims.size())),
                   trial.dice.between(0, trial.size() - 1));
  Restarter launcher(trial);
  for (const Rank rank : victims) {
    launcher.restart(rank);
    trial.world.run_for(trial.dice.up_to(trial.dice.one_of<Duration>({0ms, 1ms, 20ms, 200ms})));
  }

  const auto all_in = [&] { return std::ranges::all_of(launcher.running(), &Process::in_job); };
  for (int tenths = 0; tenths < 100 && !all_in(); ++tenths) trial.world.run_for(100ms);
  trial.finish();
  trial.expect(all_in(), "the replacements did not all get in");
  return trial.world.violations;
}

TEST(AllRanksExit, NeedsNoSurvivorHoweverTheExitsAndAdmissionsFall) {
  for (uint64_t seed = 0; seed < 400; ++seed) EXPECT_THAT(storm(seed), testing::IsEmpty()) << "seed " << seed;
}

// The lowest joiner must be asked by all the others at once, and they are too many to ask it in every round unbidden.
TEST(AllRanksExit, AreSoonReplacedOnSeveralHostsOfALossyNetwork) {
  for (uint64_t seed = 0; seed < 3; ++seed) {
    Trial trial(seed, even_placement(3, 20));
    trial.start_job();
    trial.world.conditions.loss = 0.1;
    for (Process* process : trial.everyone()) trial.world.kill(*process);
    Processes joiners;
    for (const int rank : trial.dice.some(trial.size(), trial.size())) {
      trial.world.run_for(trial.dice.up_to(20ms));
      joiners.push_back(&trial.world.start_replacement(rank, 0, trial.newest_endpoints()));
    }
    trial.world.run_for(6s);
    EXPECT_TRUE(std::ranges::all_of(joiners, &Process::in_job)) << "seed " << seed;
    EXPECT_THAT(trial.world.violations, testing::IsEmpty());
  }
}

}  // namespace
}  // namespace halyard::sim
