#include "launcher/metrics/meter.h"

#include "inspect/step_times.h"
#include "launcher/host/task_ledger.h"
#include "status/search.h"

namespace halyard::launcher::metrics {
namespace {

constexpr Duration kRateWindow = 5s;

}  // namespace

Meter::Meter(Worlds& worlds) : worlds_(worlds) { posted() = {}; }

void Meter::follow(const Record& record) {
  std::erase_if(failures_, [&](const auto& each) { return !record.worlds.contains(each.first); });
  for (const auto& [id, world] : record.worlds)
    if (world.failures > 0) restarts_ += world.failures - std::exchange(failures_[id], world.failures);
  if (record.has_tasks()) return;
  follow_catalog(record.catalog.of(0));
  if (const JobId job = job_id_of(record, 0); job != progress_.job) {
    progress_ = {.job = job};
    opened_at_ = now();
  }
}

void Meter::follow_catalog(const record::WorldCatalog& stored) {
  std::erase_if(stamps_, [&](const auto& each) { return !stored.objects.contains(each.first); });
  for (const auto& [id, object] : stored.objects) {
    if (!object.is_accepted()) continue;
    const record::Checkpoint& latest = object.saved->checkpoint;
    if (std::exchange(stamps_[id], latest.id.stamp) != latest.id.stamp) save_ = {latest.step, now()};
  }
}

inspect::Metrics Meter::read(const Record& record) {
  inspect::Metrics metrics;
  metrics.restarts_total = static_cast<double>(restarts_);
  metrics.ranks = record.ranks;
  metrics.hosts = metrics.spares = 0;
  for (const auto& [token, member] : record.members) {
    if (member.index != kNoHost) ++metrics.hosts;
    if (member.index == kNoHost && member.stays()) ++metrics.spares;
  }
  if (record.has_tasks()) {
    const inspect::TaskProgress tasks = count_tasks(record);
    metrics.tasks_done = tasks.done;
    metrics.tasks_running = tasks.running;
    metrics.tasks_waiting = tasks.waiting;
    metrics.tasks_failed = tasks.failed;
  } else if (record.worlds.contains(0) && worlds_.contains(0) && !worlds_.at(0).is_over()) {
    find_page(job_id_of(record, 0));
    read_progress(metrics);
    read_step_times(metrics);
  } else {
    counts_ = {{now()}};
    step_.reset();
  }
  if (save_) {
    metrics.checkpoint_step = static_cast<double>(save_->step);
    metrics.checkpoint_age_seconds = in_seconds(now() - save_->seen_at);
  }
  return posted() = metrics;
}

void Meter::find_page(JobId job) {
  const auto& processes = worlds_.at(0).ranks().processes();
  if ((page_ && page_->facts().job == job) || processes.empty()) return;
  const RankProcess& first = processes.begin()->second;
  if (first.stage() != RankProcess::Stage::kWorking) return;
  search_for_page(first.member_pid(), [&](const std::string&, const Fd& file) {
    std::optional<inspect::Reader> page = inspect::Reader::open(file);
    if (!page || page->facts().job != job) return false;
    page_ = std::move(page);
    steps_on_page_ = 0;
    snapshots_.clear();
    return true;
  });
}

void Meter::read_progress(inspect::Metrics& metrics) {
  Count count{now(), counts_.back().steps};
  if (const uint64_t steps = page_ ? page_->counters().steps.get() : 0; steps > 0) {
    const Counters& counters = page_->counters();
    if (steps > steps_on_page_) count.steps += steps - std::exchange(steps_on_page_, steps);
    if (page_->facts().job == progress_.job)
      progress_ = {progress_.job, steps, count.when,
                   progress_.steps == 0 ? count.when - opened_at_ : progress_.start_up};
    step_ = counters.step.get();
    // The record knows nothing of a save in the program's own directory.
    const Time saved_at(Duration(counters.saved_ns.get()));
    if (stamps_.empty() && saved_at != Time()) save_ = {counters.saved_step.get(), saved_at};
  }
  while (counts_.size() > 1 && count.when - counts_[1].when >= kRateWindow) counts_.pop_front();
  if (step_) {
    const Count& first = counts_.front();
    metrics.step = static_cast<double>(*step_);
    metrics.steps_per_second = static_cast<double>(count.steps - first.steps) / in_seconds(count.when - first.when);
  }
  counts_.push_back(count);
}

void Meter::read_step_times(inspect::Metrics& metrics) {
  if (!page_ || page_->facts().job != progress_.job) return;
  snapshots_.push_back(page_->read(inspect::Detail::kBrief));
  while (snapshots_.size() > 2 && snapshots_.back().age(snapshots_[1].taken_at) >= kRateWindow) snapshots_.pop_front();
  const auto times = inspect::StepTimes::between(snapshots_.front(), snapshots_.back());
  if (snapshots_.size() < 2 || !times.slowest) return;
  if (times.mean) metrics.step_seconds = *times.mean;
  metrics.slowest_step_seconds = *times.slowest;
  metrics.computing_ratio = times.computing;
  metrics.waiting_ratio = times.waiting;
  metrics.saving_ratio = times.saving;
}

}  // namespace halyard::launcher::metrics
