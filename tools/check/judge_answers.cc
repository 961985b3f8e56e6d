// Was everyone who depended on a failed process told in time?
#include <fmt/format.h>

#include <algorithm>

#include "check/fault_scope.h"
#include "check/judge.h"
#include "check/phase.h"

namespace halyard::check {
namespace {

using Kind = Event::Kind;

// How long a process may take to get back into a call, once it has stopped computing or has been woken.
constexpr double kReturnSeconds = 0.5;

// A process that is waiting for the disk of its records at the deadline, or was just before, must first get back.
UnixTime after_disk_waits(const ProcessLog& log, UnixTime deadline) {
  for (const DiskWait& wait : log.disk_waits)
    if (wait.began < deadline) deadline = std::max(deadline, wait.ended + kReturnSeconds);
  return deadline;
}

class AnswerJudge {
 public:
  AnswerJudge(const Records& records, const JudgeOptions& options, const Fault& fault, Judgement& judgement)
      : records_(records), fault_(fault), start_(fault.at - options.skew), judgement_(judgement), answer_{fault} {}

  Answer judge();

 private:
  // Later than the 3 s for a process that could make no call.
  struct Deadline {
    UnixTime time;
    bool failed_too = false;  // another fault failed the process at that time, so it need never be told
  };

  void judge_victim(const ProcessLog& log);
  void judge_member(const ProcessLog& log);
  void judge_stickiness(const ProcessLog& log);
  void time_restart(int64_t failed);

  void judge_incarnation(const std::vector<const ProcessLog*>& members);
  Deadline deadline_of(const ProcessLog& log) const;
  bool was_away(const ProcessLog& log, UnixTime told) const;
  void violate(std::string promise, const ProcessLog& log, std::string_view what) {
    judgement_.violations.push_back(
        {std::move(promise), fmt::format("{} at {:.3f}: {} {}", fault_.name, fault_.at, describe(log.process), what)});
  }

  const Records& records_;
  const Fault& fault_;
  UnixTime start_;
  Judgement& judgement_;
  Answer answer_;
};

Answer AnswerJudge::judge() {
  if (!must_fail(fault_)) return answer_;
  std::map<int64_t, std::vector<const ProcessLog*>> alive;  // by incarnation
  for (const ProcessLog& log : records_.logs)
    if (is_alive(records_, log, fault_.at)) alive[log.process.incarnation].push_back(&log);
  for (const auto& [incarnation, members] : alive)
    if (!fault_.process || fault_.process->incarnation == incarnation) judge_incarnation(members);
  if (!answer_.calls.empty()) time_restart(fault_.process ? fault_.process->incarnation : alive.rbegin()->first);
  return answer_;
}

// With restarts, every member must be told of any group's failure.
void AnswerJudge::judge_incarnation(const std::vector<const ProcessLog*>& members) {
  const bool is_hit = std::ranges::any_of(members, [&](const ProcessLog* log) { return hits(fault_, *log); });
  // The ranks of a host may all be guests elsewhere.
  if (!is_hit && std::ssize(members) == members.front()->first(Kind::kJoined)->job_size) return;
  const auto is_broken = [&](const ProcessLog* log) { return breaks_group(fault_, *log->first(Kind::kJoined)); };
  const bool is_over = members.front()->first(Kind::kJoined)->recovers &&
                       ((is_hit && fails_all(fault_)) || std::ranges::any_of(members, is_broken));
  for (const ProcessLog* log : members) {
    const bool hit = hits(fault_, *log);
    if (hit) judge_victim(*log);
    if ((is_over || is_broken(log)) && (!hit || fault_.kind == Fault::Kind::kCut)) judge_member(*log);
  }
}

// A process that the fault must fail is either killed, or is told that it has been evicted.
void AnswerJudge::judge_victim(const ProcessLog& log) {
  if (!fails_all(fault_)) return;
  const Event* ended = log.first(Kind::kEnded);
  const Event* told = log.first(Kind::kTold, start_);
  const UnixTime limit = fault_.until + kAnswerSeconds;
  const bool worked_on = log.traffic && !log.traffic->empty() && log.traffic->back().time > limit;
  if (worked_on || log.first(Kind::kResumed, limit) || (ended && ended->ending == Event::Ending::kFinished))
    violate("Fencing", log, "should have failed, and carried on");
  else if (told && told->time > after_disk_waits(log, limit) && !log.first(Kind::kComputed, fault_.at))
    violate("Answer", log, fmt::format("was told only {:.3f} s after the fault had ended", told->time - fault_.until));
}

AnswerJudge::Deadline AnswerJudge::deadline_of(const ProcessLog& log) const {
  Deadline deadline{fault_.at + kAnswerSeconds};
  for (const Event& event : log.events) {
    if (event.kind == Kind::kComputed && event.began < deadline.time && event.time > fault_.at)
      deadline.time = std::max(deadline.time, event.time + kReturnSeconds);
  }
  deadline.time = after_disk_waits(log, deadline.time);
  for (const Fault& other : records_.faults) {
    if (other.kind == Fault::Kind::kCut) continue;  // its victims can still make calls
    if (other.at > deadline.time || other.until < start_ || !hits(other, log)) continue;
    if (must_fail(other) || other.kind == Fault::Kind::kDrain) return {other.at, true};
    deadline.time = after_disk_waits(log, std::max(deadline.time, other.until + kReturnSeconds));
  }
  return deadline;
}

// A process leaves its incarnation at its first error, whichever fault that names. It then makes no call but
// halyard_rejoin, whose purpose is to wait.
void AnswerJudge::judge_member(const ProcessLog& log) {
  const Event* answer = log.first(Kind::kTold);
  if (answer && answer->time < start_) {
    if (log.first(Kind::kRecovering)) ++answer_.calls["recover"];
    return;
  }
  judge_stickiness(log);
  const Deadline deadline = deadline_of(log);
  const bool late = !answer || answer->time > deadline.time;
  if (late && deadline.failed_too) return;
  if (!answer) {
    const Event* ended = log.first(Kind::kEnded);
    if (!ended || ended->time > deadline.time) violate("Answer", log, "was never told");
    return;
  }

  const double delay = answer->time - fault_.at;
  if (late) violate("Answer", log, fmt::format("was told after {:.3f} s", delay));
  if (late || !was_away(log, answer->time)) answer_.slowest = std::max(answer_.slowest, delay);
  ++answer_.answered;
  ++answer_.calls[answer->call];
}

// Whether it computed, waited for its disk or was paused at some time between the fault and its answer.
bool AnswerJudge::was_away(const ProcessLog& log, UnixTime told) const {
  if (log.waited_for_disk(fault_.at, told)) return true;
  const Event* computed = log.first(Kind::kComputed, fault_.at);
  return (computed && computed->time <= told) || std::ranges::any_of(records_.faults, [&](const Fault& other) {
           return other.kind == Fault::Kind::kPause && other.at < told && other.until > fault_.at && hits(other, log);
         });
}

void AnswerJudge::judge_stickiness(const ProcessLog& log) {
  for (const Event& event : log.events) {
    const bool covers = event.began <= fault_.at && event.time >= fault_.at + kAnswerSeconds;
    if (event.kind == Kind::kComputed && covers && !event.passed.empty())
      violate("Answer", log, "computed all through it, and its next call succeeded");
  }
}

// An incarnation whose start failed does not count.
void AnswerJudge::time_restart(int64_t failed) {
  int64_t next = INT64_MAX;
  for (const ProcessLog& log : records_.logs)
    if (log.process.incarnation > failed && log.first(Kind::kResumed, fault_.at))
      next = std::min(next, log.process.incarnation);
  for (const ProcessLog& log : records_.logs) {
    const Event* resumed = log.first(Kind::kResumed);
    if (log.process.incarnation != next || !resumed) continue;
    answer_.replaced = std::max(answer_.replaced.value_or(0), log.first(Kind::kJoined)->time - fault_.at);
    answer_.running_again = std::max(answer_.running_again.value_or(0), resumed->time - fault_.at);
  }
}

}  // namespace

void judge_answers(const Records& records, const JudgeOptions& options, Judgement& judgement) {
  for (const Fault& fault : records.faults) {
    judgement.answers.push_back(AnswerJudge(records, options, fault, judgement).judge());
    judgement.answers.back().phase = phase_at(records, fault);
  }
}

}  // namespace halyard::check
