// Scenarios in which ranks are replaced.
#include <algorithm>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

Process& crash_and_restart(Trial& trial, Process& process, const std::vector<Endpoint>& endpoints) {
  trial.fault({&process});
  trial.world.kill(process);
  trial.world.announce_exit(process, endpoints);
  trial.world.run_for(trial.dice.up_to(trial.dice.one_of<Duration>({1ms, 300ms})));
  return trial.world.start_replacement(process.rank, process.identity().incarnation, endpoints);
}

// In waves, with an epoch broadcast before each. Half of the time the endpoints are those that the job began with, so
// one rank stays.
void restart_in_waves(Trial& trial) {
  trial.start_job();
  const bool stale = trial.dice.chance(0.5);
  Process& keeper = *trial.some_ranks(1).front();
  for (uint64_t wave = 1; wave <= 3; ++wave) {
    trial.world.broadcast_epoch(keeper, {.topic = wave % 2, .round = wave, .author = keeper.identity()});
    trial.world.run_for(1s);
    Processes victims = trial.all_but({&keeper});
    Processes joiners;
    for (const int index : trial.dice.some(trial.dice.between(1, 1 + trial.size() / 4), trial.size() - 1)) {
      if (index >= std::ssize(victims)) continue;
      joiners.push_back(
          &crash_and_restart(trial, *victims[index], stale ? trial.world.first_endpoints() : trial.newest_endpoints()));
    }
    const auto check_fencing = trial.world.on_ready;
    trial.world.on_ready = [&](Process& process) {
      check_fencing(process);
      trial.expect(process.rounds[wave % 2] == wave, "rank {} got in without the epoch broadcasts", process.rank);
    };
    trial.expect_joined(joiners);
    trial.world.on_ready = check_fencing;
  }
}

// A new machine comes before or after the verdicts. The old one is gone, or cut off and due to come back.
void replace_host(Trial& trial) {
  trial.start_job();
  const Processes lost = trial.on_hosts(trial.minority_of_hosts(2));
  trial.fault(lost);
  const bool comes_back = trial.dice.chance(0.5);
  for (Process* process : lost) comes_back ? trial.world.pause(*process, 12s, false) : trial.world.kill(*process);
  trial.world.run_for(trial.dice.up_to(4s));
  Processes joiners;
  for (const Process* process : lost)
    joiners.push_back(&trial.world.start_replacement(process->rank, {}, trial.world.first_endpoints()));
  trial.expect_joined(joiners);
}

void two_joiners(Trial& trial) {
  trial.start_job();
  Process& first = crash_and_restart(trial, *trial.some_ranks(1).front(), trial.world.first_endpoints());
  trial.world.run_for(trial.dice.one_of<Duration>({0ms, 1ms, 500ms}));
  Process& second = trial.world.start_replacement(first.rank, 0, trial.world.first_endpoints());
  trial.await_joins({&first, &second});
  trial.expect(first.in_job() != second.in_job(), "two joiners did not end as one");
  trial.expect(first.refused != second.refused, "the joiner that lost was not told so");
}

void claim_a_living_rank(Trial& trial) {
  trial.start_job();
  Process& joiner =
      trial.world.start_replacement(trial.dice.between(0, trial.size() - 1), {}, trial.newest_endpoints());
  trial.await_joins({&joiner});
  trial.expect(joiner.refused, "a joiner to a living rank was not refused");
}

void failure_during_a_join(Trial& trial) {
  trial.start_job();
  const Processes victims = trial.some_ranks(2);
  Process* joiner = &crash_and_restart(trial, *victims[0], trial.newest_endpoints());
  trial.world.run_for(trial.dice.up_to(trial.dice.one_of<Duration>({5ms, 500ms})));
  Processes joiners{joiner};
  const int fault = trial.dice.between(0, 2);
  if (fault == 0) {
    joiners.push_back(&crash_and_restart(trial, *victims[1], trial.newest_endpoints()));
  } else if (fault == 1) {
    trial.fault({victims[1]});
    trial.world.pause(*victims[1], trial.scaled(6s));
  } else {  // the joiner itself, perhaps before its launcher knows its incarnation
    trial.world.kill(*joiner);
    joiners = {&trial.world.start_replacement(joiner->rank, joiner->incarnation.value_or(0), trial.newest_endpoints())};
  }
  trial.expect_joined(joiners);
}

void restart_everyone(Trial& trial) {
  trial.start_job();
  const Processes victims = trial.everyone();
  trial.fault(victims);
  for (Process* process : victims) trial.world.kill(*process);
  Processes joiners;
  for (const int rank : trial.dice.some(trial.size(), trial.size())) {
    trial.world.run_for(trial.dice.up_to(20ms));
    joiners.push_back(&trial.world.start_replacement(rank, 0, trial.newest_endpoints()));
  }
  trial.expect_joined(joiners);
}

// Half of the job has gone silent, so nobody has the right to replace it.
void replace_half(Trial& trial) {
  trial.start_job();
  std::set<HostIndex> hosts;
  for (const int host : trial.dice.some((trial.host_count() + 1) / 2, trial.host_count())) hosts.insert(host);
  const Processes lost = trial.on_hosts(hosts);
  const Processes survivors = trial.all_but(lost);
  trial.fault(trial.everyone());
  for (Process* process : lost) trial.world.kill(*process);
  const Process& joiner = trial.world.start_replacement(lost.front()->rank, {}, trial.world.first_endpoints());
  trial.await_answers();
  trial.expect_out(survivors);
  trial.world.run_for(3s);
  trial.expect(!joiner.incarnation, "a silent rank was replaced without a majority");
}

}  // namespace

std::vector<Scenario> restart_scenarios() {
  return {
      {"restart in waves", {.least_ranks = 3}, restart_in_waves},
      {"replace a host", {.least_hosts = 3}, replace_host},
      {"two joiners", {}, two_joiners},
      {"claim a living rank", {.most_hosts = 8}, claim_a_living_rank},
      {"failure during a join", {.least_ranks = 4}, failure_during_a_join},
      {"restart everyone", {.most_hosts = 3, .least_ranks = 1}, restart_everyone},
      {"replace half", {.least_hosts = 2, .equal_hosts = true}, replace_half},
  };
}

}  // namespace halyard::sim
