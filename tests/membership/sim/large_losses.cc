// Many hosts of a large halo exchange are cut off, at once or over seconds, and spares take over.
#include "membership/sim/large_losses.h"

#include <algorithm>

namespace halyard::sim {
namespace {

constexpr int kRanksEach = 4;

// The hosts form a periodic cube. Each rank exchanges data with the rank in its own place on six other hosts.
void start_halo_exchange(Trial& trial, int side) {
  for (int host = 0; host < trial.host_count(); ++host) {
    for (const int stride : {1, side, side * side}) {
      const int next = host / stride % side == side - 1 ? host - stride * (side - 1) : host + stride;
      for (int place = 0; place < kRanksEach; ++place)
        trial.world.start_flow(trial.world.processes[host * kRanksEach + place],
                               trial.world.processes[next * kRanksEach + place]);
    }
  }
  trial.world.run_for(500ms);
}

}  // namespace

LargeLossOutcome run_large_loss(uint64_t seed, const LargeLoss& loss) {
  const int hosts = loss.side * loss.side * loss.side;
  Trial trial(seed, even_placement(hosts, kRanksEach));
  World& world = trial.world;
  world.conditions = {.loss = 0.001, .delay = 1ms, .jitter = 4ms, .lag = 20ms, .fencing = 1ms};
  trial.start_job();
  start_halo_exchange(trial, loss.side);

  std::set<HostIndex> lost_hosts;
  for (const int host : trial.dice.some(loss.hosts, loss.adjacent ? loss.hosts : hosts)) lost_hosts.insert(host);
  const Processes lost = trial.on_hosts(lost_hosts);
  trial.fault(lost);
  // Spares, which have higher numbers, drop nothing themselves.
  const Time began = world.now();
  std::vector<Time> starts_dropping(hosts);
  for (Time& when : starts_dropping) when = began + trial.dice.up_to(loss.spread);
  const auto drops = [&](Machine at) { return at < Machine(hosts) && world.now() >= starts_dropping[at]; };
  world.is_cut = [&](Machine from, Machine to) {
    if (lost_hosts.contains(from) == lost_hosts.contains(to)) return false;
    if (std::max(from, to) >= Machine(hosts)) return true;
    return loss.made_by_every_host ? drops(from) : drops(lost_hosts.contains(from) ? from : to);
  };

  // A spare starts a host's ranks when the job has given up on all of them.
  const Process& observer = *trial.all_but(lost).back();
  const auto has_failed = [&](const Process* process) { return observer.told_of(process->identity()) != kNever; };
  Processes joiners;
  std::set<HostIndex> waiting = lost_hosts;
  const auto done = [&] { return waiting.empty() && std::ranges::all_of(joiners, &Process::in_job); };
  for (const Time end = began + loss.spread + 10s; world.now() < end && !done(); world.run_for(20ms)) {
    std::erase_if(waiting, [&](HostIndex host) {
      Processes ranks;
      for (int place = 0; place < kRanksEach; ++place) ranks.push_back(&world.processes[host * kRanksEach + place]);
      if (!std::ranges::all_of(ranks, has_failed)) return false;
      const Site spare{host, world.add_machine()};
      for (const Process* process : ranks)
        joiners.push_back(&world.start_replacement(process->rank, {}, world.first_endpoints(), spare));
      return true;
    });
  }

  LargeLossOutcome outcome{.all_joined = done() ? world.now() - began : Duration::max(),
                           .violations = world.violations};
  for (const Process* process : trial.all_but(lost)) outcome.healthy_ranks_lost += process->out.has_value();
  return outcome;
}

}  // namespace halyard::sim
