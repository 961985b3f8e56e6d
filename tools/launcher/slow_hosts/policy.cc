#include "launcher/slow_hosts/policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <numeric>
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

// Waiting for a core counts against the machine only as far as the job's own threads and helpers do not explain it:
// when other programs had the cores, or when it is more than those threads would cause on a typical machine. The second
// covers a CPU quota, and a machine with too few cores.
double delivered_speed(const HostLoad& load, uint32_t typical_cores) {
  if (load.cpu <= 0) return load.speed;
  const double cores = std::max<uint32_t>(typical_cores, 1);
  const double own_delay = (load.cpu + load.helpers) * std::max(load.threads / cores - 1, 0.0) + load.helpers;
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

double Policy::pace() const {
  return paces_.empty() ? 0 : std::reduce(paces_.begin(), paces_.end()) / static_cast<double>(paces_.size());
}

// The slowest machine that remains sets the pace, so a move gains only the distance to that one. Of the moves that gain
// enough, this is the one that gains most for each spare.
std::optional<Move> Policy::move_of_slow_machines(const Window& window) const {
  const TypicalLoad& typical = window.typical;
  std::vector<std::pair<double, HostIndex>> machines;  // those that do not keep up, with their relative speeds
  for (const auto& [host, load] : window.loads)
    if (typical.speed > 0 && load.busy >= typical.busy && is_limited_by_machine(load))
      machines.emplace_back(std::max(delivered_speed(load, typical.cores) / typical.speed, kLeastShare), host);
  std::ranges::sort(machines);
  const double unseen = window.has_every_host ? 1 : kSlowShare;  // a machine that has not reported may be this slow

  Move move;
  std::optional<Move> best;
  const auto for_each_spare = [](const Move& each) { return each.gain / static_cast<double>(each.hosts.size()); };
  for (size_t index = 0; index < std::min(machines.size(), window.spares); ++index) {
    const auto [speed, host] = machines[index];
    const float busy = window.loads.at(host).busy;
    if (speed > kSlowShare || busy < std::max(typical.busy * kBusyRatio, typical.busy + kLeastBusyGap)) break;
    const double next = index + 1 < machines.size() ? std::min(machines[index + 1].first, unseen) : unseen;
    move.hosts.push_back(host);
    move.gain = std::min(next / machines[0].first, 1 / std::max<double>(typical.busy, kLeastShare)) - 1;
    if (move.gain >= least_gain_ && (!best || for_each_spare(move) > for_each_spare(*best))) best = move;
  }
  if (best)
    best->reason = fmt::format("its machine runs at {:.0f}% of a typical host's speed", 100 * machines[0].first);
  return best;
}

// Nothing shows which end of a cut is at fault, unless one has a part in several.
std::optional<Move> Policy::move_of_cut_hosts(const Window& window) const {
  if (window.cuts.empty() || paces_.empty() || unrelayed_pace_ <= 0) return std::nullopt;
  const double share = std::max(pace() / unrelayed_pace_, kLeastShare);
  Move move{.gain = 1 / share - 1, .reason = "it reaches another host only through a relay"};
  for (std::set<Cut> cuts = window.cuts; !cuts.empty();) {
    std::map<HostIndex, size_t, std::greater<>> parts;
    for (const Cut& cut : cuts) ++parts[cut[0]], ++parts[cut[1]];
    const HostIndex host = std::ranges::max_element(parts, {}, [](const auto& each) { return each.second; })->first;
    std::erase_if(cuts, [&](const Cut& cut) { return cut[0] == host || cut[1] == host; });
    move.hosts.push_back(host);
  }
  return move.gain >= least_gain_ && move.hosts.size() <= window.spares ? std::optional(move) : std::nullopt;
}

// Nobody knows how long a slowdown will last, or the job. The best guess is as long again as it has lasted.
std::optional<Move> Policy::review(const Window& window) {
  if (window.cuts.empty() && !paces_.empty()) unrelayed_pace_ = pace();
  for (auto& [host, history] : hosts_) history.wanted <<= 1;
  std::erase_if(hosts_, [](const auto& each) { return each.second.wanted.none(); });
  std::optional<Move> move = move_of_slow_machines(window);
  if (!move) move = move_of_cut_hosts(window);
  if (!move) return std::nullopt;
  bool is_due = !trial_;
  for (const HostIndex host : move->hosts) {
    History& history = hosts_[host];
    history.wanted.set(0);
    history.lost += std::chrono::duration_cast<Duration>(kWindow * move->gain / (1 + move->gain));
    is_due &= history.wanted.count() >= kSlowWindows && history.lost >= kPayback * (kSaveForMove + window.start_up);
  }
  return is_due ? move : std::nullopt;
}

// The planner may have no spare left for a move, so it counts only once an index has changed hands.
void Policy::note_new_machine(HostIndex host) {
  hosts_.erase(host);
  if (!expected_ || std::ranges::count(expected_->hosts, host) == 0) return;
  trial_ = {pace(), expected_->gain};
  expected_.reset();
  paces_.clear();
}

std::optional<double> Policy::note_pace(double steps_per_second) {
  paces_.push_back(steps_per_second);
  if (paces_.size() > kRecentWindows) paces_.pop_front();
  if (!trial_ || paces_.size() < kRecentWindows) return std::nullopt;
  const auto [before, expected] = *trial_;
  trial_.reset();
  const double gain = before > 0 ? pace() / before - 1 : 0;
  const bool has_helped = gain >= kShareOfGainThatHelps * std::min(expected, kGainAfterVainMove);
  least_gain_ = has_helped ? kLeastGain : std::max(2 * expected, kGainAfterVainMove);
  return gain;
}

}  // namespace halyard::launcher::slow_hosts
