#include "launcher/balance/blame.h"

#include <algorithm>
#include <cmath>

#include "launcher/balance/thresholds.h"
#include "launcher/core/contact.h"

namespace halyard::launcher::balance {
namespace {

// Against the median host's.
std::vector<double> costs_on_hosts(const Workload& workload) {
  const std::vector<Rank> counts = workload.blocks.counts();
  std::vector<double> costs(counts.size());
  for (size_t block = 0; const double cost : workload.costs_of_cells()) {
    const HostIndex host = workload.blocks.hosts[block++];
    costs[host] += cost / counts[host];
  }
  const double typical = lower_median(costs);
  for (double& cost : costs) cost /= typical;
  return costs;
}

// Of the slabs along one axis, each of which has the cost that `of_slab` makes of those of its blocks' cells. One host
// at each extreme may be an accident, and is left out.
double contrast(const Workload& workload, FunctionRef<double(std::vector<double>)> of_slab) {
  const std::vector<double> costs = workload.costs_of_cells(), hosts = costs_on_hosts(workload);
  const HostIndex dearest = hosts.size() > 1 ? std::ranges::max_element(hosts) - hosts.begin() : kNoHost;
  const HostIndex fastest = hosts.size() > 3 ? std::ranges::min_element(hosts) - hosts.begin() : kNoHost;
  double most = 0;
  for (int axis = 0; axis < kAxes; ++axis) {
    std::map<size_t, std::vector<double>> blocks;  // by slab
    for (size_t block = 0; block < costs.size(); ++block)
      if (const HostIndex host = workload.blocks.hosts[block]; host != dearest && host != fastest)
        blocks[workload.place_of(block)[axis]].push_back(costs[block]);
    std::vector<double> slabs;
    slabs.reserve(blocks.size());
    for (auto& [slab, its] : blocks) slabs.push_back(of_slab(std::move(its)));
    most = std::max(most, std::ranges::max(slabs) / std::ranges::min(slabs) - 1);
  }
  return most;
}

}  // namespace

double contrast_of_slabs(const Workload& workload) {
  return contrast(workload, [](const std::vector<double>& costs) { return std::ranges::min(costs); });
}

bool follows_hosts(const Workload& workload) {
  struct Jumps {
    double squares = 0;
    double faces = 0;
  } within, between;
  const std::vector<double> costs = workload.costs_of_cells();
  const auto& [cuts, hosts] = workload.blocks;
  for (size_t axis = 0, stride = 1; axis < kAxes; stride *= cuts[axis++].size() - 1)
    for (size_t block = 0; block < costs.size(); ++block) {
      if (workload.place_of(block)[axis] == 0) continue;
      Jumps& jumps = hosts[block] == hosts[block - stride] ? within : between;
      jumps.squares += std::pow(std::log(costs[block] / costs[block - stride]), 2);
      ++jumps.faces;
    }
  return between.squares * within.faces > kJumpsThatBlameMachines * within.squares * between.faces &&
         2 * contrast(workload, [](std::vector<double> its) { return lower_median(std::move(its)); }) <
             std::ranges::max(costs_on_hosts(workload)) - 1;
}

Workload with_machines_blamed(Workload workload) {
  const std::vector<double> costs = costs_on_hosts(workload);
  for (size_t block = 0; const HostIndex host : workload.blocks.hosts) workload.work[block++] /= costs[host];
  for (size_t host = 0; host < costs.size(); ++host) workload.machines[host].speed /= costs[host];
  return workload;
}

}  // namespace halyard::launcher::balance
