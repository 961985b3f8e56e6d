// Scenarios in which one event follows another.
#include <algorithm>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

void crash(Trial& trial, Process& process) {
  trial.fault({&process});
  trial.world.kill(process);
  trial.world.announce_exit(process);
  trial.world.run_for(trial.dice.up_to(trial.dice.one_of<Duration>({1ms, 300ms})));
}

// There is an epoch broadcast before each wave.
void crashes_in_waves(Trial& trial) {
  trial.start_job();
  Process& keeper = *trial.some_ranks(1).front();
  for (uint64_t wave = 1; wave <= 3; ++wave) {
    trial.world.broadcast_epoch(keeper, {.topic = wave % 2, .round = wave, .author = keeper.identity()});
    trial.world.run_for(1s);
    const Processes others = trial.all_but({&keeper});
    const int count = static_cast<int>(others.size());
    if (count < 2) return;
    Processes victims;
    for (const int index : trial.dice.some(trial.dice.between(1, 1 + (count + 1) / 4), count))
      crash(trial, *victims.emplace_back(others[index]));
    trial.await_answers();
    trial.expect_told(trial.everyone(), victims);
    for (Process* process : trial.everyone())
      trial.expect(process->rounds[wave % 2] == wave, "rank {} missed an epoch broadcast", process->rank);
  }
}

// The machine is gone, or is due to come back.
void lost_host(Trial& trial) {
  trial.start_job();
  const Processes lost = trial.on_hosts(trial.minority_of_hosts(2));
  trial.fault(lost);
  const bool comes_back = trial.dice.chance(0.5);
  for (Process* process : lost) comes_back ? trial.world.pause(*process, 12s, false) : trial.world.kill(*process);
  for (const Process* process : lost) trial.expect_written_off(*process);
}

void failure_after_a_crash(Trial& trial) {
  trial.start_job();
  const Processes victims = trial.some_ranks(2);
  crash(trial, *victims[0]);
  trial.world.run_for(trial.dice.up_to(trial.dice.one_of<Duration>({5ms, 500ms})));
  if (trial.dice.chance(0.5)) {
    crash(trial, *victims[1]);
  } else {
    trial.fault({victims[1]});
    trial.world.pause(*victims[1], trial.scaled(6s));
  }
  trial.await_answers();
  trial.expect_told(trial.all_but(victims), victims);
}

// Half of the job has gone silent, so nobody has the right to go on.
void lose_half(Trial& trial) {
  trial.start_job();
  std::set<HostIndex> hosts;
  for (const int host : trial.dice.some((trial.host_count() + 1) / 2, trial.host_count())) hosts.insert(host);
  const Processes lost = trial.on_hosts(hosts);
  const Processes survivors = trial.all_but(lost);
  trial.fault(trial.everyone());
  for (Process* process : lost) trial.world.kill(*process);
  trial.await_answers();
  trial.expect_out(survivors);
}

}  // namespace

std::vector<Scenario> sequel_scenarios() {
  return {
      {"crashes in waves", {.least_ranks = 3}, crashes_in_waves},
      {"a lost host", {.least_hosts = 3}, lost_host},
      {"crashes in waves, with guests", {.least_hosts = 2, .least_ranks = 3, .guests = true}, crashes_in_waves},
      {"a lost host, with guests", {.least_hosts = 4, .guests = true}, lost_host},
      {"failure after a crash", {.least_ranks = 4}, failure_after_a_crash},
      {"failure after a crash, with guests",
       {.least_hosts = 2, .least_ranks = 4, .guests = true},
       failure_after_a_crash},
      {"lose half", {.least_hosts = 2, .equal_hosts = true}, lose_half},
  };
}

}  // namespace halyard::sim
