// Scenarios in which something goes wrong, or only seems to.
#include <algorithm>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

using Hosts = std::set<HostIndex>;

void short_pauses(Trial& trial) {
  trial.start_job();
  for (int pause = 0; pause < 3; ++pause) {
    const bool machine = trial.dice.chance(0.5);
    const Processes paused = machine ? trial.on_hosts({HostIndex(trial.dice.between(0, trial.host_count() - 1))})
                                     : trial.some_ranks(trial.dice.between(1, 1 + trial.size() / 4));
    const bool keeps_packets = !machine || trial.dice.chance(0.5);
    for (Process* process : paused) trial.world.pause(*process, trial.scaled(1500ms), keeps_packets);
    trial.world.run_for(trial.scaled(trial.dice.between(2s, 3s)));
  }
}

void saturated_link(Trial& trial) {
  trial.start_job();
  const HostIndex host = trial.dice.between(0, trial.host_count() - 1);
  trial.world.queueing = [&trial, host](HostIndex from, HostIndex to) -> Duration {
    if (from != host && to != host) return {};
    return trial.dice.chance(0.1) ? 1h : trial.dice.between(200ms, 600ms);  // a full queue drops too
  };
  trial.world.run_for(8s);
}

void busy_cores(Trial& trial) {
  trial.start_job();
  trial.world.conditions.lag = 500ms;
  trial.world.run_for(10s);
}

void kill_ranks(Trial& trial) {
  trial.start_job();
  const Processes killed = trial.some_ranks(trial.dice.between(1, std::max(1, trial.size() / 3)));
  trial.fault(killed);
  for (Process* process : killed) {
    trial.world.kill(*process);
    trial.world.announce_exit(*process);
  }
  trial.await_answers();
  trial.expect_told(trial.everyone(), killed);
}

// One rank at a time, until one is left: those that exited must not count against a majority.
void exit_one_by_one(Trial& trial) {
  trial.world.conditions.loss = 0;
  trial.start_job();
  const Processes exiting = trial.some_ranks(trial.size() - 1);
  for (Process* process : exiting) {
    trial.fault({process});
    trial.world.kill(*process);
    trial.world.announce_exit(*process);
    trial.world.run_for(trial.dice.up_to(200ms));
  }
  trial.await_answers();
  Process& last = *trial.everyone().front();
  if (!last.out) return trial.expect_told({&last}, exiting);

  // On a cold network, every word of an exit can be held for longer than the last rank may wait before it answers.
  // Only then may it go out, and it must blame a rank on another host whose exit it has not heard of.
  if (trial.world.conditions.cold_hold == 0s || last.out->verdict.cause != HALYARD_CAUSE_NO_MAJORITY) return;
  const Process& blamed = trial.world.processes[last.out->verdict.process.rank];
  const bool unheard = last.verdicts.count(blamed.rank) == 0;
  if (blamed.dead && unheard && blamed.endpoint.host != last.endpoint.host) trial.fault({&last});
}

void pause_for_long(Trial& trial, const Processes& paused, bool keeps_packets) {
  const Duration span = trial.scaled(trial.dice.one_of<Duration>({2200ms, 2200ms, 2600ms, 10s}));
  trial.fault(paused);
  for (Process* process : paused) trial.world.pause(*process, span, keeps_packets);
  trial.await_answers();
  trial.expect_told(trial.all_but(paused), paused);
  trial.world.run_until(paused.front()->paused_until + 100ms);
  trial.expect_out(paused);
}

void pause_ranks(Trial& trial) {
  trial.start_job();
  Processes paused;
  do {  // a host with no rank awake is a lost host, and those must be a minority
    paused = trial.some_ranks(trial.dice.between(1, 1 + trial.size() / 10));
  } while (trial.host_count() > 1 && 2 * std::ssize(paused) >= trial.size());
  pause_for_long(trial, paused, true);
}

void pause_hosts(Trial& trial) {
  trial.start_job();
  pause_for_long(trial, trial.on_hosts(trial.minority_of_hosts(trial.host_count() / 4)), trial.dice.chance(0.5));
}

void lose_hosts(Trial& trial) {
  trial.start_job();
  const Processes lost = trial.on_hosts(trial.minority_of_hosts(trial.host_count() / 3));
  trial.fault(lost);
  for (Process* process : lost) trial.world.kill(*process);
  trial.await_answers();
  trial.expect_told(trial.everyone(), lost);
}

// Both ways, or so that the hosts are only deaf or only mute.
void cut_off(Trial& trial, const Hosts& hosts) {
  const int way = trial.dice.between(0, 2);
  trial.world.is_cut = [hosts, way](HostIndex from, HostIndex to) {
    return hosts.contains(from) != hosts.contains(to) && (way == 0 || hosts.contains(way == 1 ? to : from));
  };
}

void cut_hosts(Trial& trial) {
  trial.start_job();
  const Hosts hosts = trial.minority_of_hosts(trial.host_count() / 4);
  const Processes cut = trial.on_hosts(hosts);
  trial.fault(cut);
  cut_off(trial, hosts);
  trial.await_answers();
  trial.expect_told(trial.all_but(cut), cut);
  trial.expect_out(cut);
}

// However late the cut heals, those who were cut off must have given no verdict.
void cut_and_heal(Trial& trial) {
  trial.start_job();
  const Hosts hosts = trial.minority_of_hosts(trial.host_count() / 4);
  trial.fault(trial.on_hosts(hosts));
  cut_off(trial, hosts);
  trial.world.run_for(trial.scaled(trial.dice.between(1500ms, 2800ms)));
}

// Every pair that talked across the cut must lose one of its ends.
void expect_severed(Trial& trial, const std::vector<std::pair<Process*, Process*>>& pairs) {
  trial.await_answers();
  Processes lost;
  for (const auto& [one, other] : pairs) {
    const auto failed_somewhere = [&](const Process* process) {
      return process->out || std::ranges::any_of(trial.world.processes, [&](const Process& listener) {
               return listener.told_of(process->identity()) != kNever;
             });
    };
    trial.expect(failed_somewhere(one) || failed_somewhere(other), "ranks {} and {} still wait for each other",
                 one->rank, other->rank);
    for (Process* end : {one, other})
      if (failed_somewhere(end)) lost.push_back(end);
  }
  Processes listeners = trial.all_but(lost);
  std::erase_if(listeners, [](const Process* process) { return process->out.has_value(); });
  trial.expect_told(listeners, lost);
  trial.expect_out(lost);
}

std::vector<std::pair<Process*, Process*>> start_flows_across(Trial& trial, HostIndex host, const Hosts& others) {
  std::vector<std::pair<Process*, Process*>> pairs;
  for (const HostIndex other : others)
    pairs.emplace_back(trial.dice.one_of(trial.on_hosts({host})), trial.dice.one_of(trial.on_hosts({other})));
  for (const auto& [one, other] : pairs) trial.world.start_flow(*one, *other);
  trial.world.run_for(trial.dice.between(300ms, 500ms));
  return pairs;
}

// The first of `count` hosts cannot hear the rest, or be heard by them, or both.
void cut_one_from_some(Trial& trial, int count) {
  trial.start_job();
  const std::vector<int> chosen = trial.dice.some(count, trial.host_count());
  const HostIndex host = chosen.front();
  const Hosts others(chosen.begin() + 1, chosen.end());
  const auto pairs = start_flows_across(trial, host, others);
  trial.fault(trial.on_hosts(count == 2 ? Hosts(chosen.begin(), chosen.end()) : Hosts{host}));
  const int way = trial.dice.between(0, 2);
  trial.world.is_cut = [=](HostIndex from, HostIndex to) {
    return (way != 1 && from == host && others.contains(to)) || (way != 2 && to == host && others.contains(from));
  };
  expect_severed(trial, pairs);
  trial.world.run_for(trial.dice.up_to(4s));
}

void cut_two_hosts(Trial& trial) { cut_one_from_some(trial, 2); }
void half_deaf_host(Trial& trial) { cut_one_from_some(trial, trial.dice.between(3, trial.host_count() / 2 + 1)); }

void black_hole(Trial& trial) {
  trial.start_job();
  const Processes ends = trial.some_ranks(2);
  trial.world.start_flow(*ends[0], *ends[1]);
  trial.world.run_for(trial.dice.between(300ms, 500ms));
  trial.fault(ends);
  trial.world.black_holes.insert(std::minmax(ends[0]->rank, ends[1]->rank));
  expect_severed(trial, {{ends[0], ends[1]}});
}

void even_split(Trial& trial) {
  trial.start_job();
  if (trial.host_count() % 2 == 1) {  // one host goes first, to leave an even number
    const Processes lost = trial.on_hosts({HostIndex(trial.host_count() - 1)});
    trial.fault(lost);
    for (Process* process : lost) trial.world.kill(*process);
    trial.world.run_for(trial.scaled(3s) + trial.world.conditions.cold_hold + trial.dice.up_to(2s));
  }
  const std::vector<int> chosen = trial.dice.some(trial.host_count() / 2, trial.host_count() / 2 * 2);
  const Hosts side(chosen.begin(), chosen.end());
  trial.fault(trial.everyone());
  trial.world.is_cut = [side](HostIndex from, HostIndex to) { return side.contains(from) != side.contains(to); };
  trial.await_answers();
  trial.expect_out(trial.everyone());
  for (const Process* process : trial.everyone()) {
    const Rank named = process->out ? process->out->verdict.process.rank : process->rank;
    trial.expect(side.contains(trial.world.processes[named].endpoint.host) != side.contains(process->endpoint.host),
                 "rank {} blames rank {}, on its own side", process->rank, named);
  }
}

void exit_during_start_up(Trial& trial) {
  Process& exiting = *trial.some_ranks(1).front();
  trial.world.conditions.loss = 0;  // a rank that is alone on its host has only its launcher to speak for it
  trial.fault({&exiting});
  trial.world.kill(exiting);
  trial.world.announce_exit(exiting);
  for (Process* process : trial.everyone())
    trial.world.after(trial.dice.up_to(5s), [&trial, process] { trial.world.start(*process); });
  trial.world.run_for(5s);
  trial.fault({&exiting});  // for the slowest to start, the 3 s begin here
  trial.await_answers();
  trial.expect_told(trial.everyone(), {&exiting});
  for (const Process* process : trial.everyone()) trial.expect(process->in_job(), "rank {} hangs", process->rank);
}

// Each process leaves when it passes the final barrier, or when it hears that another has.
void leave(Trial& trial) {
  trial.start_job();
  trial.fault(trial.everyone());
  const Processes first = trial.some_ranks(trial.dice.between(1, trial.size()));
  std::set<Process*> left;
  for (int step = 0; step < 250; ++step) {
    for (Process* process : trial.everyone()) {
      const bool passed = std::ranges::count(first, process) > 0 && (left.empty() || trial.dice.chance(0.5));
      if ((passed || !process->verdicts.empty()) && left.insert(process).second) trial.world.leave(*process);
    }
    trial.world.run_for(10ms);
  }
  for (const Process& process : trial.world.processes) {
    trial.expect(process.gone && !process.out, "rank {} did not leave cleanly", process.rank);
    for (const auto& [rank, told] : process.verdicts)
      trial.expect(told.front().verdict.cause == HALYARD_CAUSE_LEFT && process.verdicts.size() == 1,
                   "rank {} heard that rank {} {}", process.rank, rank, describe(told.front().verdict.cause));
  }
}

}  // namespace

std::vector<Scenario> fault_scenarios() {
  return {
      {"short pauses", {}, short_pauses},
      {"saturated link", {.least_hosts = 2}, saturated_link},
      {"busy cores", {}, busy_cores},
      {"kill", {.least_ranks = 3}, kill_ranks},
      {"exit one by one", {.most_hosts = 12}, exit_one_by_one},
      {"pause ranks", {.least_ranks = 3}, pause_ranks},
      {"pause one of two", {.most_hosts = 1}, pause_ranks},
      {"pause hosts", {.least_hosts = 3}, pause_hosts},
      {"lose hosts", {.least_hosts = 3}, lose_hosts},
      {"cut hosts", {.least_hosts = 3}, cut_hosts},
      {"cut and heal", {.least_hosts = 3}, cut_and_heal},
      {"cut two hosts", {.least_hosts = 3}, cut_two_hosts},
      {"half-deaf host", {.least_hosts = 4}, half_deaf_host},
      {"black hole", {}, black_hole},
      {"even split", {.least_hosts = 2, .equal_hosts = true}, even_split},
      {"exit during start-up", {}, exit_during_start_up},
      {"leave", {.least_ranks = 1}, leave},
  };
}

}  // namespace halyard::sim
