#include "launcher/balance/imbalance.h"

#include <fmt/format.h>

#include <cmath>

#include "launcher/balance/blame.h"
#include "launcher/balance/search.h"

namespace halyard::launcher::balance {
namespace {

bool is_of_same_grid(const Blocks& one, const Blocks& other) {
  return std::ranges::equal(one.cuts, other.cuts, [](const auto& a, const auto& b) { return a.back() == b.back(); });
}

// Of that time, for want of blocks that would have gained so much.
Duration lost_in(Duration span, double gain) { return std::chrono::duration_cast<Duration>(span * gain / (1 + gain)); }

}  // namespace

bool Imbalance::begin(Look& look) const {
  if (history_.age() < look.next) return false;
  look.next = history_.age() + kRestForEachRank * std::ssize(history_.latest().work);
  look.stay = {};
  return true;
}

Imbalance::Cure Imbalance::offer(const Blocks& blocks, Offer offer) {
  const char* reason = offer.kind == Offer::Kind::kForCells      ? "some blocks cost more than the rest"
                       : offer.kind == Offer::Kind::kForMachines ? "some machines are slower than the rest"
                                                                 : "its first blocks suit it again";
  offer_ = std::move(offer);
  return {shape_of(blocks, offer_->lasting.grid), offer_->cause.excess, reason};
}

// What earlier shapes have shown is left out, since the question is whether that still holds.
std::optional<Imbalance::Cure> Imbalance::return_to_first_blocks(Duration span, Duration restart) {
  if (first_ && (*first_ == history_.latest().blocks || !is_of_same_grid(*first_, history_.latest().blocks)))
    first_.reset();
  if (!first_) return std::nullopt;
  const double latest = history_.gain_of(*first_, 1, {});
  lost_by_staying_ = std::max(lost_by_staying_ + lost_in(span, latest), Duration());
  // The longer it took to see the cause through the noise, the longer it takes to see that it has gone.
  const int windows = std::max(kSlowWindows, static_cast<int>(first_cause_.length / kWindow / kTimesLongestSpell));
  if (history_.count() < windows || latest <= 0 || lost_by_staying_ < restart) return std::nullopt;
  Workload lasting = history_.lasting(windows);
  const double gain = history_.gain_of(*first_, windows, {});
  if (std::min(gain, StepModel(lasting, {}).gain(*first_)) < kLeastGainOfCorrecting) return std::nullopt;
  return offer(*first_, {std::move(lasting), Offer::Kind::kReturn, {gain}});
}

// Cells that have been dear since the shape began are taken to stay so, and need little patience.
std::optional<Imbalance::Cure> Imbalance::cut_for_dear_cells(Duration restart) {
  const bool refines = !earlier_.empty();
  const int windows = history_.count();
  if (windows < (refines ? kWindowsOfRefining : kWindowsOfCells) || !begin(for_cells_)) return std::nullopt;
  const double least = std::max({raised_bar_, history_.noise(), refines ? kLeastGainOfCorrecting : kLeastGainForCells});
  Workload lasting = history_.lasting(windows);
  const double most = refines ? INFINITY : 2 * contrast_of_slabs(lasting);
  if (most < least) return std::nullopt;
  const StepModel model(lasting.on_equal_machines(), earlier_);
  const Blocks blocks = best_cuts(model);
  if (const double in_cells = model.gain(blocks); in_cells < least || in_cells > most) return std::nullopt;
  const double gain = history_.gain_of(blocks, windows, earlier_);
  if (gain < least) return std::nullopt;
  if (lost_in(std::max(kLeastRestOfJob, history_.age()), gain) < restart)
    return for_cells_.stays(Stay::Kind::kNotPaid,
                            fmt::format("other cuts would add {:.0f}%, which is slow to pay for a restart of {:.1f} s",
                                        100 * gain, in_seconds(restart)));
  return offer(blocks, {std::move(lasting), Offer::Kind::kForCells, {gain, history_.age()}});
}

std::nullopt_t Imbalance::stay_for_want_of_gain(double gain, Look& look) const {
  look.lost = {};
  if (gain >= kLeastArisenGain)
    return look.stays(Stay::Kind::kBarRaised,
                      fmt::format("others would add {:.0f}%, and after a move that was in vain they must add {:.0f}%",
                                  100 * gain, 100 * least_gain()));
  const double busiest = std::ranges::max(StepModel(history_.latest(), {}).times(history_.latest().blocks));
  return look.stays(Stay::Kind::kEven,
                    fmt::format("no others would add a lasting {:.0f}%: its busiest host computes for {:.0f}% of a "
                                "step, and a rank's work swings by {:.0f}%",
                                100 * kLeastArisenGain, 100 * std::min(busiest, 1.0), 100 * history_.noise()));
}

std::nullopt_t Imbalance::stay_unpaid(double gain, Duration restart, Look& look) {
  return look.stays(
      Stay::Kind::kNotPaid,
      fmt::format("others would add {:.0f}%, but it has yet to lose {:.0f} s, or {} restarts, for want of them",
                  100 * gain, in_seconds(kPayback * restart), kPayback));
}

// Nobody knows how long any other imbalance will last. The best guess is as long again as it has lasted, unless the
// machines have shown that spells of its strength pass after such a time.
std::optional<Imbalance::Cure> Imbalance::cure_what_has_lasted(Duration horizon, Look& look, Duration restart) {
  if (!begin(look)) return std::nullopt;
  const Duration since_last_look = history_.age() - std::exchange(look.latest, history_.age());
  const int windows = std::max(history_.windows_in(horizon), kWindowsOfCells);
  Workload lasting = history_.lasting(windows);
  const StepModel model(lasting, earlier_);
  const auto [quickest, slowest] = std::ranges::minmax(model.times(lasting.blocks));
  if (slowest < (1 + kLeastArisenGain) * quickest) return stay_for_want_of_gain(0, look);
  const Blocks blocks = best_blocks(model);
  const double real_gain = history_.gain_of(blocks, windows, earlier_), gain = std::min(model.gain(blocks), real_gain);
  if (gain < least_gain()) return stay_for_want_of_gain(gain, look);

  const Duration lasted = std::min(history_.age(), horizon);
  const Duration spell = history_.longest_spell(gain * kShareOfGainThatASpellMatches);
  const int times =
      lasted == history_.age() && history_.has_had_unbroken_spell() ? kTimesLongestSpellFromStart : kTimesLongestSpell;
  const Duration patience = std::clamp(times * spell, kLeastPatience, kLongestPatience);
  look.lost = std::max(look.lost + lost_in(std::min(since_last_look, lasted), gain), lost_in(lasted, gain));
  const Duration enough = patience - kWindow / 2;
  if (history_.age() < enough) look.next = std::min(look.next, enough);
  if (lasted < enough || history_.gain_of(blocks, kWindowsOfRefining, earlier_) <= 0)
    return look.stays(
        Stay::Kind::kMayPass,
        fmt::format("others would add {:.0f}%, but that must last for {:.0f} s{}", 100 * gain, in_seconds(patience),
                    patience > kLeastPatience ? " on machines whose slow spells pass" : ""));
  if (look.lost < kPayback * restart) return stay_unpaid(gain, restart, look);
  const bool is_in_cells = 2 * StepModel(lasting.on_equal_machines(), earlier_).gain(blocks) > gain;
  return offer(
      blocks,
      {std::move(lasting), is_in_cells ? Offer::Kind::kForCells : Offer::Kind::kForMachines, {real_gain, lasted}});
}

// Among many crowded machines the slowest is another one every few seconds, and nothing lasts. But some are the slowest
// more often, and blocks that allow for that are proven if they were chosen from one time and gain in the next.
std::optional<Imbalance::Cure> Imbalance::cure_what_recurs(Duration restart) {
  constexpr int kHalf = kWindowsOfProof / 2;
  if (!begin(for_recurring_)) return std::nullopt;
  const Blocks tried = best_blocks({history_.mean(kHalf, kHalf), {}});
  const double gain = std::min(history_.gain_of(tried, kHalf, {}), history_.gain_of(tried, kHalf / 2, {}));
  if (gain < std::max(raised_bar_, kLeastProvenGain)) return std::nullopt;
  if (lost_in(history_.age(), gain) < kPayback * restart) return stay_unpaid(gain, restart, for_recurring_);
  Workload mean = history_.mean(kWindowsOfProof, 0);
  const Blocks blocks = best_blocks({mean, {}});
  return offer(blocks, {std::move(mean), Offer::Kind::kForMachines, {gain, kLongestPatience}});
}

std::optional<Imbalance::Cure> Imbalance::review(const Workload& workload, Duration span, Duration restart) {
  raised_bar_ *= std::exp2(-in_seconds(span) / in_seconds(kHalfLifeOfRaisedBar) / std::max(vain_cures_, 1));
  if (history_.count() > 0 && history_.latest().blocks != workload.blocks) start_afresh();
  history_.add(workload, span);
  if (history_.age() > kTimeForRefining && history_.count() > kWindowsOfRefining) earlier_.clear();
  std::optional<Cure> cure = return_to_first_blocks(span, restart);
  if (!cure && !is_for_machines_) cure = cut_for_dear_cells(restart);
  if (cure || history_.count() < kWindowsOfCells) return cure;
  size_t due = 0;  // one at a time, since the launcher does nothing else meanwhile
  for (size_t index = 1; index < kHorizons.size() && history_.age() > kHorizons[index - 1]; ++index)
    if (for_horizons_[index].next < for_horizons_[due].next) due = index;
  if (history_.latest().machines.size() >= kLeastHostsForProof && history_.count() >= kWindowsOfProof &&
      for_recurring_.next < for_horizons_[due].next)
    return cure_what_recurs(restart);
  return cure_what_has_lasted(kHorizons[due], for_horizons_[due], restart);
}

Stay Imbalance::stay() const {
  Stay last = for_cells_.stay.kind > for_recurring_.stay.kind ? for_cells_.stay : for_recurring_.stay;
  for (const Look& look : for_horizons_)
    if (look.stay.kind > last.kind) last = look.stay;
  return last;
}

void Imbalance::start_afresh() {
  history_.forget_windows();
  for_cells_ = for_recurring_ = {};
  for_horizons_ = {};
  lost_by_staying_ = {};
}

void Imbalance::note_new_shape(bool is_cure) {
  std::optional<Offer> offer = std::exchange(offer_, std::nullopt);
  if (!is_cure) offer.reset();
  has_returned_ = offer && offer->kind == Offer::Kind::kReturn;
  is_for_machines_ = offer && offer->kind == Offer::Kind::kForMachines;
  if (has_returned_) history_.note_passed({first_cause_.excess, first_cause_.length + history_.age()});
  if (offer && !first_) first_ = offer->lasting.blocks, first_cause_ = offer->cause;
  if (offer && offer->kind == Offer::Kind::kForCells && earlier_.size() + 1 < kMostMovesInARow)
    earlier_.push_back(std::move(offer->lasting));
  else
    earlier_.clear();
  start_afresh();
}

void Imbalance::note_vain_cure(double expected) {
  raised_bar_ = std::max(raised_bar_, 2 * expected);
  ++vain_cures_;
  if (has_returned_ || (offer_ && offer_->kind == Offer::Kind::kReturn)) first_.reset();
  earlier_.clear();
  offer_.reset();
}

}  // namespace halyard::launcher::balance
