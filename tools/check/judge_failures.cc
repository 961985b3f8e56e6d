// Was every failure that was reported a true one, and is every process's end accounted for?
#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "check/fault_scope.h"
#include "check/judge.h"

namespace halyard::check {
namespace {

using Kind = Event::Kind;
using Ending = Event::Ending;

// These calls involve the whole job, whatever the caller's group.
bool spans_job(const Event& told) {
  return told.call == "init" || told.call == "set_up" || told.call == "part" || told.call == "finalize";
}

class FailureJudge {
 public:
  FailureJudge(const Records& records, const JudgeOptions& options, Judgement& judgement);

  void judge_reports(const ProcessLog& log);
  void judge_claims();
  void judge_end(const ProcessLog& log);

 private:
  // The earliest report that a process had failed.
  struct Claim {
    UnixTime time = std::numeric_limits<UnixTime>::max();
    std::string source;
  };

  void claim(const Process& process, UnixTime time, std::string source);
  bool explained(const Process& process, UnixTime started, UnixTime time) const;
  bool may_have_been_ended(const ProcessLog& log) const;
  bool has_left(const Process& process, UnixTime time) const;
  bool was_hit_while_rejoining(const Process& process, UnixTime time) const;
  bool was_hit_while_starting(const Process& process, UnixTime time) const;
  bool may_have_left_unrecorded(const ProcessLog& witness, const Event& told) const;
  void judge_closing(const ProcessLog& log, UnixTime time, std::string_view source);
  bool was_sent_home(const ProcessLog& log) const;
  bool was_sent_home_while_starting(const ProcessLog& log) const;
  bool was_job_hit(UnixTime from, UnixTime to) const;

  const Records& records_;
  const JudgeOptions& options_;
  Judgement& judgement_;
  std::multimap<int, const ProcessLog*> logs_;  // by rank
  std::map<Process, Claim> claims_;
  UnixTime abandoned_ = std::numeric_limits<UnixTime>::max();  // when a survivor first gave up, dooming the job
};

FailureJudge::FailureJudge(const Records& records, const JudgeOptions& options, Judgement& judgement)
    : records_(records), options_(options), judgement_(judgement) {
  for (const ProcessLog& log : records.logs) {
    logs_.emplace(log.process.rank, &log);
    const Event* ended = log.first(Kind::kEnded);
    if (ended && ended->ending == Ending::kGaveUp && log.first(Kind::kResumed) && !log.first(Kind::kJoined)->recovers)
      abandoned_ = std::min(abandoned_, ended->time);
  }
  // The launcher may then end the other ranks, but not before they have had their answer.
  if (judgement.ran_out_of_restarts) abandoned_ = std::min(abandoned_, records.faults.back().at + kAnswerSeconds);
}

void FailureJudge::claim(const Process& process, UnixTime time, std::string source) {
  if (Claim& first = claims_[process]; time < first.time) first = {time, std::move(source)};
}

// Whether a fault accounts for that process being reported as failed. A cut that it survived counts only for 3 s more.
bool FailureJudge::explained(const Process& process, UnixTime started, UnixTime time) const {
  return std::ranges::any_of(records_.faults, [&](const Fault& fault) {
    const bool in_time = time <= fault.until + kAnswerSeconds || (fails_all(fault) && started < fault.at);
    return may_fail(fault) && hits(fault, process, started) && time >= fault.at - options_.skew && in_time;
  });
}

// Whether a fault may have ended it where its record stops.
bool FailureJudge::may_have_been_ended(const ProcessLog& log) const {
  return std::ranges::any_of(records_.faults, [&](const Fault& fault) {
    return may_fail(fault) && hits(fault, log) && log.last_time() <= fault.until + kAnswerSeconds;
  });
}

// A process that never joined may still have been given an incarnation, so it matches any of its rank.
bool FailureJudge::has_left(const Process& process, UnixTime time) const {
  const auto [begin, end] = logs_.equal_range(process.rank);
  return std::any_of(begin, end, [&](const auto& item) {
    const ProcessLog& log = *item.second;
    const Event* left = log.first(log.first(Kind::kRecovering) ? Kind::kRecovering : Kind::kEnded);
    const bool may_be_it = log.process == process || log.process.incarnation < 0;
    return may_be_it && left && left->time <= time + options_.skew;
  });
}

// Every survivor leaves once a fault has ended its incarnation, and a host that judges alone lacks the others' records.
bool FailureJudge::may_have_left_unrecorded(const ProcessLog& witness, const Event& told) const {
  const Event* joined = witness.first(Kind::kJoined);
  if (!joined || !joined->recovers || told.cause != "exited" || logs_.contains(told.process.rank)) return false;
  return std::ranges::any_of(records_.faults, [&](const Fault& fault) {
    return may_fail(fault) && fault.process && fault.process->incarnation == told.process.incarnation &&
           fault.process->rank != told.process.rank && told.time >= fault.at - options_.skew &&
           told.time <= fault.until + kAnswerSeconds;
  });
}

// Such a fault is recorded against the incarnation that the process had left, and may fail the one that it was joining.
bool FailureJudge::was_hit_while_rejoining(const Process& process, UnixTime time) const {
  const ProcessLog* before = predecessor_of(records_, process);
  const Event* left = before ? before->first(Kind::kRecovering) : nullptr;
  const bool is_unrecorded_start = process.host < 0 && !logs_.contains(process.rank);  // at a host that judges alone
  return std::ranges::any_of(records_.faults, [&](const Fault& fault) {
    const bool is_hit = left ? hits(fault, *before) && fault.until >= left->time
                             : is_unrecorded_start && fault.process == Process{process.rank, process.incarnation - 1};
    return may_fail(fault) && is_hit && time >= fault.at - options_.skew && time <= fault.until + kAnswerSeconds;
  });
}

// The report of a failed start names no host, so that comes from the logs that may be the process's own.
bool FailureJudge::was_hit_while_starting(const Process& process, UnixTime time) const {
  const auto [begin, end] = logs_.equal_range(process.rank);
  return process.host < 0 && std::any_of(begin, end, [&](const auto& item) {
           const ProcessLog& log = *item.second;
           const bool may_be_it = log.process == process || log.process.incarnation < 0;
           return may_be_it && std::ranges::any_of(records_.faults, [&](const Fault& fault) {
                    return may_fail(fault) && hits(fault, log) && time >= fault.at - options_.skew &&
                           time <= fault.until + kAnswerSeconds;
                  });
         });
}

bool FailureJudge::was_job_hit(UnixTime from, UnixTime to) const {
  return std::ranges::any_of(records_.faults, [&](const Fault& fault) {
    return may_fail(fault) && fault.at - options_.skew <= to && fault.until + kAnswerSeconds >= from;
  });
}

// The job restarts for a guest as soon as its own host, or a spare, has come. A new fault may take that away again.
bool FailureJudge::was_sent_home(const ProcessLog& log) const {
  const Event* joined = log.first(Kind::kJoined);
  const ProcessLog* next = joined && joined->is_guest ? successor_of(records_, log.process) : nullptr;
  if (!next) return false;
  const Event& arrived = *next->first(Kind::kJoined);
  return !arrived.is_guest || std::ranges::any_of(records_.faults, [&](const Fault& fault) {
    return may_fail(fault) && fault.at > joined->time && fault.at < arrived.time;
  });
}

// One that has not joined does not know that it is a guest. It was one if its rank's next process is at home elsewhere.
bool FailureJudge::was_sent_home_while_starting(const ProcessLog& log) const {
  std::map<UnixTime, const Event*> joinings;  // by the process's start
  for (auto [item, end] = logs_.equal_range(log.process.rank); item != end; ++item)
    joinings[item->second->events.front().time] = item->second->first(Kind::kJoined);
  const auto next = joinings.upper_bound(log.events.front().time);
  const Event* arrived = next == joinings.end() ? nullptr : next->second;
  return arrived && !arrived->is_guest && log.process.host >= 0 && arrived->process.host != log.process.host;
}

// An error for lack of a majority is a report of the caller's own failure, though it names a rank that is out of reach.
// So is an unconfirmed one, if the caller then goes out.
void FailureJudge::judge_reports(const ProcessLog& log) {
  const Event* told = log.first(Kind::kTold);
  if (!told) return;
  const bool went_out = log.ending() == Ending::kOut;
  const bool is_own = told->cause == "no majority" || told->process.rank == log.process.rank ||
                      (told->cause == "unconfirmed" && went_out);
  const std::string source = fmt::format("{} was told in {}: {}", describe(log.process), told->call, told->message);
  if (is_own || went_out) claim(log.process, told->time, source);
  if (is_own) return;
  if (told->process.rank < 0) return judge_closing(log, told->time, source);
  if (!may_have_left_unrecorded(log, *told)) claim(told->process, told->time, source);
  const Event* joined = log.first(Kind::kJoined);
  if (!spans_job(*told) && !joined->recovers && !joined->group.contains(told->process.rank))
    judgement_.violations.push_back({"Apart", source + ", but that rank is in another group"});
}

// The news that the incarnation has ended names nobody, and may outrun the verdict.
void FailureJudge::judge_closing(const ProcessLog& log, UnixTime time, std::string_view source) {
  const auto gives_a_cause = [&](const ProcessLog& other) {
    const Event* told = other.first(Kind::kTold);
    return other.process.incarnation == log.process.incarnation &&
           ((told && told->process.rank >= 0) || was_sent_home(other));
  };
  if (!was_job_hit(log.events.front().time, time) && std::ranges::none_of(records_.logs, gives_a_cause))
    judgement_.false_failures.push_back(fmt::format("nothing had happened, yet at {:.3f} {}", time, source));
}

void FailureJudge::judge_claims() {
  for (const auto& [process, claim] : claims_) {
    const ProcessLog* log = nullptr;
    for (auto [item, end] = logs_.equal_range(process.rank); item != end; ++item)
      if (item->second->process == process) log = item->second;
    if (explained(process, log ? log->events.front().time : 0, claim.time) || has_left(process, claim.time)) continue;
    if (claim.time > abandoned_ || was_hit_while_rejoining(process, claim.time) || (log && was_sent_home(*log)))
      continue;
    if (was_hit_while_starting(process, claim.time)) continue;
    judgement_.false_failures.push_back(
        fmt::format("nothing had happened to {}, yet at {:.3f} {}", describe(process), claim.time, claim.source));
  }
}

// A fault anywhere in the job fails a start, and its launchers then end the processes that have not joined.
void FailureJudge::judge_end(const ProcessLog& log) {
  const auto violate = [&](std::string promise, std::string_view what) {
    judgement_.violations.push_back({std::move(promise), fmt::format("{} {}", describe(log.process), what)});
  };
  const bool doomed = abandoned_ != std::numeric_limits<UnixTime>::max();
  if (!log.first(Kind::kJoined) && was_job_hit(log.events.front().time, log.last_time() + kAnswerSeconds)) return;
  const Ending ending = log.ending();
  if (ending == Ending::kNone && !log.first(Kind::kJoined) && was_sent_home_while_starting(log)) return;
  if (ending == Ending::kError) violate("Answer", "failed in " + log.first(Kind::kEnded)->message);
  if ((ending != Ending::kNone && ending != Ending::kNoReplacement) || doomed || may_have_been_ended(log) ||
      was_sent_home(log))
    return;
  if (ending == Ending::kNone)
    violate("Answer", "crashed, hung or was killed, though no fault hit it");
  else
    violate("Restarts", "had restarts left, but failed in " + log.first(Kind::kEnded)->message);
}

}  // namespace

void judge_failures(const Records& records, const JudgeOptions& options, Judgement& judgement) {
  FailureJudge judge(records, options, judgement);
  for (const ProcessLog& log : records.logs) {
    judge.judge_reports(log);
    judge.judge_end(log);
  }
  judge.judge_claims();
}

}  // namespace halyard::check
