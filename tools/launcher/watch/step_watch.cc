#include "launcher/watch/step_watch.h"

#include "base/digest.h"
#include "inspect/wording.h"

namespace halyard::launcher {
namespace {

constexpr int kLooksInTimeout = 10;

// Zero if both are off.
Duration time_between_looks(const Settings& settings) {
  const auto [lesser, greater] = std::minmax(settings.step_timeout, settings.outside_timeout);
  return greater == 0s ? 0s : std::clamp<Duration>((lesser == 0s ? greater : lesser) / kLooksInTimeout, 10ms, 1s);
}

}  // namespace

StepWatch::StepWatch(const Host& host, LocalRanks& ranks, const LauncherPage& page)
    : host_(host), ranks_(ranks), page_(page), period_(time_between_looks(host.settings)) {
  if (period_ != 0s) next_look_.set(period_, [this] { look(); });
}

void StepWatch::on_page(Rank rank, const Fd& file) try {
  pages_.erase(rank);
  if (std::optional<inspect::Reader> page = period_ != 0s && file ? inspect::Reader::open(file) : std::nullopt)
    pages_.emplace(rank, std::move(*page));
} catch (const Error&) {  // the rank then excuses every wait
}

const inspect::Reader* StepWatch::page_of(const RankProcess& process) const {
  const auto found = pages_.find(process.rank());
  return found == pages_.end() || process.stage() != RankProcess::Stage::kWorking ? nullptr : &found->second;
}

// The library's own waits have deadlines of their own.
bool StepWatch::is_excused(const RankProcess& process) const {
  if (process.stage() == RankProcess::Stage::kOutside) return false;
  const inspect::Reader* page = page_of(process);
  return !page || page->counters().checkpoint_work.get() != 0 ||
         (page_.move != 0 && process.held_up_by() == page_.move);
}

uint64_t StepWatch::progress_of(const RankProcess& process) const {
  const uint64_t digest = mix(process.rank(), process.member_pid(), static_cast<uint64_t>(process.stage()));
  const inspect::Reader* page = page_of(process);
  return page ? mix(digest, page->counters().steps.get(), page->counters().open_loops.get()) : digest;
}

uint64_t StepWatch::digest_of_progress() const {
  uint64_t digest = 0;
  for (const auto& [rank, process] : ranks_.processes()) digest = mix(digest, progress_of(process));
  return digest;
}

StepWatch::StillGroups StepWatch::still_groups() const {
  StillGroups groups;
  for (const auto& [rank, clock] : clocks_) {
    if (!clock.alone) continue;
    const auto process = ranks_.processes().find(rank);
    if (process == ranks_.processes().end() || progress_of(process->second) != clock.progress) continue;
    const inspect::Reader* page = page_of(process->second);
    if (!page) continue;
    record::StillGroup& group = groups[page->counters().loop_group.get()];
    group.members = clock.alone->members;
    group.awaited.add(clock.alone->awaited);
    for (const auto& [place, ranks] : clock.alone->ranks) group.ranks[place].add(ranks);
  }
  return groups;
}

void StepWatch::look_at_rank(const RankProcess& process, bool is_host_excused) {
  RankClock& clock = clocks_[process.rank()];
  const inspect::Reader* page = page_of(process);
  const uint64_t progress = progress_of(process);
  if (progress != clock.progress || is_host_excused || !page || page->counters().open_loops.get() == 0 ||
      is_excused(process)) {
    clock = {progress};
    return;
  }
  clock.still_for += period_;
  if (host_.settings.step_timeout == 0s || clock.still_for < host_.settings.step_timeout) return;
  record::StillGroup alone{static_cast<uint32_t>(page->counters().loop_members.get())};
  alone.ranks[place_of(process)].add(process.rank());
  for (const inspect::SeenWait& wait : page->read(inspect::Detail::kBrief).waits) {
    if (wait.named().empty()) alone.awaited.add(0, page->facts().ranks);
    for (const Rank rank : wait.named()) alone.awaited.add(rank);
  }
  clock.alone = std::move(alone);
}

// One sync of a large file shows no progress, so it gets the longest of the times that the user has allowed.
bool StepWatch::is_stuck_in_programs_work(const RankProcess& process) {
  WorkClock& clock = work_clocks_[process.rank()];
  const inspect::Reader* page = page_of(process);
  const uint64_t progress = page ? mix(progress_of(process), page->counters().programs_work_done.get()) : 0;
  const bool is_still =
      page && page->counters().programs_work.get() != 0 && progress == clock.progress && !host_.output.full();
  clock = {progress, is_still ? clock.still_for + period_ : 0s};
  const Settings& settings = host_.settings;
  return clock.still_for >= std::max({settings.step_timeout, settings.outside_timeout, settings.startup_timeout});
}

std::optional<record::Standstill> StepWatch::standstill() const {
  return standstill_ && (digest_of_progress() == progress_ || !standstill_->stuck.empty()) ? standstill_ : std::nullopt;
}

// Time is counted in looks, so a pause of the launcher, as after Ctrl-Z, adds next to none.
void StepWatch::look() {
  next_look_.set(period_, [this] { look(); });
  const uint64_t progress = digest_of_progress();
  bool is_in_loop = false;
  // A reader that has stalled holds up ranks that print, and no restart would cure that.
  const bool is_host_excused = ranks_.is_starting() || host_.output.full();
  bool is_any_excused = is_host_excused;
  record::TaskSet stuck;
  for (const auto& [rank, process] : ranks_.processes()) {
    if (is_stuck_in_programs_work(process)) stuck.add(rank);
    look_at_rank(process, is_host_excused);
    is_any_excused |= is_excused(process);
    if (const inspect::Reader* page = page_of(process)) is_in_loop |= page->counters().open_loops.get() != 0;
  }
  still_for_ = std::exchange(progress_, progress) != progress || is_any_excused ? 0s : still_for_ + period_;

  const auto is_past = [&](Duration timeout) { return timeout != 0s && still_for_ >= timeout; };
  record::Standstill found{is_in_loop, is_past(host_.settings.step_timeout), is_past(host_.settings.outside_timeout)};
  found.stuck = stuck;
  // Ranks outside any loop may wait for hours while others step, and their report should then stay the same.
  if (standstill_ && standstill_->is_past_step_timeout == found.is_past_step_timeout &&
      standstill_->is_past_outside_timeout == found.is_past_outside_timeout && standstill_->stuck == stuck)
    return;
  standstill_.reset();
  if (!found.is_past_step_timeout && !found.is_past_outside_timeout && stuck.empty()) return;
  for (const auto& [rank, process] : ranks_.processes()) found.ranks[place_of(process)].add(rank);
  standstill_ = std::move(found);
}

record::Standstill::Position StepWatch::place_of(const RankProcess& process) const {
  const inspect::Reader* page = page_of(process);
  if (!page) return {.words = process.has_finalized() ? "after halyard_finalize" : "before halyard_init"};
  const Counters& counters = page->counters();
  const uint64_t step = counters.step.get();
  const std::string when = counters.open_loops.get() != 0 ? fmt::format("at step {}", step)
                           : counters.steps.get() == 0    ? "in the set-up"
                                                          : "after a loop";
  const std::vector<inspect::SeenWait> waits = page->read(inspect::Detail::kBrief).waits;
  if (waits.empty()) return {false, step, when + ", outside the library"};
  return {true, step, fmt::format("{}, waiting in the library ({})", when, inspect::name_of(waits.front().activity))};
}

}  // namespace halyard::launcher
