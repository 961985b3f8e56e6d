// Scenarios that try to split the job in two. Any rank may be lost to them, so OneSideJudge does most of the judging.
#include <algorithm>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

// When each direction between two machines is cut, and when it heals.
class Cuts {
 public:
  explicit Cuts(World& world) : spans_(std::make_shared<Spans>()) {
    world.is_cut = [&world, spans = spans_](Machine from, Machine to) {
      const auto [first, last] = spans->equal_range({from, to});
      return std::any_of(first, last, [&](const auto& entry) {
        return entry.second.first <= world.now() && world.now() < entry.second.second;
      });
    };
  }
  void add(Machine from, Machine to, Time begin, Time end = kNever) { spans_->insert({{from, to}, {begin, end}}); }

 private:
  using Spans = std::multimap<std::pair<Machine, Machine>, std::pair<Time, Time>>;
  std::shared_ptr<Spans> spans_;
};

void run_and_heal(Trial& trial, Duration span) {
  World& world = trial.world;
  world.run_for(span);
  world.is_cut = [](Machine, Machine) { return false; };
  world.run_for(trial.scaled(4s) + world.conditions.cold_hold);
}

// Divides the hosts in two, and cuts each direction between the sides at one of a few moments, or not at all.
Cuts cut_in_stages(Trial& trial, Time first) {
  const std::vector<int> hosts = trial.dice.some(trial.host_count(), trial.host_count());
  const int small_side = trial.dice.between(1, trial.host_count() / 2);
  std::vector<Time> stages{first};
  for (int more = trial.dice.between(1, 3); more > 0; --more)
    stages.push_back(stages.back() + trial.dice.up_to(trial.scaled(3s)));
  if (trial.dice.chance(0.2)) stages.push_back(kNever);

  enum Shape { kByPair, kByDirection, kOutThenIn, kInThenOut };
  const int shape = trial.dice.between(kByPair, kInThenOut);
  Cuts cuts(trial.world);
  for (int one = 0; one < small_side; ++one) {
    for (int other = small_side; other < trial.host_count(); ++other) {
      const Time out = shape == kOutThenIn ? first : shape == kInThenOut ? stages.back() : trial.dice.one_of(stages);
      const Time in = shape == kByPair ? out : shape == kInThenOut ? first : trial.dice.one_of(stages);
      cuts.add(hosts[one], hosts[other], out);
      cuts.add(hosts[other], hosts[one], in);
    }
  }
  return cuts;
}

void begin(Trial& trial) {
  trial.start_job();
  trial.fault(trial.everyone());
}

void staged_cut(Trial& trial) {
  begin(trial);
  cut_in_stages(trial, trial.world.now());
  run_and_heal(trial, trial.scaled(16s));
}

void crash_after(World& world, Process& process, Duration span) {
  world.after(span, [&] {
    world.kill(process);
    world.announce_exit(process);
  });
}

// Some ranks crash before the cut or during it.
void crashes_and_a_cut(Trial& trial) {
  begin(trial);
  World& world = trial.world;
  cut_in_stages(trial, world.now() + trial.dice.up_to(trial.scaled(1s)));
  const Duration window = trial.scaled(trial.dice.one_of<Duration>({1s, 6s}));
  for (Process* process : trial.some_ranks(trial.dice.between(1, trial.size() - 1)))
    crash_after(world, *process, trial.dice.up_to(window));
  run_and_heal(trial, trial.scaled(16s));
}

// The exits shift the majority to the other hosts, which may or may not hear of them.
void dwindling_host_and_a_cut(Trial& trial) {
  begin(trial);
  World& world = trial.world;
  cut_in_stages(trial, world.now() + trial.dice.up_to(trial.scaled(1s)));
  const Duration window = trial.scaled(trial.dice.between(1s, 5s));
  for (Process* process : trial.on_hosts({HostIndex(trial.dice.between(0, trial.host_count() - 1))}))
    if (trial.dice.chance(0.7)) crash_after(world, *process, trial.dice.up_to(window));
  run_and_heal(trial, trial.scaled(16s));
}

// Each exit gives others new observers, while they are still patient with those that have not started.
void crashes_and_a_cut_at_the_start(Trial& trial) {
  World& world = trial.world;
  for (Process& process : world.processes) world.start(process);
  const Time limit = world.now() + 15s;
  while (!std::ranges::all_of(world.processes, &Process::ready) && world.now() < limit) world.run_for(100us);
  trial.expect(world.now() < limit, "the job did not start");
  trial.fault(trial.everyone());
  cut_in_stages(trial, world.now());
  for (Process* process : trial.some_ranks(trial.dice.between(1, trial.size() / 2)))
    crash_after(world, *process, trial.dice.up_to(trial.scaled(3s)));
  run_and_heal(trial, trial.scaled(16s));
}

// As a program does that cannot recover.
void exit_on_a_verdict(World& world, Process& process) {
  if (process.dead) return;
  if (process.verdicts.empty()) return world.after(20ms, [&] { exit_on_a_verdict(world, process); });
  world.kill(process);
  world.announce_exit(process);
}

// The cut heals for a moment, in some directions, about when the verdicts are due.
void flapping_cut(Trial& trial) {
  begin(trial);
  World& world = trial.world;
  const std::set<HostIndex> side = trial.minority_of_hosts(trial.host_count() / 2);
  const Time heals = world.now() + trial.scaled(trial.dice.between(1500ms, 3200ms));
  const Time returns = heals + trial.dice.up_to(trial.scaled(600ms));
  Cuts cuts(world);
  for (Machine from = 0; from < Machine(trial.host_count()); ++from) {
    for (Machine to = 0; to < Machine(trial.host_count()); ++to) {
      if (side.contains(from) == side.contains(to)) continue;
      cuts.add(from, to, world.now(), trial.dice.chance(0.6) ? heals : kNever);
      cuts.add(from, to, returns, trial.dice.chance(0.1) ? returns + 1s : kNever);
    }
  }
  for (Process* process : trial.some_ranks(trial.dice.between(0, trial.size() / 2))) exit_on_a_verdict(world, *process);
  run_and_heal(trial, trial.scaled(14s));
}

// Most voters' programs exit when they hear of the first cut, and the second divides those that are left.
void exits_between_two_cuts(Trial& trial) {
  begin(trial);
  World& world = trial.world;
  Cuts cuts = cut_in_stages(trial, world.now() + trial.dice.up_to(trial.scaled(5s)));
  const View view(world.endpoints(), 0, world.most_voters);
  const Machine lost = trial.dice.between(0, trial.host_count() - 1);
  for (Machine other = 0; other < Machine(trial.host_count()); ++other) {
    cuts.add(lost, other, world.now());
    cuts.add(other, lost, world.now());
    const double share = view.votes(other) ? trial.dice.one_of<double>({0, 0.5, 1, 1, 1}) : 0;
    for (Process* process : trial.on_hosts({other}))
      if (trial.dice.chance(share)) exit_on_a_verdict(world, *process);
  }
  run_and_heal(trial, trial.scaled(18s));
}

}  // namespace

std::vector<Scenario> split_scenarios() {
  return {
      {"a cut in stages", {.least_hosts = 2}, staged_cut},
      {"crashes and a cut", {.least_hosts = 2, .least_ranks = 3}, crashes_and_a_cut},
      {"a flapping cut", {.least_hosts = 3}, flapping_cut},
  };
}

std::vector<Scenario> exit_scenarios() {
  const Shape few{.least_hosts = 2, .most_hosts = 3, .least_ranks = 5};
  return {
      {"a dwindling host and a cut", few, dwindling_host_and_a_cut},
      {"crashes and a cut", few, crashes_and_a_cut},
      {"crashes and a cut at the start", {.least_hosts = 2, .most_hosts = 12}, crashes_and_a_cut_at_the_start},
      {"exits between two cuts", {.least_hosts = 3, .most_hosts = 8}, exits_between_two_cuts},
  };
}

}  // namespace halyard::sim
