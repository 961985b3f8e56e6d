#include "launcher/balance/policy.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

namespace halyard::launcher::balance {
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

Rank most_ranks_of(const record::Shape& shape) {
  Rank most = 0;
  for (HostIndex host = 0; host < shape.hosts(); ++host) most = std::max(most, shape.count_of(host));
  return most;
}

Stay stay_unmeasured(const Window& window, const record::Shape& shape) {
  for (HostIndex host = 0; host < shape.hosts(); ++host)
    if (const auto found = window.work.find(host);
        found != window.work.end() && std::ssize(found->second.ranks) > shape.count_of(host))
      return {Stay::Kind::kUnmeasured, fmt::format("host {} has guests; start a spare, or give --min-hosts", host)};
  for (HostIndex host = 0; host < shape.hosts(); ++host)
    if (!window.work.contains(host))
      return {
          Stay::Kind::kUnmeasured,
          fmt::format("host {} has sent no measurements, for which all its ranks must be in a checkpoint loop", host)};
  return {Stay::Kind::kUnmeasured, "its ranks do not hold one block each of a grid whose cuts are left to the library"};
}

}  // namespace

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

std::optional<Move> Policy::move_to_other_blocks(const Window& window) {
  const std::optional<Workload> workload = Workload::of(window.work, shape_, usual_ranks_);
  if (!workload) return stay_ = stay_unmeasured(window, shape_), std::nullopt;
  if (way_back_) return way_back_;
  std::optional<Imbalance::Cure> cure = imbalance_.review(*workload, window.span, kSaveForMove + window.start_up);
  stay_ =
      trial_ ? Stay{Stay::Kind::kOnTrial, "it is not yet known what the latest move has gained"} : imbalance_.stay();
  if (!cure || trial_ || paces_.empty()) return std::nullopt;
  return Move{.gain = cure->gain, .reason = std::move(cure->reason), .shape = std::move(cure->shape)};
}

std::optional<Move> Policy::review(const Window& window) {
  std::optional<Move> move = move_to_spares(window);
  std::optional<Move> other = move_to_other_blocks(window);
  const bool spares_will_do = std::ranges::any_of(hosts_, [](const auto& each) { return each.second.wanted[0]; });
  if (spares_will_do) stay_ = {Stay::Kind::kSpareWillDo, "a spare will replace its slow host, if that stays slow"};
  return spares_will_do ? move : other;
}

// Nobody knows how long a slowdown will last, or the job. The best guess is as long again as it has lasted.
std::optional<Move> Policy::move_to_spares(const Window& window) {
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
    history.lost += std::chrono::duration_cast<Duration>(window.span * move->gain / (1 + move->gain));
    is_due &= history.wanted.count() >= kSlowWindows && history.lost >= kPayback * (kSaveForMove + window.start_up);
  }
  return is_due ? move : std::nullopt;
}

// The planner may have no spare left for a move, so it counts only once an index has changed hands.
void Policy::note_new_machine(HostIndex host) {
  hosts_.erase(host);
  imbalance_.note_new_machine();
  if (!expected_ || std::ranges::count(expected_->hosts, host) == 0) return;
  trial_ = {pace(), expected_->gain};
  expected_.reset();
  paces_.clear();
}

void Policy::note_shape(const record::Shape& shape) {
  const bool is_expected = expected_ && expected_->shape == shape;
  const bool is_cure = is_expected && !way_back_;
  const bool has_failed = trial_ && trial_->former == shape && paces_.empty();
  if (!is_expected && !has_failed) {
    imbalance_ = {};
    // A range of hosts keeps the ranks that balancing has given them, which must not become the measure of the next.
    if (most_ranks_of(shape) != most_ranks_of(shape_)) usual_ranks_ = most_ranks_of(shape);
  }
  imbalance_.note_new_shape(is_cure);
  if (has_failed) imbalance_.note_vain_cure(trial_->expected_gain);
  trial_ = is_cure ? std::optional(Trial{pace(), expected_->gain, shape_}) : std::nullopt;
  pace_given_up_ = is_expected && way_back_ && !paces_.empty() ? std::optional(pace()) : std::nullopt;
  shape_ = shape;
  expected_.reset();
  way_back_.reset();
  hosts_.clear();
  paces_.clear();
}

void Policy::note_refusal(bool lacks_hosts) {
  if (!expected_ || !expected_->shape) return;
  if (!lacks_hosts) imbalance_.note_vain_cure(expected_->gain), way_back_.reset();
  expected_.reset();
}

// A clear result is taken early, so that the cuts can be refined, or the loss be ended.
std::optional<double> Policy::judge_shape(Trial trial, double gain) {
  const bool has_helped = gain >= std::min(kShareOfGainThatHelps * trial.expected_gain, kGainThatHelps);
  const size_t windows = has_helped ? kWindowsOfRefining : gain <= -kClearLoss ? kWindowsOfCells : kRecentWindows;
  if (paces_.size() < windows) return std::nullopt;
  trial_.reset();
  raised_bar_.reset();
  if (has_helped) return gain;
  imbalance_.note_vain_cure(trial.expected_gain);
  raised_bar_ = imbalance_.least_gain();
  if (gain <= -kLossThatCounts)
    way_back_ = {.gain = 1 / std::max(1 + gain, kLeastShare) - 1,
                 .reason = "its earlier blocks were better",
                 .shape = std::move(trial.former)};
  return gain;
}

std::optional<double> Policy::note_pace(double steps_per_second) {
  paces_.push_back(steps_per_second);
  if (paces_.size() > kRecentWindows) paces_.pop_front();
  if (pace_given_up_ && paces_.size() == kRecentWindows) {
    if (pace() < (1 - kGainThatHelps) * *pace_given_up_) imbalance_.forgive_vain_cure();
    pace_given_up_.reset();
  }
  if (!trial_) return std::nullopt;
  const double gain = trial_->pace_before > 0 ? pace() / trial_->pace_before - 1 : 0, expected = trial_->expected_gain;
  if (trial_->former) return judge_shape(*trial_, gain);
  if (paces_.size() < kRecentWindows) return std::nullopt;
  trial_.reset();
  const bool has_helped = gain >= kShareOfGainThatHelps * std::min(expected, kGainAfterVainMove);
  least_gain_ = has_helped ? kLeastGain : std::max(2 * expected, kGainAfterVainMove);
  raised_bar_ = has_helped ? std::nullopt : std::optional(least_gain_);
  return gain;
}

}  // namespace halyard::launcher::balance
