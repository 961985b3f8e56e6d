#include "membership/sim/trial.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace halyard::sim {
namespace {

void place_guests(Dice& dice, std::vector<HostIndex>& placement, int hosts) {
  const HostIndex lost = dice.between(0, hosts - 1);
  for (HostIndex& host : placement)
    if (host == lost) host = (lost + dice.between(1, hosts - 1)) % hosts;
}

std::vector<HostIndex> choose_placement(Dice& dice, const Shape& shape) {
  while (true) {
    const int hosts = dice.between(
        shape.least_hosts, std::clamp(dice.one_of<int>({1, 3, 8, 8, 12, 40}), shape.least_hosts, shape.most_hosts));
    const int most_each = hosts == 1 ? dice.one_of<int>({3, 8, 40}) : dice.one_of<int>({1, 2, 4, hosts <= 4 ? 12 : 3});
    const bool equal = shape.equal_hosts || dice.chance(0.6);
    std::vector<HostIndex> placement;
    for (int host = 0; host < hosts; ++host)
      placement.insert(placement.end(), equal ? most_each : dice.between(1, most_each), host);
    if (shape.guests) place_guests(dice, placement, hosts);
    if (std::ssize(placement) >= shape.least_ranks) return placement;
  }
}

Conditions choose_conditions(Dice& dice) {
  return {.loss = dice.one_of<double>({0, 0, 0.001, 0.05, 0.1}),
          .duplication = dice.one_of<double>({0, 0.05}),
          .delay = dice.one_of<Duration>({50us, 1ms, 5ms}),
          .jitter = dice.one_of<Duration>({100us, 2ms, 10ms}),
          .cold_hold = dice.chance(0.15) ? 4s : 0s,
          .lag = dice.one_of<Duration>({0ms, 1ms, 20ms}),
          .fencing = dice.one_of<Duration>({0ms, 1ms, 20ms})};
}

}  // namespace

Trial::Trial(uint64_t seed, const Shape& shape)
    : dice(seed),
      varied_(true),
      placement_(choose_placement(dice, shape)),
      timeout_(dice.chance(0.05) ? 5s : 2s),
      world(placement_, timeout_, dice) {
  world.conditions = choose_conditions(dice);
  world.most_voters = shape.most_voters;
}

Trial::Trial(uint64_t seed, const std::vector<HostIndex>& placement)
    : dice(seed), placement_(placement), timeout_(2s), world(placement_, timeout_, dice) {}

void Trial::start_job() {
  const Duration scatter = !varied_ ? 1s : dice.one_of<Duration>({1ms, 1ms, 300ms, 4s});
  for (Process* process : everyone()) world.after(dice.up_to(scatter), [this, process] { world.start(*process); });
  const auto ready = [](const Process& process) { return process.ready; };
  for (int tenths = 0; tenths < 150 && !std::ranges::all_of(world.processes, ready); ++tenths) world.run_for(100ms);
  expect(std::ranges::all_of(world.processes, ready), "the job did not start");
  if (varied_) start_flows();
  world.run_for(dice.between(100ms, 1500ms));
}

void Trial::start_flows() {
  const int flows = size() < 2 ? 0 : dice.one_of<int>({0, size(), 3 * size()});
  for (int flow = 0; flow < flows; ++flow) {
    const Rank one = dice.between(0, size() - 1);
    world.start_flow(world.processes[one], world.processes[(one + dice.between(1, size() - 1)) % size()]);
  }
}

Processes Trial::everyone() { return all_but({}); }

Processes Trial::some_ranks(int count) {
  Processes chosen;
  for (const int rank : dice.some(count, size())) chosen.push_back(&world.processes[rank]);
  return chosen;
}

Processes Trial::on_hosts(const std::set<HostIndex>& hosts) {
  Processes chosen = everyone();
  std::erase_if(chosen, [&](const Process* process) { return !hosts.contains(process->endpoint.host); });
  return chosen;
}

Processes Trial::all_but(const Processes& excepted) {
  const std::set<Process*> skipped(excepted.begin(), excepted.end());
  Processes chosen;
  for (Process& process : world.processes)
    if (!process.dead && !skipped.contains(&process)) chosen.push_back(&process);
  return chosen;
}

std::set<HostIndex> Trial::minority_of_hosts(int most) {
  const size_t wanted = dice.between(1, std::max(most, 1));
  std::set<HostIndex> hosts;
  int ranks = 0;
  for (const int host : dice.some(host_count(), host_count())) {
    const int more = static_cast<int>(std::ranges::count(placement_, host));
    if (hosts.size() == wanted || more == 0 || 2 * (ranks + more) >= size()) continue;
    hosts.insert(host);
    ranks += more;
  }
  return hosts;
}

void Trial::fault(const Processes& at_risk) {
  fault_at_ = world.now();
  for (const Process* process : at_risk) at_risk_.insert(process->rank);
  if (!world.tracing) return;
  fmt::print("{:8.3f} FAULT; at risk: {}\n", in_seconds(fault_at_ - Time(1h)), fmt::join(at_risk_, " "));
}

void Trial::note_answer(Time when) {
  if (when != kNever) slowest_answer = std::max(slowest_answer, (when - fault_at_) * 2000 / (timeout_ / 1ms));
}

void Trial::expect_told(const Processes& listeners, const Processes& failed) {
  for (const Process* listener : listeners) {
    for (const Process* process : failed) {
      const Time when = listener->told_of(process->identity());
      note_answer(when);
      expect(when <= world.now(), "rank {} was not told of rank {} in time", listener->rank, process->rank);
    }
  }
}

void Trial::expect_out(const Processes& processes) {
  for (const Process* process : processes) {
    expect(process->out.has_value(), "rank {} did not find in time that it was out", process->rank);
    if (!process->out) continue;
    if (process->paused_until <= fault_at_) note_answer(process->out->when);
    const Verdict& reason = process->out->verdict;
    expect((reason.process.rank == process->rank) == (reason.cause != HALYARD_CAUSE_NO_MAJORITY),
           "rank {} is out, and blames the wrong rank, {}", process->rank, reason.process.rank);
  }
}

bool Trial::is_written_off(const Process& process) const {
  return std::ranges::any_of(world.processes, [&](const Process& other) {
    return other.in_job() && other.membership->view().has_stopped(process.identity());
  });
}

void Trial::expect_written_off(const Process& process) {
  const Time limit = world.now() + scaled(25s);
  while (world.now() < limit && !is_written_off(process)) world.run_for(50ms);
  expect(is_written_off(process), "nobody found that rank {} had stopped", process.rank);
}

void Trial::finish() {
  world.is_cut = [](HostIndex, HostIndex) { return false; };
  world.black_holes.clear();
  world.backed_off.clear();
  for (const Process& process : world.processes) world.run_until(process.paused_until);
  world.run_for(scaled(3500ms));
  expect_no_false_verdicts();
  expect_agreement();
}

void Trial::expect_no_false_verdicts() {
  for (const Process& process : world.processes) {
    expect(!process.out || at_risk_.contains(process.rank), "rank {} is out for no reason", process.rank);
    for (const auto& [rank, told] : process.verdicts)
      expect(at_risk_.contains(rank), "rank {} was falsely told that rank {} failed", process.rank, rank);
  }
}

void Trial::expect_agreement() {
  for (const Process& listener : world.processes) {
    if (!listener.in_job()) continue;
    for (const auto& [rank, told] : listener.verdicts)
      expect(told.back().verdict.cause != HALYARD_CAUSE_UNCONFIRMED, "rank {} never learnt what became of rank {}",
             listener.rank, rank);
    for (const Process& other : world.processes) {
      if (other.in_job()) {
        expect(listener.told_of(other.identity()) == kNever, "rank {} has a verdict, and carries on", other.rank);
      } else if (other.ready) {
        expect(listener.told_of(other.identity()) != kNever, "rank {} never heard that rank {} had gone", listener.rank,
               other.rank);
      }
    }
  }
}

}  // namespace halyard::sim
