#include "launcher/balance/imbalance.h"

#include <cmath>

#include "launcher/balance/search.h"

namespace halyard::launcher::balance {
namespace {

bool is_of_same_grid(const Blocks& one, const Blocks& other) {
  return std::ranges::equal(one.cuts, other.cuts, [](const auto& a, const auto& b) { return a.back() == b.back(); });
}

// By how much the cheapest cells of one slab can be dearer than those of another. A layer of dear cells runs through a
// whole slab, and a slow machine through its own blocks only.
double contrast_of_slabs(const Workload& workload) {
  const Cuts& cuts = workload.blocks.cuts;
  std::array<std::vector<double>, kAxes> cheapest;
  for (int axis = 0; axis < kAxes; ++axis) cheapest[axis].resize(cuts[axis].size() - 1, INFINITY);
  for (size_t block = 0; block < workload.work.size(); ++block) {
    const std::array place = workload.place_of(block);
    const double cost = workload.cost_of_cell(block);
    for (int axis = 0; axis < kAxes; ++axis) cheapest[axis][place[axis]] = std::min(cheapest[axis][place[axis]], cost);
  }
  double contrast = 0;
  for (const std::vector<double>& slabs : cheapest)
    contrast = std::max(contrast, std::ranges::max(slabs) / std::ranges::min(slabs) - 1);
  return contrast;
}

}  // namespace

void Restlessness::note(const Workload& workload, Duration span) {
  std::vector<double> times(workload.machines.size());
  for (size_t block = 0; block < workload.work.size(); ++block) {
    const HostIndex host = workload.blocks.hosts[block];
    times[host] += workload.work[block] / workload.machines[host].speed;
  }
  std::vector<double> sorted = times;
  std::ranges::sort(sorted);
  const double median = sorted[(sorted.size() - 1) / 2];
  levels_.resize(times.size());
  double squares = 0;
  for (size_t host = 0; host < times.size(); ++host) {
    Level& level = levels_[host];
    const double time = times[host] / median, change = level.time > 0 ? std::log(time / level.time) : 0;
    squares += change * change;
    if (change < -kChangeThatEndsASpell) longest_spell_ = std::max(longest_spell_, level.age);
    level = {time, std::abs(change) > kChangeThatEndsASpell ? span : level.age + span};
  }
  latest_change_ = std::sqrt(squares / static_cast<double>(times.size()));
}

double Imbalance::least_gain_for(Kind kind) const {
  if (kind == Kind::kGone) return kLeastGainOfCorrecting;
  const bool corrects = kind == Kind::kInborn && !earlier_.empty();
  return std::max(least_gain_, corrects                ? kLeastGainOfCorrecting
                               : kind == Kind::kInborn ? kLeastInbornGain
                                                       : kLeastArisenGain);
}

Blocks Imbalance::better_blocks(const Workload& workload, Kind kind) const {
  if (kind == Kind::kGone) return first_.value();
  return kind == Kind::kInborn ? best_cuts({workload.on_equal_machines(), earlier_})
                               : best_blocks({workload, earlier_});
}

double Imbalance::gain_of(const Blocks& blocks, const Workload& workload, Kind kind) const {
  return StepModel(kind == Kind::kInborn ? workload.on_equal_machines() : workload, earlier_).gain(blocks);
}

std::optional<Imbalance::Suspicion> Imbalance::suspect(const Workload& workload) const {
  for (const Kind kind : {Kind::kGone, Kind::kInborn, Kind::kArisen}) {
    if ((kind == Kind::kInborn && windows_of_shape_ > 1) || (kind == Kind::kGone && !first_)) continue;
    Blocks better = better_blocks(workload, kind);
    if (gain_of(better, workload, kind) >= least_gain_for(kind)) return Suspicion{kind, std::move(better), workload};
  }
  return std::nullopt;
}

// It gives way in the end to a search that allows for the machines.
bool Imbalance::may_be_inborn(const Suspicion& suspicion) const {
  const double gain = gain_of(suspicion.better, suspicion.mean, Kind::kInborn);
  const bool has_missed = std::cmp_less(suspicion.confirmed.count() + suspicion.windows / kWindowsOfInborn / 2,
                                        std::min(suspicion.windows, kRecentWindows));
  return !has_missed && suspicion.age <= kLeastRestOfJob &&
         (!earlier_.empty() || 2 * contrast_of_slabs(suspicion.mean) >= gain);
}

// Nobody knows how long an imbalance that has arisen will last. The best guess is as long again as it has lasted,
// unless the machines have shown that their spells pass after such a time.
bool Imbalance::is_due(const Suspicion& suspicion, Duration restart) const {
  if (suspicion.kind == Kind::kInborn) {
    const double share_lost = in_seconds(suspicion.lost) / in_seconds(suspicion.age);
    const double windows = suspicion.windows, noise = suspicion.noise();
    const bool is_sure = earlier_.empty()
                             ? windows >= kWindowsOfInborn &&
                                   share_lost * std::sqrt(windows / kWindowsOfInborn) >= kLossOverChange * noise
                             : windows >= kWindowsOfRefining;
    return is_sure && share_lost * std::max(kLeastRestOfJob, suspicion.age) >= restart;
  }
  if (suspicion.kind == Kind::kGone) return suspicion.windows >= kSlowWindows && suspicion.lost >= restart;
  return suspicion.confirmed.count() >= kSlowWindows && suspicion.lost >= kPayback * restart &&
         suspicion.age >=
             std::clamp(kTimesLongestSpell * restlessness_.longest_spell(), kLeastPatience, kLongestPatience);
}

std::optional<Imbalance::Cure> Imbalance::cure(const Suspicion& suspicion) const {
  const Workload& mean = suspicion.mean;
  const bool is_noisy = suspicion.kind == Kind::kInborn && suspicion.noise() >= kLeastInbornGain;
  const double noise = is_noisy ? kChangesThatAreNoise * suspicion.noise() : 0;
  const Blocks best = better_blocks(mean.without_noise(noise), suspicion.kind);
  const double gain = gain_of(best, mean, Kind::kArisen);
  if (gain < least_gain_for(suspicion.kind)) return std::nullopt;
  const bool is_in_cells = 2 * gain_of(best, mean, Kind::kInborn) > gain;
  return Cure{shape_of(best, mean.grid), gain,
              suspicion.kind == Kind::kGone ? "its first blocks suit it again"
              : is_in_cells                 ? "some blocks cost more than the rest"
                                            : "some machines are slower than the rest"};
}

std::optional<Imbalance::Cure> Imbalance::review(const Workload& workload, Duration span, Duration restart) {
  ++windows_of_shape_;
  rest_ -= span;
  least_gain_ *= std::exp2(-in_seconds(span) / in_seconds(kHalfLifeOfRaisedBar) / std::max(vain_cures_, 1));
  restlessness_.note(workload, span);
  if (suspicion_ && suspicion_->mean.blocks != workload.blocks) suspicion_.reset();
  if (!suspicion_ && rest_ <= 0s) {
    if (first_ && (*first_ == workload.blocks || !is_of_same_grid(*first_, workload.blocks))) first_.reset();
    rest_ = kRestForEachRank * std::ssize(workload.work);
    if (windows_of_shape_ > 1) earlier_.clear();  // the costs may have changed since
    suspicion_ = suspect(workload);
  }
  if (!suspicion_) return std::nullopt;

  Suspicion& suspicion = *suspicion_;
  const double gain = gain_of(suspicion.better, workload, suspicion.kind);
  const bool confirms = gain >= kShareOfGainThatConfirms * least_gain_for(suspicion.kind);
  const double real_gain = gain_of(suspicion.better, workload, Kind::kArisen);
  suspicion.mean.add(workload, ++suspicion.windows);
  (suspicion.confirmed <<= 1)[0] = confirms;
  suspicion.age += span;
  suspicion.lost += std::chrono::duration_cast<Duration>(span * real_gain / (1 + real_gain));
  suspicion.changes += restlessness_.latest_change();
  if (suspicion.kind == Kind::kInborn && !may_be_inborn(suspicion)) return suspicion_.reset(), std::nullopt;

  const bool has_passed = (suspicion.confirmed << (kRecentWindows - kWindowsThatAcquit)).none();
  if (!has_passed && !(confirms && is_due(suspicion, restart))) return std::nullopt;
  std::optional<Cure> found = has_passed ? std::nullopt : cure(suspicion);
  if (!found) suspicion_.reset();
  return found;
}

void Imbalance::note_new_shape(bool is_cure) {
  is_cure &= suspicion_.has_value();
  if (is_cure && !first_) first_ = suspicion_->mean.blocks;
  has_returned_ = is_cure && suspicion_->kind == Kind::kGone;
  if (is_cure && suspicion_->kind != Kind::kGone && earlier_.size() < kMostRefinements)
    earlier_.push_back(std::move(suspicion_->mean));
  else
    earlier_.clear();
  suspicion_.reset();
  restlessness_.forget_levels();
  windows_of_shape_ = 0;
  rest_ = {};
}

void Imbalance::note_vain_cure(double expected) {
  least_gain_ = std::max(least_gain_, 2 * expected);
  ++vain_cures_;
  if (has_returned_ || (suspicion_ && suspicion_->kind == Kind::kGone)) first_.reset();
  earlier_.clear();
  suspicion_.reset();
}

}  // namespace halyard::launcher::balance
