#include "launcher/slow_hosts/policy.h"

#include <algorithm>
#include <functional>
#include <vector>

namespace halyard::launcher::slow_hosts {
namespace {

// The median. Of two middle values it takes the first in `order`, so that of two hosts the healthy one is typical.
template <typename Order>
double typical(const std::map<HostIndex, HostLoad>& loads, Order order,
               const std::function<double(const HostLoad&)>& measure) {
  std::vector<double> values;
  values.reserve(loads.size());
  for (const auto& [host, load] : loads) values.push_back(measure(load));
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::ranges::nth_element(values, middle, order);
  return *middle;
}

bool is_limited_by_machine(const HostLoad& load) {
  const double wanted_by_each = (load.cpu + load.delay + load.steal) / static_cast<float>(std::max(load.threads, 1U));
  return wanted_by_each >= kLeastProcessorShare * load.busy || 1 - load.stopped <= kSlowShare;
}

}  // namespace

// Waiting for a core counts against the machine only as far as the job's own threads do not explain it: when other
// programs had the cores, or when it is more than those threads would cause on a typical machine. The second covers a
// CPU quota, and a machine with too few cores.
double delivered_speed(const HostLoad& load, uint32_t typical_cores) {
  if (load.cpu <= 0) return load.speed;
  const double cores = std::max<uint32_t>(typical_cores, 1);
  const double own_delay = load.cpu * std::max(load.threads / cores - 1, 0.0);
  const double denied = std::max<double>(std::min(load.delay, load.foreign), load.delay - own_delay) + load.steal;
  const double wanted = std::min(load.cpu + denied, std::max<double>(cores, load.cpu));
  return load.speed * (1 - load.stopped) * load.cpu / wanted;
}

std::optional<Policy::Finding> Policy::review(const std::map<HostIndex, HostLoad>& loads, Time now) {
  for (auto& [host, history] : hosts_) history.slow <<= 1;
  if (loads.size() < 2) return std::nullopt;
  const auto cores = static_cast<uint32_t>(typical(loads, std::greater(), &HostLoad::cores));
  const auto speed_of = [&](const HostLoad& load) { return delivered_speed(load, cores); };
  const double typical_speed = typical(loads, std::greater(), speed_of);
  const double typical_busy = typical(loads, std::less(), &HostLoad::busy);

  std::optional<Finding> slowest;
  for (const auto& [host, load] : loads) {
    const bool holds_job_back = load.busy >= std::max(typical_busy * kBusyRatio, typical_busy + kLeastGain);
    const double relative_speed = speed_of(load) / typical_speed;
    if (!(holds_job_back && is_limited_by_machine(load) && relative_speed <= kSlowShare)) continue;
    History& history = hosts_[host];
    history.slow.set(0);
    const bool due = history.slow.count() >= kSlowWindows && now >= std::max(history.movable_from, next_move_at_);
    if (due && (!slowest || relative_speed < slowest->relative_speed)) slowest = {host, relative_speed};
  }
  return slowest;
}

void Policy::note_move(HostIndex host, Time now) {
  History& history = hosts_[host];
  history.slow.reset();
  history.movable_from = now + history.backoff;
  history.backoff *= 2;
  next_move_at_ = now + kBetweenMoves;
}

}  // namespace halyard::launcher::slow_hosts
