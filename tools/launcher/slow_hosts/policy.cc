#include "launcher/slow_hosts/policy.h"

#include <algorithm>
#include <functional>
#include <vector>

namespace halyard::launcher::slow_hosts {
namespace {

// The median. Of two middle values it takes the first in `order`, so that of two hosts the healthy one is typical.
template <typename Order>
double median(const std::map<HostIndex, HostLoad>& loads, Order order,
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

TypicalLoad typical_load(const std::map<HostIndex, HostLoad>& loads) {
  const auto cores = static_cast<uint32_t>(median(loads, std::greater(), &HostLoad::cores));
  const double speed =
      median(loads, std::greater(), [&](const HostLoad& load) { return delivered_speed(load, cores); });
  return {static_cast<float>(median(loads, std::less(), &HostLoad::busy)), static_cast<float>(speed), cores};
}

bool is_slow_machine(const HostLoad& load, const TypicalLoad& typical) {
  return is_limited_by_machine(load) && delivered_speed(load, typical.cores) <= kSlowShare * typical.speed;
}

std::optional<Policy::Finding> Policy::review(const std::map<HostIndex, HostLoad>& loads, const TypicalLoad& typical,
                                              size_t spares, Time now) {
  for (auto& [host, history] : hosts_) history.slow <<= 1;
  std::vector<Finding> slow;
  for (const auto& [host, load] : loads) {
    const bool holds_job_back = load.busy >= std::max(typical.busy * kBusyRatio, typical.busy + kLeastGain);
    if (holds_job_back && is_slow_machine(load, typical))
      slow.push_back({host, delivered_speed(load, typical.cores) / typical.speed});
  }
  std::ranges::sort(slow, {}, &Finding::relative_speed);
  const double next_slowest = spares < slow.size() ? slow[spares].relative_speed : 1;

  std::optional<Finding> slowest;
  for (const Finding& each : slow) {
    if (each.relative_speed > kShareOfNextSlowest * next_slowest) break;
    History& history = hosts_[each.host];
    history.slow.set(0);
    const bool due = history.slow.count() >= kSlowWindows && now >= std::max(history.movable_from, next_move_at_);
    if (due && !slowest) slowest = each;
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
