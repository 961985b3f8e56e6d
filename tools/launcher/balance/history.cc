#include "launcher/balance/history.h"

#include <cmath>
#include <functional>
#include <numeric>

#include "launcher/balance/blame.h"
#include "launcher/balance/thresholds.h"

namespace halyard::launcher::balance {

// A light block's time may change severalfold and hold nobody up, so each change is weighed. What all share is no
// noise, but the change of the typical value.
void History::Noise::note(std::span<const double> before, std::span<const double> after,
                          std::span<const double> weights) {
  const auto mean_of = [&](auto measure) {
    double sum = 0;
    for (size_t index = 0; index < after.size(); ++index) sum += weights[index] * measure(after[index] - before[index]);
    return sum / std::reduce(weights.begin(), weights.end());
  };
  const double shared = mean_of(std::identity());
  count_ = std::min(count_ + 1, kWindowsOfNoise);
  mean_ += (mean_of([&](double change) { return std::abs(change - shared); }) - mean_) / count_;
}

History::Entry::Entry(Workload measured, Duration span, bool blames_machines)
    : measured(std::move(measured)),
      span(span),
      workload(blames_machines ? with_machines_blamed(this->measured) : this->measured),
      costs(workload.costs_of_cells()),
      typical_cost(lower_median(costs)) {
  for (double& cost : costs) cost = std::log(cost / typical_cost);
  for (const Machine& machine : workload.machines) speeds.push_back(std::log(machine.speed));
}

void History::add(Workload workload, Duration span) {
  HALYARD_ASSERT(windows_.empty() || latest().blocks == workload.blocks);
  follow_spells(workload, span);
  windows_.emplace_back(std::move(workload), span, blames_machines_);
  if (count() > kMostWindows) windows_.pop_front();
  age_ += span;
  place_blame();
  if (count() < 2) return;
  cost_noise_.note(windows_[count() - 2].costs, windows_.back().costs, latest().work);
  speed_noise_.note(windows_[count() - 2].speeds, windows_.back().speeds, std::vector(latest().machines.size(), 1.0));
}

// It must lie alike in all windows, or nothing would seem to last.
void History::place_blame() {
  Workload sum = windows_.back().measured;
  for (int window = count() - windows_in(kLeastPatience); window + 1 < count(); ++window)
    for (size_t block = 0; block < sum.work.size(); ++block) sum.work[block] += windows_[window].measured.work[block];
  const bool blames_machines = follows_hosts(sum);
  if (std::exchange(blames_machines_, blames_machines) == blames_machines) return;
  for (Entry& entry : windows_) entry = {std::move(entry.measured), entry.span, blames_machines};
}

void History::forget_windows() {
  windows_.clear();
  open_.clear();
  age_ = {};
}

int History::windows_in(Duration span) const {
  int windows = 0;
  for (; windows < count() && span > kWindow / 2; ++windows) span -= windows_[count() - 1 - windows].span;
  return windows;
}

// A difference that stands well clear of the noise is taken whole, and one within it is none.
double History::lasting_part(std::vector<double> Entry::*values, size_t index, int windows, double noise) const {
  std::vector<double> seen(windows);
  for (int window = 0; window < windows; ++window) seen[window] = (windows_[count() - 1 - window].*values)[index];
  std::ranges::sort(seen);
  const double median = (seen[(windows - 1) / 2] + seen[windows / 2]) / 2;
  // Over minutes, even a machine that is much slower than the rest has many good spells.
  const int exceptions = windows < kMostWindows ? windows / kRecentWindows : windows / 2;
  const double least = median > 0 ? seen[exceptions] : -seen[windows - 1 - exceptions];
  const double doubt = kChangesThatAreNoise * noise * std::min(std::sqrt(kWindowsThatNoiseLasts / windows), 1.0);
  return std::copysign(std::clamp(kTrustBeyondNoise * (least - doubt), 0.0, std::abs(median)), median);
}

Workload History::lasting(int windows) const {
  HALYARD_ASSERT(windows >= 1 && windows <= count());
  double typical_cost = 0;
  for (int window = count() - windows; window < count(); ++window)
    typical_cost += windows_[window].typical_cost / windows;
  Workload lasting = latest();
  for (size_t block = 0; block < lasting.work.size(); ++block)
    lasting.work[block] = lasting.cells_of(block) * typical_cost *
                          std::exp(lasting_part(&Entry::costs, block, windows, cost_noise_.mean()));
  for (size_t host = 0; host < lasting.machines.size(); ++host)
    lasting.machines[host].speed = std::exp(lasting_part(&Entry::speeds, host, windows, speed_noise_.mean()));
  return lasting;
}

Workload History::mean(int windows, int skipped) const {
  HALYARD_ASSERT(windows >= 1 && windows + skipped <= count());
  Workload mean = latest();
  std::ranges::fill(mean.work, 0);
  std::vector<double> times(mean.machines.size());
  for (int window = count() - skipped - windows; window < count() - skipped; ++window) {
    const Workload& each = windows_[window].workload;
    for (size_t block = 0; block < mean.work.size(); ++block) mean.work[block] += each.work[block] / windows;
    for (size_t host = 0; host < times.size(); ++host) times[host] += 1 / each.machines[host].speed / windows;
  }
  for (size_t host = 0; host < times.size(); ++host) mean.machines[host].speed = 1 / times[host];
  return mean;
}

double History::gain_of(const Blocks& blocks, int windows, std::span<const Workload> earlier) const {
  double time = 0;
  for (int window = count() - windows; window < count(); ++window)
    time += 1 / (1 + StepModel(windows_[window].workload, earlier).gain(blocks));
  return windows / time - 1;
}

// A host that is always slow is in one spell that never passes, however its time swings.
void History::follow_spells(const Workload& workload, Duration span) {
  const std::vector<double> of_blocks = StepModel(workload, {}).times(workload.blocks);
  std::vector<double> times(workload.machines.size());
  for (size_t block = 0; block < of_blocks.size(); ++block) {
    double& time = times[workload.blocks.hosts[block]];
    time = std::max(time, of_blocks[block]);
  }
  const double typical = lower_median(times);
  open_.resize(times.size());
  for (size_t host = 0; host < times.size(); ++host) {
    OpenSpell& spell = open_[host];
    const double excess = times[host] / typical - 1;
    if (excess >= std::max(kLeastArisenGain, spell.excess * kShareOfSpellThatEndsIt)) {
      spell.length += span;
      spell.excess += (excess - spell.excess) * in_seconds(span) / in_seconds(spell.length);
      spell.calm_windows = 0;
    } else if (spell.length > 0s && ++spell.calm_windows == kWindowsThatEndASpell) {
      note_passed(std::exchange(spell, {}));
    }
  }
}

bool History::has_had_unbroken_spell() const {
  const auto slowest =
      std::ranges::max_element(open_, {}, [](const Spell& each) { return each.excess * in_seconds(each.length); });
  return slowest->length >= age_ - age_ / kRecentWindows;
}

void History::note_passed(Spell spell) {
  if (longest_spell(spell.excess) >= spell.length) return;
  std::erase_if(passed_, [&](const Spell& each) { return each.excess <= spell.excess && each.length <= spell.length; });
  passed_.push_back(spell);
}

Duration History::longest_spell(double excess) const {
  Duration longest{};
  for (const Spell& spell : passed_)
    if (spell.excess >= excess) longest = std::max(longest, spell.length);
  return longest;
}

}  // namespace halyard::launcher::balance
