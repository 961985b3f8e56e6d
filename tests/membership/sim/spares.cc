// The losses after which ranks start again on spares or as guests, and losses in the incarnations that follow.
#include <algorithm>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

using Hosts = std::set<HostIndex>;

enum class Loss { kPowerOff, kPause, kCut };

// A pause or a cut lasts until well after the verdicts, and the old machines then come back.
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

void expect_answers(Trial& trial, const Processes& lost) {
  trial.await_answers();
  trial.expect_told(trial.all_but(lost), lost);
  for (const Process* process : lost) trial.expect_written_off(*process);
}

void hosts_are_lost(Trial& trial) {
  trial.start_job();
  const Processes lost = trial.on_hosts(trial.minority_of_hosts(2));
  lose_somehow(trial, lost);
  expect_answers(trial, lost);
  trial.world.run_for(trial.scaled(6s));
}

void host_loses_power(Trial& trial) {
  trial.start_job();
  const Processes lost = trial.on_hosts(trial.minority_of_hosts(1));
  lose(trial, lost, Loss::kPowerOff);
  expect_answers(trial, lost);
}

// Only the side with the majority may write the other off.
void large_minority_is_cut_off(Trial& trial) {
  trial.start_job();
  const Hosts side = trial.minority_of_hosts(trial.host_count() / 2);
  const Processes cut = trial.on_hosts(side);
  trial.fault(cut);
  trial.world.is_cut = [side](Machine from, Machine to) { return side.contains(from) != side.contains(to); };
  for (const Process* process : cut) trial.expect_written_off(*process);
  trial.world.run_for(trial.scaled(3s));
  trial.expect_out(cut);
  trial.world.is_cut = [](Machine, Machine) { return false; };
  trial.world.run_for(trial.scaled(5s));
}

// The ranks that a host has taken in must be missed with it, and must count for it in the quorum.
void host_with_guests_is_lost(Trial& trial) {
  trial.start_job();
  trial.world.run_for(1s + trial.world.conditions.cold_hold + trial.dice.up_to(1s));
  const Processes lost = trial.on_hosts({trial.some_ranks(1).front()->endpoint.host});
  const Processes others = trial.all_but(lost);
  const bool others_have_quorum = others.size() > lost.size();
  lose(trial, lost, Loss::kPowerOff);
  if (!others_have_quorum) trial.fault(others);
  trial.await_answers();
  others_have_quorum ? trial.expect_told(others, lost) : trial.expect_out(others);
}

// Half of a host's ranks have been ended when its machine is lost.
void half_ended_host_is_lost(Trial& trial) {
  trial.start_job();
  const Hosts host = trial.minority_of_hosts(1);
  const Processes ranks = trial.on_hosts(host);
  trial.fault(ranks);
  for (Process* process : std::span(ranks).subspan(ranks.size() / 2)) {
    trial.world.kill(*process);
    trial.world.announce_exit(*process);
  }
  trial.world.run_for(1s + trial.world.conditions.cold_hold + trial.dice.up_to(1s));
  lose(trial, trial.on_hosts(host), Loss::kPowerOff);
  expect_answers(trial, ranks);
}

}  // namespace

std::vector<Scenario> spare_scenarios() {
  return {
      {"hosts are lost", {.least_hosts = 3}, hosts_are_lost},
      {"a host loses power", {.least_hosts = 3}, host_loses_power},
      {"a large minority is cut off", {.least_hosts = 3}, large_minority_is_cut_off},
      {"hosts are lost, with guests", {.least_hosts = 4, .guests = true}, hosts_are_lost},
      {"a host with guests is lost", {.least_hosts = 4, .guests = true}, host_with_guests_is_lost},
      {"a half-ended host is lost", {.least_hosts = 4, .equal_hosts = true}, half_ended_host_is_lost},
  };
}

}  // namespace halyard::sim
