#include "launcher/balance/load_meter.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/proc.h"
#include "base/threads.h"
#include "inspect/step_times.h"
#include "launcher/balance/thresholds.h"
#include "launcher/balance/workload.h"
#include "launcher/watch/rank_page.h"

namespace halyard::launcher::balance {
namespace {

// Each step needs the result of the last, so the time depends on the clock rate. It hardly depends on what the ranks do
// with the caches or with the core's other hardware thread, which would make a busy host look slow.
Duration time_fixed_calculation() {
  static volatile uint64_t result = 1;
  const Duration began = thread_processor_time();
  uint64_t value = result;
  for (int step = 0; step < kSpeedSampleSteps; ++step) value = (value ^ value >> 29) * 0xbf58476d1ce4e5b9;
  result = value;
  return thread_processor_time() - began;
}

}  // namespace

LoadMeter::LoadMeter(std::vector<pid_t> ranks) : ranks_(std::move(ranks)) {
  for (const pid_t rank : ranks_) {
    if (std::optional<inspect::Reader> page = page_of(rank)) pages_.push_back(std::move(*page));
    for (const pid_t thread : threads_of(rank)) {
      cpu_set_t allowed;
      if (sched_getaffinity(thread, sizeof allowed, &allowed) == 0) CPU_OR(&cores_, &cores_, &allowed);
    }
  }
  start_ = read_totals();
}

void LoadMeter::sample() {
  if (ranks_.empty()) return;
  const std::optional<KernelStatus> status = kernel_status_of(ranks_[samples_.speeds.size() % ranks_.size()]);
  samples_.stopped += status && status->state == 'T';
  samples_.speeds.push_back(1.0 * kSpeedSampleSteps / std::max(time_fixed_calculation(), Duration(1)).count());
}

LoadMeter::Totals LoadMeter::read_totals() const {
  Totals totals{.when = now()};
  for (const inspect::Reader& page : pages_) totals.ranks.push_back(page.read(inspect::Detail::kBrief));
  for (size_t index = 0; const pid_t rank : ranks_) {
    for (const pid_t thread : threads_of(rank)) {
      if (const std::optional<ThreadTimes> times = times_of(thread))
        totals.threads[thread] = {times->ran, times->waited,
                                  read_proc_file(thread, "comm").starts_with("halyard-") && thread != rank, index};
    }
    ++index;
  }
  for (const pid_t rank : ranks_) totals.helpers += cpu_of_descendants(rank);
  read_cores(totals);
  return totals;
}

// Time in interrupts is left out, since most of it is the job's own traffic.
void LoadMeter::read_cores(Totals& totals) const {
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    if (line[3] == ' ') continue;  // the sum of all cores
    enum Column { kCore, kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal, kColumns };
    std::array<int64_t, kColumns> values{};
    std::istringstream words(line.substr(3));
    for (int64_t& value : values) words >> value;
    if (!CPU_ISSET(values[kCore], &cores_)) continue;
    totals.cores_used += tick * (values[kUser] + values[kNice] + values[kSystem]);
    totals.steal += tick * values[kSteal];
  }
}

void LoadMeter::describe_blocks(HostWork& work) const {
  work.job = pages_.front().facts().job;
  work.grid = pages_.front().grid();
  for (size_t rank = 0; rank < pages_.size(); ++rank) {
    const GridRecord grid = pages_[rank].grid();
    work.grid.is_rigid |= !grid.takes_cuts() || grid.cells != work.grid.cells;
    work.ranks[rank].first = grid.first;
  }
}

std::optional<HostWork> LoadMeter::take() {
  const Totals start = std::exchange(start_, read_totals());
  const Totals& end = start_;
  const Samples samples = std::exchange(samples_, {});
  if (pages_.size() != ranks_.size() || samples.speeds.empty()) return std::nullopt;
  const auto share = [&](Duration part) {
    return static_cast<float>(std::max(in_seconds(part), 0.0) / in_seconds(end.when - start.when));
  };

  HostLoad load{
      .steal = share(end.steal - start.steal),
      .stopped = static_cast<float>(samples.stopped) / static_cast<float>(samples.speeds.size()),
      .speed = static_cast<float>(lower_median(samples.speeds)),  // a hypervisor can stretch one sample fiftyfold
      .cores = static_cast<uint32_t>(CPU_COUNT(&cores_))};
  std::vector<RankLoad> ranks(pages_.size());
  for (size_t rank = 0; rank < pages_.size(); ++rank) {
    load.busy = std::max(load.busy, 1 - share(end.ranks[rank].waited() - start.ranks[rank].waited()));
    ranks[rank].busy = static_cast<float>(inspect::StepTimes::between(start.ranks[rank], end.ranks[rank]).computing);
  }
  // A rank that is stopped inside a wait counts that time as waiting, though its neighbours are waiting for it.
  load.busy = std::max(load.busy, load.stopped);
  for (const auto& [thread, totals] : end.threads) {
    const ThreadTotals before = start.threads.contains(thread) ? start.threads.at(thread) : ThreadTotals();
    const float cpu = share(totals.cpu - before.cpu);
    const float delay = share(totals.delay - before.delay);
    load.cpu += cpu;
    if (totals.in_library) continue;
    ranks[totals.rank].cpu += cpu;
    ranks[totals.rank].delay += delay;
    if (cpu + delay < kComputeThreadShare) continue;
    load.delay += delay;
    ++load.threads;
  }
  load.helpers = share(end.helpers - start.helpers);
  load.foreign = std::max(share(end.cores_used - start.cores_used) - load.cpu - load.helpers, 0.0F);
  HostWork work{.load = load, .ranks = std::move(ranks)};
  describe_blocks(work);
  return work;
}

}  // namespace halyard::launcher::balance
