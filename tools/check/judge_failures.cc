// Was every failure that was reported a true one, and is every process's end accounted for?
#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>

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
  bool group_was_hurt(const Range& group, UnixTime from, UnixTime to) const;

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
    if (ended && ended->ending == Ending::kGaveUp && log.first(Kind::kResumed))
      abandoned_ = std::min(abandoned_, ended->time);
  }
  // The launcher may then end the other ranks, but not before they have had their answer.
  for (const Fault& fault : records.faults)
    if (fault.out_of_restarts) abandoned_ = std::min(abandoned_, fault.at + kAnswerSeconds);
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
  UnixTime last = log.events.back().time;
  if (log.traffic && !log.traffic->empty()) last = std::max(last, log.traffic->back().time);
  return std::ranges::any_of(records_.faults, [&](const Fault& fault) {
    return may_fail(fault) && hits(fault, log) && last <= fault.until + kAnswerSeconds;
  });
}

// A process that never joined may still have been given an incarnation, so it matches any of its rank.
bool FailureJudge::has_left(const Process& process, UnixTime time) const {
  const auto [begin, end] = logs_.equal_range(process.rank);
  return std::any_of(begin, end, [&](const auto& item) {
    const ProcessLog& log = *item.second;
    const Event* ended = log.first(Kind::kEnded);
    const bool may_be_it = log.process == process || log.process.incarnation < 0;
    return may_be_it && ended && ended->time <= time + options_.skew;
  });
}

bool FailureJudge::group_was_hurt(const Range& group, UnixTime from, UnixTime to) const {
  const auto begin = logs_.lower_bound(group.first);
  const auto end = logs_.upper_bound(group.last);
  const bool all_on_record =
      std::count_if(begin, end, [](const auto& item) { return item.second->process.incarnation == 0; }) == group.size();
  return !all_on_record || std::any_of(begin, end, [&](const auto& item) {
    return std::ranges::any_of(item.second->events, [&](const Event& event) {
      const bool real = event.kind == Kind::kJoined || (event.kind == Kind::kTold && event.cause != kRecoveringCause);
      return real && event.time >= from && event.time <= to;
    });
  });
}

// An error for lack of a majority is a report of the caller's own failure, though it names a rank that is out of reach.
// So is an unconfirmed one, if the caller then goes out.
void FailureJudge::judge_reports(const ProcessLog& log) {
  const Event* joined = log.first(Kind::kJoined);
  const Event* ended = log.first(Kind::kEnded);
  UnixTime epoch_start = 0;
  for (auto event = log.events.begin(); event != log.events.end(); ++event) {
    if (event->kind == Kind::kResumed) epoch_start = static_cast<double>(event->epoch) / 1e6;
    if (event->kind != Kind::kTold) continue;
    const bool is_last =
        std::none_of(event + 1, log.events.end(), [](const Event& e) { return e.kind == Kind::kTold; });
    const bool went_out = is_last && ended && ended->ending == Ending::kOut;
    const bool is_own = event->cause == "no majority" || event->process.rank == log.process.rank ||
                        (event->cause == "unconfirmed" && went_out);
    const std::string source = fmt::format("{} was told in {}: {}", describe(log.process), event->call, event->message);
    if (is_own || went_out) claim(log.process, event->time, source);
    if (is_own) continue;
    if (event->cause == kRecoveringCause) {
      const bool has_a_cause =
          spans_job(*event) || group_was_hurt(joined->group, epoch_start - options_.skew, event->time + kAnswerSeconds);
      if (!has_a_cause) judgement_.false_failures.push_back(fmt::format("at {:.3f} {}", event->time, source));
    } else {
      claim(event->process, event->time, source);
      if (!spans_job(*event) && !joined->group.contains(event->process.rank))
        judgement_.violations.push_back({"Apart", source + ", but that rank is in another group"});
    }
  }
}

void FailureJudge::judge_claims() {
  for (const auto& [process, claim] : claims_) {
    UnixTime started = 0;
    for (auto [item, end] = logs_.equal_range(process.rank); item != end; ++item)
      if (item->second->process == process) started = item->second->events.front().time;
    if (explained(process, started, claim.time) || has_left(process, claim.time) || claim.time > abandoned_) continue;
    judgement_.false_failures.push_back(
        fmt::format("nothing had happened to {}, yet at {:.3f} {}", describe(process), claim.time, claim.source));
  }
}

void FailureJudge::judge_end(const ProcessLog& log) {
  const Event* ended = log.first(Kind::kEnded);
  const bool doomed = abandoned_ != std::numeric_limits<UnixTime>::max();
  if (!ended && !may_have_been_ended(log) && !doomed) {
    judgement_.violations.push_back(
        {"Answer", fmt::format("{} crashed, hung or was killed, though no fault hit it", describe(log.process))});
  }
  const bool could_not_join = !log.first(Kind::kJoined) && may_have_been_ended(log);
  if (ended && ended->ending == Ending::kError && !could_not_join)
    judgement_.violations.push_back({"Answer", fmt::format("{} failed in {}", describe(log.process), ended->message)});
}

// A rank is given up exactly when no restart is left for it.
void judge_restarts(const Records& records, Judgement& judgement) {
  const auto last = std::ranges::find_if(records.faults, &Fault::out_of_restarts);
  const bool ran_out = last != records.faults.end();
  for (const ProcessLog& log : records.logs) {
    const Event* ended = log.first(Kind::kEnded);
    if (ended && ended->ending == Ending::kNoReplacement && (!ran_out || ended->time < last->at))
      judgement.violations.push_back(
          {"Restarts", fmt::format("restarts were left, but {} failed in {}", describe(log.process), ended->message)});
    if (ran_out && last->process && log.process.rank == last->process->rank && log.process > *last->process)
      judgement.violations.push_back(
          {"Restarts", fmt::format("{} joined though no restart was left", describe(log.process))});
  }
}

// Membership gives each incarnation to one process, so two spares that both took a rank would show here.
void judge_identities(const Records& records, Judgement& judgement) {
  std::set<Process> joined;
  for (const ProcessLog& log : records.logs)
    if (log.process.incarnation >= 0 && !joined.insert(log.process).second)
      judgement.violations.push_back({"Spares", fmt::format("two processes joined as {}", describe(log.process))});
}

}  // namespace

void judge_failures(const Records& records, const JudgeOptions& options, Judgement& judgement) {
  FailureJudge judge(records, options, judgement);
  for (const ProcessLog& log : records.logs) {
    judge.judge_reports(log);
    judge.judge_end(log);
  }
  judge.judge_claims();
  judge_identities(records, judgement);
  judge_restarts(records, judgement);
}

}  // namespace halyard::check
