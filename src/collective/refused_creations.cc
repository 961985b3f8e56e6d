#include "collective/refused_creations.h"

#include <array>

namespace halyard {
namespace {

// A suspect has gone on alone if it has used a refusal that another member never had. Members that have all used as
// many have given up the same groups, however often each had tried.
std::optional<Rank> compare_refusals(ControlExchange& control, Rank self, const RefusedCreations::Counts& own,
                                     bool is_suspect) {
  std::array<uint64_t, 4> values{is_suspect ? own.last_used << 32 | self : 0, is_suspect ? own.used : 0, ~own.refusals,
                                 ~own.used};
  control.maximum(values);
  const auto [furthest, most_used, least_refusals, least_used] = values;
  if (furthest >> 32 <= ~least_refusals || most_used <= ~least_used) return std::nullopt;
  return static_cast<Rank>(static_cast<uint32_t>(furthest));
}

}  // namespace

void RefusedCreations::Counts::append(const Counts& later) {
  if (later.used != 0) last_used = refusals + later.last_used;
  refusals += later.refusals;
  used += later.used;
}

void RefusedCreations::note_refusal(uint64_t tag, const void* variable) {
  const std::lock_guard lock(mutex_);
  History& history = by_tag_[tag];
  ++history.by_period[period_].refusals;
  history.unused = {std::this_thread::get_id(), variable, period_};
}

void RefusedCreations::note_call_on_no_group() {
  const std::lock_guard lock(mutex_);
  for (auto& [tag, history] : by_tag_) {
    if (!history.unused || history.unused->thread != std::this_thread::get_id()) continue;
    Counts& counts = history.by_period[history.unused->period];
    if (counts.refusals == counts.last_used) ++counts.refusals;  // a later creation was taken for its repeat
    counts.last_used = counts.refusals;
    ++counts.used;
    history.unused.reset();
  }
}

void RefusedCreations::note_mismatch(uint64_t tag, uint64_t name) {
  const std::lock_guard lock(mutex_);
  const auto found = by_tag_.find(tag);
  if (found == by_tag_.end()) return;
  found->second.mismatched_names.insert(name);
  found->second.unused.reset();  // the next bad handle may be this creation's
}

// Programs give many groups the same tag. If the handle has gone to another variable, the refused one may still be
// used.
void RefusedCreations::note_creation(uint64_t tag, uint64_t name, const void* variable) {
  const std::lock_guard lock(mutex_);
  const auto found = by_tag_.find(tag);
  if (found == by_tag_.end()) return;
  auto& [by_period, unused, mismatched_names] = found->second;
  mismatched_names.erase(name);
  const bool is_settled = mismatched_names.empty();
  std::erase_if(by_period, [&](const auto& entry) { return is_settled || entry.second.used == 0; });
  for (auto& [period, counts] : by_period) counts.refusals = counts.last_used;
  if (unused && (!unused->variable || unused->variable == variable)) unused.reset();
  if (by_period.empty() && !unused) by_tag_.erase(found);
}

void RefusedCreations::note_recovery(const Members& members, uint64_t opening, bool is_of_all_originals) {
  const std::lock_guard lock(mutex_);
  recoveries_[&members] = {++period_, opening};
  if (is_of_all_originals) by_tag_.clear();
}

RefusedCreations::Record RefusedCreations::record(uint64_t tag, const Members& members) const {
  const std::lock_guard lock(mutex_);
  Recovered latest;
  for (const auto& [list, recovered] : recoveries_)
    if (recovered.period > latest.period && list->covers(members)) latest = recovered;
  Record record{.recovery = latest.opening};
  if (const auto found = by_tag_.find(tag); found != by_tag_.end()) {
    for (const auto& [period, counts] : found->second.by_period) {
      record.all.append(counts);
      if (period >= latest.period) record.recent.append(counts);
    }
  }
  return record;
}

std::optional<Rank> find_member_gone_on(ControlExchange& control, Identity self, const RefusedCreations::Record& own) {
  const auto compare = [&](const RefusedCreations::Counts& counts, bool may_be_suspect) {
    return compare_refusals(control, self.rank, counts, may_be_suspect && own.recent.used != 0);
  };
  // A failure can leave a recovery finished at only some of its members.
  std::array<uint64_t, 2> recovery{own.recovery, ~own.recovery};
  control.maximum(recovery);
  if (recovery[0] != ~recovery[1]) return compare(own.all, true);
  if (const std::optional<Rank> original = compare(own.recent, self.incarnation == 0)) return original;
  // A replacement may be repeating what the others were refused before the recovery.
  return compare(own.recent, true) ? compare(own.all, true) : std::nullopt;
}

}  // namespace halyard
