// usage: membership_sim FIRST COUNT    runs those seeds, and names any that break a promise
//        membership_sim SEED           replays one, and prints what every process was told
//        membership_sim spares ...     the first two forms, for the losses that move ranks, and for jobs with guests
//        membership_sim splits ...     the same, for those that try to split the job in two
//        membership_sim exits ...      the same, for exits that shift the majority around a cut
//        membership_sim sampled ...    the same, in jobs so large that only some hosts vote
//        membership_sim few-voters ... `splits`, in small jobs where only five hosts vote
//        membership_sim scale          what monitoring costs, and how long answers take, up to 4,096 ranks
//        membership_sim losses ...     cuts off hosts of a large halo exchange; --help lists the options
#include <cmath>
#include <string>

#include "membership/observer_graph.h"
#include "membership/sim/losses_command.h"
#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

std::vector<Scenario> all_scenarios() {
  std::vector<Scenario> all = fault_scenarios();
  for (const Scenario& scenario : sequel_scenarios()) all.push_back(scenario);
  return all;
}

// With a sample of voters, the half of a job is not exact, and no silent process is written off.
std::vector<Scenario> sampled_scenarios() {
  std::vector<Scenario> fit;
  for (Scenario scenario : all_scenarios()) {
    const std::string_view name = scenario.name;
    if (scenario.shape.most_hosts < 40 || scenario.shape.equal_hosts || name.starts_with("a lost host")) continue;
    scenario.shape.least_hosts = scenario.shape.most_hosts = 2 * thresholds::kMostVoters;
    fit.push_back(scenario);
  }
  return fit;
}

// A small sample is soon tied or gone, which one of the real size hardly ever is.
std::vector<Scenario> few_voter_scenarios() {
  std::vector<Scenario> scenarios = split_scenarios();
  scenarios.push_back(exit_scenarios().back());
  for (Scenario& scenario : scenarios) scenario.shape = {.least_hosts = 9, .most_hosts = 12, .most_voters = 5};
  return scenarios;
}

int run_seeds(const std::vector<Scenario>& scenarios, uint64_t first, uint64_t count, bool tracing) {
  std::vector<Duration> slowest(scenarios.size());
  int failed = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const size_t index = seed % scenarios.size();
    Trial trial(seed, scenarios[index].shape);
    trial.world.tracing = tracing;
    scenarios[index].play(trial);
    trial.finish();
    slowest[index] = std::max(slowest[index], trial.slowest_answer);
    const std::vector<std::string>& violations = trial.world.violations;
    if (violations.empty()) continue;
    ++failed;
    fmt::print("seed {} ({}; {} ranks on {} hosts, loss {}, cold {} s): {}, and {} more\n", seed, scenarios[index].name,
               trial.size(), trial.host_count(), trial.world.conditions.loss,
               in_seconds(trial.world.conditions.cold_hold), violations.front(), violations.size() - 1);
    std::fflush(stdout);
  }
  for (size_t index = 0; index < scenarios.size(); ++index)
    if (slowest[index] > Duration::zero())
      fmt::print("slowest answer {:.3f} s: {}\n", in_seconds(slowest[index]), scenarios[index].name);
  fmt::print("{} passed, {} failed\n", count - failed, failed);
  return failed > 0;
}

// How many hops it is from `rank` to the farthest living rank.
int farthest_hops(const View& view, Rank rank) {
  std::vector<bool> reached(view.size());
  reached[rank] = true;
  std::vector<Rank> frontier{rank};
  for (int hops = 0;; ++hops) {
    std::vector<Rank> next;
    for (const Rank near : frontier) {
      for (const Rank far : fixed_observers(view, near)) {
        if (!reached[far]) next.push_back(far);
        reached[far] = true;
      }
    }
    if (next.empty()) return hops;
    frontier = std::move(next);
  }
}

struct Cost {
  double datagrams;  // sent each second by each process, when all is well
  double bytes;
  int hops;
};

// Measures a healthy job, then cuts off a tenth of its hosts, with 1% loss and seconds to reach any new host.
std::optional<Cost> measure(Rank ranks, int hosts) {
  std::vector<HostIndex> placement(ranks);
  for (Rank rank = 0; rank < ranks; ++rank) placement[rank] = int64_t{rank} * hosts / ranks;
  Trial trial(1, placement);
  World& world = trial.world;
  world.conditions = {.loss = 0.01, .delay = 1ms, .jitter = 4ms, .cold_hold = 3s, .lag = 20ms};
  trial.start_job();
  const double peers = 2.0 * static_cast<double>(world.host_pairs_used()) / hosts;
  const auto per_process = [&](uint64_t Traffic::*total, double seconds) {
    return static_cast<double>(world.traffic.*total) / ranks / seconds;
  };

  world.traffic = {};
  world.run_for(1s);
  const Cost cost{per_process(&Traffic::datagrams, 1), per_process(&Traffic::bytes, 1),
                  farthest_hops(View(world.endpoints(), 0), 0)};

  const auto is_lost = [&](HostIndex host) { return host <= HostIndex(hosts / 10); };
  Processes lost = trial.everyone();
  std::erase_if(lost, [&](const Process* process) { return !is_lost(process->endpoint.host); });
  world.traffic = {};
  trial.fault(lost);
  world.is_cut = [&](HostIndex from, HostIndex to) { return is_lost(from) != is_lost(to); };
  trial.await_answers();
  trial.expect_told(trial.all_but(lost), lost);
  trial.expect_out(lost);
  fmt::print("{:5} {:5} {:4} {:6.1f} {:11.1f} {:7.0f} {:17.0f} {:13.0f} {:8.2f}\n", ranks, hosts, cost.hops, peers,
             cost.datagrams, cost.bytes, per_process(&Traffic::datagrams, 3), per_process(&Traffic::bytes, 3),
             in_seconds(trial.slowest_answer));
  trial.expect_no_false_verdicts();
  if (world.violations.empty()) return cost;
  fmt::print("{}, and {} more\n", world.violations.front(), world.violations.size() - 1);
  return std::nullopt;
}

int run_scale() {
  fmt::print("ranks hosts hops  peers datagrams/s bytes/s fault:datagrams/s fault:bytes/s answer/s\n");
  const std::optional<Cost> small = measure(64, 16);
  bool holds = small.has_value();
  for (const auto& [ranks, hosts] : {std::pair(256, 64), std::pair(1024, 256), std::pair(4096, 1000)}) {
    const std::optional<Cost> cost = measure(ranks, hosts);
    const double growth = std::log(ranks) / std::log(64);
    holds = holds && cost && cost->datagrams <= small->datagrams * growth && cost->bytes <= small->bytes * growth &&
            cost->hops <= std::log2(ranks);
  }
  fmt::print("{} passed, {} failed\n", int{holds}, int{!holds});
  return !holds;
}

}  // namespace
}  // namespace halyard::sim

int main(int count, char** arguments) {
  using namespace halyard::sim;
  std::vector<std::string> words(arguments + 1, arguments + count);
  if (words == std::vector<std::string>{"scale"}) return run_scale();
  if (!words.empty() && words[0] == "losses") return run_losses_command(count - 1, arguments + 1);
  const std::map<std::string, std::vector<Scenario>> sets{{"spares", spare_scenarios()},
                                                          {"splits", split_scenarios()},
                                                          {"exits", exit_scenarios()},
                                                          {"sampled", sampled_scenarios()},
                                                          {"few-voters", few_voter_scenarios()}};
  const auto set = words.empty() ? sets.end() : sets.find(words[0]);
  if (set != sets.end()) words.erase(words.begin());
  const std::vector<Scenario> scenarios = set == sets.end() ? all_scenarios() : set->second;
  if (words.size() == 1) return run_seeds(scenarios, std::stoull(words[0]), 1, true);
  if (words.size() == 2) return run_seeds(scenarios, std::stoull(words[0]), std::stoull(words[1]), false);
  fmt::print(
      stderr,
      "usage: membership_sim [spares|splits|exits|sampled|few-voters] SEED [COUNT] | scale | losses [OPTIONS]\n");
  return 2;
}
