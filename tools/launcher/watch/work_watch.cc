#include "launcher/watch/work_watch.h"

#include "base/proc.h"
#include "launcher/watch/rank_page.h"

namespace halyard::launcher {
namespace {

constexpr Duration kBeforeFirstLookAtWork = 2s;  // most moves are over by then
constexpr Duration kBetweenLooksAtWork = 200ms;
constexpr size_t kMostRanksInLook = 32;  // each costs the loop a search in /proc

// Only the threads that run its loops count. One that is held up in a save shows as a wait of that save's own thread.
bool is_computing(const RankProcess& process, bool is_held_up) try {
  const std::optional<inspect::Reader> page = page_of(process.member_pid());
  if (!page) return false;
  const std::vector<inspect::SeenWait> waits = page->read(inspect::Detail::kBrief).waits;
  std::set<uint64_t> unaccounted = process.loop_threads();
  if (unaccounted.empty()) return waits.empty();
  if (is_held_up && unaccounted.size() == 1) return true;  // another object's save is under way
  size_t held = is_held_up;
  for (const inspect::SeenWait& wait : waits)
    if (unaccounted.erase(wait.thread) == 0)
      held += read_proc_file(static_cast<pid_t>(wait.thread), "comm").starts_with("halyard-save");
  return unaccounted.size() > held;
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
    if (process.stage() != RankProcess::Stage::kWorking || process.stands_for() == move) continue;
    ++looks;
    computes_ = is_computing(process, process.held_up_by() == move);
    if (computes_) break;
  }
  next_rank_ = each == ranks.processes().end() ? 0 : each->first;
}

}  // namespace halyard::launcher
