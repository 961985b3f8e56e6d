// Was everyone who depended on a failed process told in time, and did everyone else keep running?
#include <fmt/format.h>

#include <algorithm>

#include "check/fault_scope.h"
#include "check/judge.h"

namespace halyard::check {
namespace {

using Kind = Event::Kind;

// How long a process may take to get back into a call, once it has stopped computing or has been woken.
constexpr double kReturnSeconds = 0.5;

// Such a call depends on its target alone.
bool is_one_sided(const Event& told) {
  return told.call == "put" || told.call == "get" || told.call == "atomic" || told.call == "quiet";
}

class AnswerJudge {
 public:
  AnswerJudge(const Records& records, const Terms& terms, const Fault& fault, Judgement& judgement)
      : records_(records), fault_(fault), start_(fault.at - terms.skew), judgement_(judgement), answer_{fault} {}

  Answer judge();

 private:
  // Later than the 3 s for a process that could make no call.
  struct Deadline {
    UnixTime time;
    bool struck_down = false;  // at that time, by another fault; so it need never be told
  };

  void judge_victim(const ProcessLog& life);
  void judge_member(const ProcessLog& life);
  void judge_stickiness(const ProcessLog& life);
  void judge_bystanders(const std::vector<const ProcessLog*>& group);
  void time_recovery(const ProcessLog& life, UnixTime told);

  const Event* find_answer(const ProcessLog& life) const;
  Deadline deadline_of(const ProcessLog& life) const;
  // No verdict can reach those that such a cut hits. They have 3 s from its start, to find that they are out.
  bool cut_off_since(const Fault& other) const {
    return other.kind == Fault::Kind::kCut && other.at > fault_.at && fails_all(other);
  }
  bool was_away(const ProcessLog& life, UnixTime told) const;
  bool alive_at_start(const ProcessLog& life) const;
  void violate(std::string promise, const ProcessLog& life, std::string_view what) {
    judgement_.violations.push_back(
        {std::move(promise), fmt::format("{} at {:.3f}: {} {}", fault_.name, fault_.at, describe(life.process), what)});
  }

  const Records& records_;
  const Fault& fault_;
  UnixTime start_;
  Judgement& judgement_;
  Answer answer_;
};

Answer AnswerJudge::judge() {
  if (!must_fail(fault_)) return answer_;
  std::map<int, std::vector<const ProcessLog*>> bystanders;  // by group
  for (const ProcessLog& life : records_.lives) {
    if (!alive_at_start(life)) continue;
    const Event& joined = *life.first(Kind::kJoined);
    const bool hit = hits(fault_, life);
    if (hit) judge_victim(life);
    if (!touches_group(fault_, joined)) bystanders[joined.group.first].push_back(&life);
    if (breaks_group(fault_, joined) && (!hit || fault_.kind == Fault::Kind::kCut)) judge_member(life);
  }
  for (const auto& [first, group] : bystanders) judge_bystanders(group);
  return answer_;
}

// A process that was killed leaves no last event, so its end is told by the fault that hit it.
bool AnswerJudge::alive_at_start(const ProcessLog& life) const {
  const Event* joined = life.first(Kind::kJoined);
  if (!joined || joined->time > fault_.at) return false;
  if (life.events.back().time >= fault_.at) return true;
  return !life.first(Kind::kEnded) && std::ranges::none_of(records_.faults, [&](const Fault& earlier) {
    return earlier.at < fault_.at && must_fail(earlier) && hits(earlier, life);
  });
}

// It is killed, or finds that it is out.
void AnswerJudge::judge_victim(const ProcessLog& life) {
  if (!fails_all(fault_)) return;
  const Event* ended = life.first(Kind::kEnded);
  const Event* told = life.first(Kind::kTold, start_);
  const UnixTime limit = fault_.until + kAnswerSeconds;
  const bool worked_on = life.traffic && !life.traffic->empty() && life.traffic->back().time > limit;
  if (worked_on || life.first(Kind::kResumed, limit) || (ended && ended->ending == Event::Ending::kFinished))
    violate("Fencing", life, "should have failed, and carried on");
  else if (told && told->time > limit && !life.first(Kind::kComputed, fault_.at))
    violate("Answer", life, fmt::format("was told only {:.3f} s after the fault had ended", told->time - fault_.until));
}

// A call that depends on this victim, and brings news of a later fault, has not answered this one. A process that
// enters recover for another fault may have taken this one in with it; but if that recover then fails naming this
// victim, only that is the answer.
const Event* AnswerJudge::find_answer(const ProcessLog& life) const {
  const auto names_victim = [&](const Event& told) {
    return told.cause != kRecoveringCause && hits(fault_, told.process, 0);
  };
  const auto of_a_later_fault = [&](const Event& told) {
    return told.cause != kRecoveringCause && !is_one_sided(told) &&
           std::ranges::any_of(records_.faults, [&](const Fault& later) {
             return later.at > fault_.at && later.at <= told.time && may_fail(later) && hits(later, told.process, 0);
           });
  };
  const Event* answer = nullptr;
  bool first = true;
  for (const Event& event : life.events) {
    if (answer && (event.kind == Kind::kResumed || !fault_.process)) break;
    if (event.time < start_ || (event.kind != Kind::kTold && event.kind != Kind::kRecovering)) continue;
    if (event.kind == Kind::kTold && names_victim(event)) return &event;
    if (!answer && (event.kind == Kind::kTold ? !of_a_later_fault(event) : first)) answer = &event;
    first = false;
  }
  return answer;
}

AnswerJudge::Deadline AnswerJudge::deadline_of(const ProcessLog& life) const {
  Deadline deadline{fault_.at + kAnswerSeconds};
  for (const Event& event : life.events) {
    if (event.kind == Kind::kComputed && event.began < deadline.time && event.time > fault_.at)
      deadline.time = std::max(deadline.time, event.time + kReturnSeconds);
  }
  for (const Fault& other : records_.faults) {
    if (other.at > deadline.time || other.until < start_ || !hits(other, life)) continue;
    if (other.kind == Fault::Kind::kCut) {
      if (cut_off_since(other)) deadline.time = std::max(deadline.time, other.at + kAnswerSeconds);
    } else if (must_fail(other)) {
      return {other.at, true};
    } else {
      deadline.time = std::max(deadline.time, other.until + kReturnSeconds);
    }
  }
  return deadline;
}

void AnswerJudge::judge_member(const ProcessLog& life) {
  judge_stickiness(life);
  const Deadline deadline = deadline_of(life);
  const Event* answer = find_answer(life);
  const bool late = !answer || answer->time > deadline.time;
  if (late && deadline.struck_down) return;
  if (!answer) {
    const Event* ended = life.first(Kind::kEnded);
    if (!ended || ended->time > deadline.time) violate("Answer", life, "was never told");
    return;
  }

  const double delay = answer->time - fault_.at;
  if (late) violate("Answer", life, fmt::format("was told after {:.3f} s", delay));
  if (late || !was_away(life, answer->time)) answer_.slowest = std::max(answer_.slowest, delay);
  ++answer_.answered;
  ++answer_.calls[answer->kind == Kind::kTold ? answer->call : "recover"];
  time_recovery(life, answer->time);
}

// Whether it computed, was paused or was cut off at some time between the fault and its answer.
bool AnswerJudge::was_away(const ProcessLog& life, UnixTime told) const {
  const Event* computed = life.first(Kind::kComputed, fault_.at);
  return (computed && computed->time <= told) || std::ranges::any_of(records_.faults, [&](const Fault& other) {
           const bool absence = other.kind == Fault::Kind::kPause || cut_off_since(other);
           return absence && other.at < told && other.until > fault_.at && hits(other, life);
         });
}

void AnswerJudge::judge_stickiness(const ProcessLog& life) {
  for (const Event& event : life.events) {
    const bool covers = event.began <= fault_.at && event.time >= fault_.at + kAnswerSeconds;
    if (event.kind == Kind::kComputed && covers && !event.passed.empty())
      violate("Answer", life, "computed all through it, and its next call succeeded");
  }
}

void AnswerJudge::time_recovery(const ProcessLog& life, UnixTime told) {
  const Event* resumed = life.first(Kind::kResumed, told);
  if (!resumed || resumed->time - fault_.at <= answer_.running_again) return;
  answer_.running_again = resumed->time - fault_.at;
  for (const ProcessLog& other : records_.lives) {
    const Event* joined = other.first(Kind::kJoined, start_);
    if (joined && joined->time <= resumed->time && touches_group(fault_, *joined))
      answer_.replaced = std::max(answer_.replaced.value_or(0), joined->time - fault_.at);
  }
}

// A verdict on a silent rank takes 2 s, so a group that waited for one would read nothing in this window.
void AnswerJudge::judge_bystanders(const std::vector<const ProcessLog*>& group) {
  const UnixTime from = fault_.at + 0.5;
  const UnixTime to = fault_.at + 2;
  const Event& joined = *group.front()->first(Kind::kJoined);
  if (std::ssize(group) < joined.group.size()) return;
  const auto has_its_own = [&](const Fault& other) {
    return other.at < to && other.until + kAnswerSeconds > from && touches_group(other, joined);
  };
  if (std::ranges::any_of(records_.faults, has_its_own)) return;

  for (const ProcessLog* life : group) {
    const auto held_up = [&](const Event& e) { return e.kind == Kind::kComputed && e.began < to && e.time > from; };
    if (!life->traffic || std::ranges::any_of(life->events, held_up)) return;
    const auto next = std::ranges::lower_bound(*life->traffic, from, {}, &Entry::time);
    if (next == life->traffic->end() || next->time <= to) return;  // it had finished, or it worked
  }
  violate("Groups", *group.front(), "and the rest of its group stood still, though the fault was in another");
}

}  // namespace

void judge_answers(const Records& records, const Terms& terms, Judgement& judgement) {
  for (const Fault& fault : records.faults)
    judgement.answers.push_back(AnswerJudge(records, terms, fault, judgement).judge());
}

}  // namespace halyard::check
