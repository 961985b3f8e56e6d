// Scenarios in which ranks come back on other machines: on spares, or on surviving hosts.
#include <algorithm>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

using Hosts = std::set<HostIndex>;

enum class Loss { kPowerOff, kPause, kCut };

// A pause or a cut lasts until well after the takeover, and the old machines then come back.
void lose(Trial& trial, const Processes& lost, Loss how) {
  trial.fault(lost);
  std::set<Machine> machines;
  for (Process* process : lost) {
    machines.insert(process->machine());
    if (how == Loss::kPowerOff) trial.world.kill(*process);
    if (how == Loss::kPause) trial.world.pause(*process, trial.scaled(trial.dice.between(3s, 9s)), false);
  }
  if (how != Loss::kCut) return;
  const Time heals = trial.world.now() + trial.scaled(trial.dice.between(3s, 9s));
  trial.world.is_cut = [&world = trial.world, machines, heals](Machine from, Machine to) {
    return world.now() < heals && machines.contains(from) != machines.contains(to);
  };
}

void lose_somehow(Trial& trial, const Processes& lost) { lose(trial, lost, Loss(trial.dice.between(0, 2))); }

// A launcher's table of endpoints may be the one that the job began with, or up to date.
std::vector<Endpoint> some_table(Trial& trial) {
  return trial.dice.chance(0.5) ? trial.world.first_endpoints() : trial.newest_endpoints();
}

// Each lost host gets a spare of its own.
Processes start_on_spares(Trial& trial, const Processes& lost, const std::vector<Endpoint>& table) {
  std::map<HostIndex, Machine> spares;
  Processes joiners;
  for (const Process* process : lost) {
    const HostIndex home = process->endpoint.home();
    if (!spares.contains(home)) spares[home] = trial.world.add_machine();
    joiners.push_back(&trial.world.start_replacement(process->rank, {}, table, Site{home, spares[home]}));
  }
  return joiners;
}

Processes start_on_survivors(Trial& trial, const Processes& lost) {
  Processes survivors = trial.all_but(lost);
  std::erase_if(survivors, [](const Process* process) { return !process->in_job(); });
  const std::vector<Endpoint> table = some_table(trial);
  Processes joiners;
  for (const Process* process : lost) {
    const Process& host_mate = *trial.dice.one_of(survivors);
    joiners.push_back(
        &trial.world.start_replacement(process->rank, {}, table, Site{host_mate.endpoint.host, host_mate.machine()}));
  }
  return joiners;
}

// A launcher that hands a rank over kills it and announces the exit.
void hand_over(Trial& trial, Process& process) {
  trial.fault({&process});
  const std::vector<Endpoint> table = trial.newest_endpoints();
  trial.world.kill(process);
  trial.world.announce_exit(process, table);
}

// The spares start before or after the verdicts.
void spares_take_over(Trial& trial) {
  trial.start_job();
  const Processes lost = trial.on_hosts(trial.minority_of_hosts(2));
  lose_somehow(trial, lost);
  trial.world.run_for(trial.dice.up_to(trial.scaled(3s)));
  trial.expect_joined(start_on_spares(trial, lost, trial.world.first_endpoints()));
  trial.world.run_for(trial.scaled(6s));
}

// The spare dies while it joins or soon afterwards, and a second takes over.
void spare_fails(Trial& trial) {
  trial.start_job();
  const Processes lost = trial.on_hosts(trial.minority_of_hosts(1));
  lose(trial, lost, Loss::kPowerOff);
  trial.await_answers();
  const Processes first = start_on_spares(trial, lost, some_table(trial));
  trial.world.run_for(trial.dice.up_to(trial.dice.one_of<Duration>({20ms, 300ms, 2s})));
  lose(trial, first, Loss::kPowerOff);
  trial.world.run_for(trial.dice.up_to(trial.scaled(3s)));
  trial.expect_joined(start_on_spares(trial, first, some_table(trial)));
}

// Each side tries to replace a host that it cannot reach. Only the side with the majority may succeed.
void spare_on_each_side(Trial& trial) {
  trial.start_job();
  const Hosts minority = trial.minority_of_hosts(trial.host_count() / 2);
  const Processes cut = trial.on_hosts(minority);
  const Processes majority = trial.all_but(cut);
  const Processes wrong_side =
      start_on_spares(trial, trial.on_hosts({trial.dice.one_of(majority)->endpoint.host}), some_table(trial));
  const Processes rivals = start_on_spares(trial, trial.on_hosts({*minority.begin()}), some_table(trial));
  std::set<Machine> side(minority.begin(), minority.end());
  side.insert({wrong_side.front()->machine(), rivals.front()->machine()});
  trial.fault(cut);
  trial.world.is_cut = [side](Machine from, Machine to) { return side.contains(from) != side.contains(to); };

  trial.expect_joined(start_on_spares(trial, cut, trial.world.first_endpoints()));
  trial.world.run_for(trial.scaled(3s));
  trial.expect_out(cut);
  trial.world.is_cut = [](Machine, Machine) { return false; };
  trial.world.run_for(trial.scaled(5s));
  for (const Processes* joiners : {&wrong_side, &rivals})
    for (const Process* joiner : *joiners)
      trial.expect(!joiner->incarnation, "rank {} was replaced on the side with no majority", joiner->rank);
}

// Survivors run the ranks, and hand them back one by one when a spare comes.
void survivors_take_over(Trial& trial) {
  trial.start_job();
  const Processes lost = trial.on_hosts(trial.minority_of_hosts(2));
  lose_somehow(trial, lost);
  trial.await_answers();
  const Processes guests = start_on_survivors(trial, lost);
  trial.expect_joined(guests);
  trial.world.run_for(trial.dice.up_to(5s));
  for (Process* guest : guests) hand_over(trial, *guest);
  trial.expect_joined(start_on_spares(trial, guests, trial.newest_endpoints()));
  trial.world.run_for(trial.scaled(6s));
}

// The ranks that a host has taken in must be missed with it, and must count for it in the quorum.
void host_with_guests_is_lost(Trial& trial) {
  trial.start_job();
  const Processes first = trial.on_hosts(trial.minority_of_hosts(1));
  lose(trial, first, Loss::kPowerOff);
  trial.await_answers();
  const Processes guests = start_on_survivors(trial, first);
  trial.expect_joined(guests);
  trial.world.run_for(1s + trial.world.conditions.cold_hold + trial.dice.up_to(1s));

  const Processes second = trial.on_hosts({trial.dice.one_of(guests)->endpoint.host});
  const Processes others = trial.all_but(second);
  const bool others_have_quorum = others.size() > second.size();
  lose(trial, second, Loss::kPowerOff);
  if (!others_have_quorum) trial.fault(others);
  trial.await_answers();
  others_have_quorum ? trial.expect_told(others, second) : trial.expect_out(others);
}

// Some of a host's ranks have moved to a spare when the old machine, or the spare, is lost.
void half_drained_host_loses_a_machine(Trial& trial) {
  trial.start_job();
  Processes staying = trial.on_hosts(trial.minority_of_hosts(1));
  const Processes leaving(staying.begin() + std::ssize(staying) / 2, staying.end());
  staying.resize(staying.size() / 2);
  for (Process* process : leaving) hand_over(trial, *process);
  const Processes moved = start_on_spares(trial, leaving, trial.newest_endpoints());
  trial.expect_joined(moved);
  trial.world.run_for(1s + trial.world.conditions.cold_hold + trial.dice.up_to(1s));

  const Processes lost = trial.dice.chance(0.5) ? staying : moved;
  lose(trial, lost, Loss::kPowerOff);
  trial.await_answers();
  trial.expect_told(trial.everyone(), lost);
}

}  // namespace

std::vector<Scenario> spare_scenarios() {
  return {
      {"spares take over", {.least_hosts = 3}, spares_take_over},
      {"a spare fails", {.least_hosts = 3}, spare_fails},
      {"a spare on each side", {.least_hosts = 3}, spare_on_each_side},
      {"survivors take over", {.least_hosts = 3}, survivors_take_over},
      {"a host with guests is lost", {.least_hosts = 4}, host_with_guests_is_lost},
      {"a half-drained host loses a machine",
       {.least_hosts = 4, .equal_hosts = true},
       half_drained_host_loses_a_machine},
  };
}

}  // namespace halyard::sim
