#include "launcher/work_watch.h"

#include "launcher/slow_hosts/load_meter.h"

namespace halyard::launcher {
namespace {

constexpr Duration kBeforeFirstLookAtWork = 2s;  // most moves are over by then
constexpr Duration kBetweenLooksAtWork = 200ms;
constexpr size_t kMostRanksInLook = 32;  // each costs the loop a search in /proc

bool is_computing(const RankProcess& process) try {
  const std::optional<inspect::Reader> page = slow_hosts::page_of(process.member_pid());
  return page && page->read(inspect::Detail::kBrief).waits.empty();
} catch (const Error&) {
  return false;  // there may be a descriptor for the next look
}

}  // namespace

void WorkWatch::update(LocalRanks& ranks, uint64_t move) {
  if (std::exchange(move_, move) != move) {
    next_look_ = move == 0 ? kNever : now() + kBeforeFirstLookAtWork;
    computes_ = false;
  }
  if (now() < next_look_) return;
  next_look_ = now() + kBetweenLooksAtWork;
  computes_ = false;
  auto each = ranks.processes().lower_bound(next_rank_);
  for (size_t looks = 0; each != ranks.processes().end() && looks < kMostRanksInLook; ++each) {
    const RankProcess& process = each->second;
    if (process.stage() != RankProcess::Stage::kWorking || process.held_up_by() == move || process.stands_for() == move)
      continue;
    ++looks;
    computes_ = is_computing(process);
    if (computes_) break;
  }
  next_rank_ = each == ranks.processes().end() ? 0 : each->first;
}

}  // namespace halyard::launcher
