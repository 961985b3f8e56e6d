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
// Silence is counted from a victim's last heartbeat. So of two faults within one heartbeat period, the later may be
// found first, and a call returns only one error.
constexpr double kSimultaneousSeconds = 0.2;

// Such a call depends on its target alone.
bool is_one_sided(const Event& told) {
  return told.call == "put" || told.call == "get" || told.call == "atomic" || told.call == "quiet";
}

bool enters_recovery(const Event& event) { return event.kind == Kind::kRecovering || event.kind == Kind::kRestoring; }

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
  void time_recovery(const ProcessLog& log, UnixTime told);

  bool victim_was_restarted_in_time() const;
  const Event* find_answer(const ProcessLog& log) const;
  Deadline deadline_of(const ProcessLog& log) const;
  bool was_away(const ProcessLog& log, UnixTime told) const;
  bool was_restoring(const ProcessLog& log) const;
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
  for (const ProcessLog& log : records_.logs) {
    if (!is_alive(records_, log, fault_.at)) continue;
    const Event& joined = *log.first(Kind::kJoined);
    const bool hit = hits(fault_, log);
    if (hit) judge_victim(log);
    if (breaks_group(fault_, joined) && (!hit || fault_.kind == Fault::Kind::kCut)) judge_member(log);
  }
  return answer_;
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

// This shows that the failure was found in time, since a replacement is started only after that.
bool AnswerJudge::victim_was_restarted_in_time() const {
  return std::ranges::any_of(records_.logs, [&](const ProcessLog& next) {
    const UnixTime started = next.events.front().time;
    return started > fault_.at && started <= fault_.at + kAnswerSeconds &&
           std::ranges::any_of(records_.logs, [&](const ProcessLog& victim) {
             return victim.process.rank == next.process.rank && is_alive(records_, victim, fault_.at) &&
                    hits(fault_, victim);
           });
  });
}

// A call that depends on this victim, and brings news of a later fault, has not answered this one. A process that
// enters recover for another fault may have taken this one in with it; but if that recover then fails naming this
// victim, only that is the answer.
const Event* AnswerJudge::find_answer(const ProcessLog& log) const {
  const auto names_victim = [&](const Event& told) {
    return told.cause != kRecoveringCause && hits(fault_, told.process, 0);
  };
  // No group resumes before it knows of all its failures, and has had them replaced.
  const auto may_stand_for_both = [&](const Event& told) {
    return log.first(Kind::kResumed, told.time) && victim_was_restarted_in_time();
  };
  const auto of_a_later_fault = [&](const Event& told) {
    return told.cause != kRecoveringCause && !is_one_sided(told) &&
           std::ranges::any_of(records_.faults, [&](const Fault& later) {
             return later.at > fault_.at + (may_stand_for_both(told) ? kSimultaneousSeconds : 0) &&
                    later.at <= told.time && may_fail(later) && hits(later, told.process, 0);
           });
  };
  const Event* answer = nullptr;
  bool first = true;
  for (const Event& event : log.events) {
    if (answer && (event.kind == Kind::kResumed || !fault_.process)) break;
    if (event.time < start_ || (event.kind != Kind::kTold && !enters_recovery(event))) continue;
    if (event.kind == Kind::kTold && names_victim(event)) return &event;
    if (!answer && (event.kind == Kind::kTold ? !of_a_later_fault(event) : first)) answer = &event;
    first = false;
  }
  return answer;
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

// The contract lets a call wait if its purpose is to wait for replacements, as that of halyard_checkpoint_loop is.
bool AnswerJudge::was_restoring(const ProcessLog& log) const {
  const auto after = std::ranges::upper_bound(log.events, fault_.at, {}, &Event::time);
  return after != log.events.begin() && std::prev(after)->kind == Kind::kRestoring;
}

void AnswerJudge::judge_member(const ProcessLog& log) {
  if (was_restoring(log)) return time_recovery(log, fault_.at);
  judge_stickiness(log);
  const Deadline deadline = deadline_of(log);
  const Event* answer = find_answer(log);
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
  ++answer_.calls[answer->kind == Kind::kTold ? answer->call : "recover"];
  time_recovery(log, answer->time);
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

void AnswerJudge::time_recovery(const ProcessLog& log, UnixTime told) {
  const Event* resumed = log.first(Kind::kResumed, told);
  if (!resumed || resumed->time - fault_.at <= answer_.running_again) return;
  answer_.running_again = resumed->time - fault_.at;
  for (const ProcessLog& other : records_.logs) {
    const Event* joined = other.first(Kind::kJoined, start_);
    if (joined && joined->time <= resumed->time && touches_group(fault_, *joined))
      answer_.replaced = std::max(answer_.replaced.value_or(0), joined->time - fault_.at);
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
