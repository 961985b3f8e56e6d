// Did one incarnation run at a time, were there as many as --restarts allows, and was the job's status true?
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>

#include "check/fault_scope.h"
#include "check/judge.h"

namespace halyard::check {
namespace {

using Kind = Event::Kind;

struct IncarnationSummary {
  std::vector<const ProcessLog*> logs;
  UnixTime first_resumed = std::numeric_limits<UnixTime>::max();
  std::map<int, uint64_t> restored;  // steps, by rank
  bool has_saved = false;

  const Event& joined() const { return *logs.front()->first(Kind::kJoined); }
};
using Incarnations = std::map<int64_t, IncarnationSummary>;

Incarnations summarise_incarnations(const Records& records) {
  Incarnations incarnations;
  for (const ProcessLog& log : records.logs) {
    if (!log.first(Kind::kJoined)) continue;
    IncarnationSummary& summary = incarnations[log.process.incarnation];
    summary.logs.push_back(&log);
    if (const Event* resumed = log.first(Kind::kResumed))
      summary.first_resumed = std::min(summary.first_resumed, resumed->time);
    if (const Event* restored = log.first(Kind::kRestored)) summary.restored[log.process.rank] = restored->step;
    summary.has_saved |= log.first(Kind::kSaved) != nullptr;
  }
  // A save that was committed just before a failure shows only in what is restored next.
  std::map<int, IncarnationSummary*> last_restored;  // by rank
  for (auto& [number, summary] : incarnations) {
    for (const auto& [rank, step] : summary.restored)
      if (IncarnationSummary* before = std::exchange(last_restored[rank], &summary))
        before->has_saved |= step > before->restored.at(rank);
  }
  return incarnations;
}

// Two spares that both took a rank would show here.
void judge_identities(const IncarnationSummary& incarnation, Judgement& judgement) {
  std::set<int> ranks;
  for (const ProcessLog* log : incarnation.logs)
    if (!ranks.insert(log->process.rank).second)
      judgement.violations.push_back({"Spares", fmt::format("two processes joined as {}", describe(log->process))});
}

constexpr double kWakingSeconds = 0.25;  // in which to write the one entry that a pause has interrupted

// A process that was paused, or waited for its disk, may record late what it did before.
void judge_overlap(const Records& records, const ProcessLog& log, UnixTime superseded, Judgement& judgement) {
  if (!log.traffic || log.traffic->empty()) return;
  const UnixTime worked = log.traffic->back().time;
  const auto held_it = [&](const Fault& fault) {
    const auto is_after = [&](const Entry& entry) { return entry.time > fault.until; };
    const bool has_just_woken =
        worked < fault.until + kWakingSeconds && std::ranges::count_if(*log.traffic, is_after) == 1;
    return fault.kind == Fault::Kind::kPause && (fault.until > superseded || has_just_woken) && hits(fault, log);
  };
  if (worked <= superseded || log.waited_for_disk(superseded, worked) || std::ranges::any_of(records.faults, held_it))
    return;
  judgement.violations.push_back(
      {"Fencing",
       fmt::format("{} still worked at {:.3f}, when a later incarnation was running", describe(log.process), worked)});
}

// The job is given up exactly when it has had its restarts since it last saved. A fault in a start may use one that
// leaves no record.
void judge_restarts(const Records& records, const Incarnations& incarnations, Judgement& judgement) {
  const int64_t allowed = incarnations.begin()->second.joined().restarts;
  if (allowed < 0) return;
  int64_t last_saved = 0;
  for (const auto& [number, incarnation] : incarnations) {
    if (number - last_saved > allowed)
      judgement.violations.push_back(
          {"Restarts", fmt::format("incarnation {} began though no restart was left", number)});
    if (incarnation.has_saved) last_saved = number;
  }
  const auto failures_from = [&](int64_t first) {
    return std::ranges::count_if(records.faults, [&](const Fault& fault) {
      return must_fail(fault) && fault.process && fault.process->incarnation >= first;
    });
  };
  judgement.ran_out_of_restarts =
      failures_from(incarnations.rbegin()->first) > 0 && failures_from(last_saved) > allowed;
}

// The records of one host among several need not reach the last incarnation, unless a rank of theirs has finished.
void judge_status(const IncarnationSummary& last, const JudgeOptions& options, Judgement& judgement) {
  const auto finished = std::ranges::count(last.logs, Event::Ending::kFinished, &ProcessLog::ending);
  if (options.may_be_empty ? finished == 0 || finished == std::ssize(last.logs) : finished == last.joined().job_size)
    return;
  judgement.violations.push_back(
      {"Status", fmt::format("the job's status was 0, but only {} of the ranks here finished", finished)});
}

}  // namespace

void judge_incarnations(const Records& records, const JudgeOptions& options, Judgement& judgement) {
  const Incarnations incarnations = summarise_incarnations(records);
  if (incarnations.empty()) return;
  UnixTime superseded = std::numeric_limits<UnixTime>::max();
  for (auto each = incarnations.rbegin(); each != incarnations.rend(); ++each) {
    judge_identities(each->second, judgement);
    for (const ProcessLog* log : each->second.logs) judge_overlap(records, *log, superseded + options.skew, judgement);
    superseded = std::min(superseded, each->second.first_resumed);
  }
  judge_restarts(records, incarnations, judgement);
  if (options.succeeded) judge_status(incarnations.rbegin()->second, options, judgement);
}

}  // namespace halyard::check
