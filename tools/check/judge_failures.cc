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
  FailureJudge(const Records& records, const Terms& terms, Judgement& judgement);

  void judge_reports(const ProcessLog& life);
  void judge_claims();
  void judge_end(const ProcessLog& life);

 private:
  // The first that was heard of a process's failure.
  struct Claim {
    UnixTime time = std::numeric_limits<UnixTime>::max();
    std::string source;
  };

  void claim(const Process& process, UnixTime time, std::string source);
  bool explained(const Process& process, UnixTime started, UnixTime time) const;
  bool struck(const ProcessLog& life) const;
  bool has_left(const Process& process, UnixTime time) const;
  bool group_was_hurt(const Range& group, UnixTime from, UnixTime to) const;

  const Records& records_;
  const Terms& terms_;
  Judgement& judgement_;
  std::multimap<int, const ProcessLog*> lives_;  // by rank
  std::map<Process, Claim> claims_;
  UnixTime abandoned_ = std::numeric_limits<UnixTime>::max();  // when a survivor first gave up, dooming the job
};

FailureJudge::FailureJudge(const Records& records, const Terms& terms, Judgement& judgement)
    : records_(records), terms_(terms), judgement_(judgement) {
  for (const ProcessLog& life : records.lives) {
    lives_.emplace(life.process.rank, &life);
    const Event* ended = life.first(Kind::kEnded);
    if (ended && ended->ending == Ending::kGaveUp && life.first(Kind::kResumed))
      abandoned_ = std::min(abandoned_, ended->time);
  }
}

void FailureJudge::claim(const Process& process, UnixTime time, std::string source) {
  if (Claim& first = claims_[process]; time < first.time) first = {time, std::move(source)};
}

// A process that survives a cut is not excused by it for ever.
bool FailureJudge::explained(const Process& process, UnixTime started, UnixTime time) const {
  return std::ranges::any_of(records_.faults, [&](const Fault& fault) {
    const bool in_time = time <= fault.until + kAnswerSeconds || (fails_all(fault) && started < fault.at);
    return may_fail(fault) && hits(fault, process, started) && time >= fault.at - terms_.skew && in_time;
  });
}

// Whether a fault may have ended it where its record stops.
bool FailureJudge::struck(const ProcessLog& life) const {
  UnixTime last = life.events.back().time;
  if (life.traffic && !life.traffic->empty()) last = std::max(last, life.traffic->back().time);
  return std::ranges::any_of(records_.faults, [&](const Fault& fault) {
    return may_fail(fault) && hits(fault, life) && last <= fault.until + kAnswerSeconds;
  });
}

// One that never joined may still have claimed an incarnation.
bool FailureJudge::has_left(const Process& process, UnixTime time) const {
  const auto [begin, end] = lives_.equal_range(process.rank);
  return std::any_of(begin, end, [&](const auto& item) {
    const ProcessLog& life = *item.second;
    const Event* ended = life.first(Kind::kEnded);
    const bool may_be_it = life.process == process || life.process.incarnation < 0;
    return may_be_it && ended && ended->time <= time + terms_.skew;
  });
}

bool FailureJudge::group_was_hurt(const Range& group, UnixTime from, UnixTime to) const {
  const auto begin = lives_.lower_bound(group.first);
  const auto end = lives_.upper_bound(group.last);
  const bool all_on_record =
      std::count_if(begin, end, [](const auto& item) { return item.second->process.incarnation == 0; }) == group.size();
  return !all_on_record || std::any_of(begin, end, [&](const auto& item) {
    return std::ranges::any_of(item.second->events, [&](const Event& event) {
      const bool real = event.kind == Kind::kJoined || (event.kind == Kind::kTold && event.cause != kRecoveringCause);
      return real && event.time >= from && event.time <= to;
    });
  });
}

// One that is out may name anyone: from where it stands, it is the others who went silent. Its being out is the claim.
void FailureJudge::judge_reports(const ProcessLog& life) {
  const Event* joined = life.first(Kind::kJoined);
  const Event* ended = life.first(Kind::kEnded);
  UnixTime epoch_start = 0;
  for (auto event = life.events.begin(); event != life.events.end(); ++event) {
    if (event->kind == Kind::kResumed) epoch_start = static_cast<double>(event->epoch) / 1e6;
    if (event->kind != Kind::kTold) continue;
    const bool is_last =
        std::none_of(event + 1, life.events.end(), [](const Event& e) { return e.kind == Kind::kTold; });
    const bool out = event->cause == "no majority" || event->process.rank == life.process.rank ||
                     (is_last && ended && ended->ending == Ending::kOut);
    const std::string source =
        fmt::format("{} was told in {}: {}", describe(life.process), event->call, event->message);
    if (out) {
      claim(life.process, event->time, source);
    } else if (event->cause == kRecoveringCause) {
      const bool true_echo =
          spans_job(*event) || group_was_hurt(joined->group, epoch_start - terms_.skew, event->time + kAnswerSeconds);
      if (!true_echo) judgement_.false_failures.push_back(fmt::format("at {:.3f} {}", event->time, source));
    } else {
      claim(event->process, event->time, source);
      if (!spans_job(*event) && !joined->group.contains(event->process.rank))
        judgement_.violations.push_back({"Groups", source + ", but that rank is in another group"});
    }
  }
}

void FailureJudge::judge_claims() {
  for (const auto& [process, claim] : claims_) {
    UnixTime started = 0;
    for (auto [item, end] = lives_.equal_range(process.rank); item != end; ++item)
      if (item->second->process == process) started = item->second->events.front().time;
    if (explained(process, started, claim.time) || has_left(process, claim.time) || claim.time > abandoned_) continue;
    judgement_.false_failures.push_back(
        fmt::format("nothing had happened to {}, yet at {:.3f} {}", describe(process), claim.time, claim.source));
  }
}

void FailureJudge::judge_end(const ProcessLog& life) {
  const Event* ended = life.first(Kind::kEnded);
  const bool doomed = abandoned_ != std::numeric_limits<UnixTime>::max();
  if (!ended && !struck(life) && !doomed) {
    judgement_.violations.push_back(
        {"Answer", fmt::format("{} crashed, hung or was killed, though no fault hit it", describe(life.process))});
  }
  const bool could_not_join = !life.first(Kind::kJoined) && struck(life);
  if (ended && ended->ending == Ending::kError && !could_not_join)
    judgement_.violations.push_back({"Answer", fmt::format("{} failed in {}", describe(life.process), ended->message)});
}

}  // namespace

void judge_failures(const Records& records, const Terms& terms, Judgement& judgement) {
  FailureJudge judge(records, terms, judgement);
  for (const ProcessLog& life : records.lives) {
    judge.judge_reports(life);
    judge.judge_end(life);
  }
  judge.judge_claims();
}

}  // namespace halyard::check
