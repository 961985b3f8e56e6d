// Apart: a group whose own hosts are healthy and can reach each other, and a majority, goes on working, recovers from
// its own failures and finishes, whatever happens to other groups.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "check/fault_scope.h"
#include "check/judge.h"

namespace halyard::check {
namespace {

using Kind = Event::Kind;

// A verdict on a silent rank takes 2 s, so a group that waited for one would do no work from 0.5 s to 2 s after the
// fault. For the rest of a long fault, the group must work at least once in each kAnswerSeconds.
constexpr double kFirstWindowStart = 0.5;
constexpr double kFirstWindowEnd = 2;
// From the verdict on one of its own ranks until the group runs again. With no other fault it takes under 1 s.
constexpr double kRecoverySeconds = 5;

class ApartJudge {
 public:
  ApartJudge(const Records& records, std::vector<const ProcessLog*> group, Judgement& judgement)
      : records_(records),
        group_(std::move(group)),
        joined_(*group_.front()->first(Kind::kJoined)),
        judgement_(judgement) {}

  void judge_work_during(const Fault& fault);
  void judge_recovery_from(const Fault& fault);
  void judge_finish();

 private:
  bool harms_group(const Fault& fault) const;
  bool has_majority(UnixTime from, UnixTime to) const;
  // Whether nothing excuses the group in that time. The fault `apart_from` does not count.
  bool is_healthy(UnixTime from, UnixTime to, const Fault* apart_from = nullptr) const;
  // The end of that time by a clock that stands still while some member waits for the disk of its records.
  UnixTime end_after_disk_waits(UnixTime from, UnixTime to) const;
  bool worked(UnixTime from, UnixTime to) const;
  bool is_whole_on_record() const;
  void violate(std::string_view what) {
    judgement_.violations.push_back(
        {"Apart", fmt::format("the group of ranks {} to {} {}", joined_.group.first, joined_.group.last, what)});
  }

  const Records& records_;
  std::vector<const ProcessLog*> group_;  // every process that has been a member
  const Event& joined_;
  Judgement& judgement_;
};

// A cut between two sets of hosts does no harm to a group that lies on one side of it.
bool ApartJudge::harms_group(const Fault& fault) const {
  return fault.others.empty() ? touches_group(fault, joined_) : breaks_group(fault, joined_);
}

bool ApartJudge::has_majority(UnixTime from, UnixTime to) const {
  std::set<int> out_of_reach;
  for (const Fault& fault : records_.faults) {
    if (fault.at > to || fault.until + kAnswerSeconds < from || !may_fail(fault)) continue;
    const bool is_near = std::ranges::any_of(fault.hosts, [&](int host) { return joined_.group_hosts.contains(host); });
    for (const ProcessLog& log : records_.logs) {
      const bool hidden = fault.others.empty()
                              ? hits(fault, log)
                              : std::ranges::binary_search(is_near ? fault.others : fault.hosts, log.process.host);
      if (hidden) out_of_reach.insert(log.process.rank);
    }
  }
  return joined_.job_size == 0 || 2 * std::ssize(out_of_reach) < joined_.job_size;
}

bool ApartJudge::is_healthy(UnixTime from, UnixTime to, const Fault* apart_from) const {
  const auto excuses = [&](const Fault& fault) {
    return &fault != apart_from && fault.at < to && fault.until + kAnswerSeconds > from && harms_group(fault);
  };
  const auto computed = [&](const ProcessLog* log) {
    return std::ranges::any_of(log->events, [&](const Event& event) {
      return event.kind == Kind::kComputed && event.began < to && event.time > from;
    });
  };
  return std::ranges::none_of(records_.faults, excuses) && std::ranges::none_of(group_, computed) &&
         has_majority(from, to);
}

UnixTime ApartJudge::end_after_disk_waits(UnixTime from, UnixTime to) const {
  std::vector<DiskWait> waits;
  for (const ProcessLog* log : group_) waits.insert(waits.end(), log->disk_waits.begin(), log->disk_waits.end());
  std::ranges::sort(waits, {}, &DiskWait::began);
  for (const DiskWait& wait : waits) {
    if (wait.began >= to || wait.ended <= from) continue;
    to += wait.ended - std::max(wait.began, from);
    from = wait.ended;
  }
  return to;
}

bool ApartJudge::is_whole_on_record() const {
  return std::ranges::count(group_, 0, [](const ProcessLog* log) { return log->process.incarnation; }) ==
         joined_.group.size();
}

// It is also true if the group had not begun or had finished, or if there is no record of its traffic.
bool ApartJudge::worked(UnixTime from, UnixTime to) const {
  bool began = false;
  bool went_on = false;
  for (const ProcessLog* log : group_) {
    if (!log->traffic) return true;
    const auto next = std::ranges::lower_bound(*log->traffic, from, {}, &Entry::time);
    if (next != log->traffic->end() && next->time <= to) return true;
    began |= next != log->traffic->begin();
    went_on |= next != log->traffic->end();
  }
  return !began || !went_on;
}

// A group that is still recovering from a loss of its own, perhaps for want of a spare, need not work.
void ApartJudge::judge_work_during(const Fault& fault) {
  if (!must_fail(fault) || harms_group(fault) || !is_whole_on_record()) return;
  UnixTime from = fault.at + kFirstWindowStart;
  UnixTime to = fault.at + kFirstWindowEnd;
  do {
    to = end_after_disk_waits(from, to);
    const bool running = std::ranges::count_if(group_, [&](const ProcessLog* log) {
                           return is_alive(records_, *log, from) && is_working(*log, from - kFirstWindowStart);
                         }) == joined_.group.size();
    if (running && is_healthy(from, to)) {
      ++judgement_.apart_checks;
      if (!worked(from, to))
        return violate(
            fmt::format("stood still from {:.3f} to {:.3f}, during a {} that was not its own", from, to, fault.name));
    }
    from = std::exchange(to, to + kAnswerSeconds);
  } while (to < fault.until);
}

// Only the loss of one process counts, since its own host replaces it. A lost host may have to wait for a spare.
void ApartJudge::judge_recovery_from(const Fault& fault) {
  if (!joined_.recovers || !fault.process || !must_fail(fault) || !harms_group(fault) || !is_whole_on_record()) return;
  const UnixTime deadline = end_after_disk_waits(fault.at, fault.at + kAnswerSeconds + kRecoverySeconds);
  const auto is_elsewhere = [&](const Fault& other) {
    return must_fail(other) && !harms_group(other) && other.at < deadline && other.until > fault.at;
  };
  if (std::ranges::none_of(records_.faults, is_elsewhere)) return;
  const auto resumed_or_done = [&](const ProcessLog* log) {
    const Event* resumed = log->first(Kind::kResumed, fault.at);
    const Event* completed = log->first(Kind::kCompleted);
    return (resumed && resumed->time <= deadline) || (completed && completed->time <= deadline);
  };
  const bool recovered = std::ranges::any_of(group_, resumed_or_done);
  if (!recovered && !is_healthy(fault.at, deadline, &fault)) return;
  ++judgement_.apart_checks;
  if (!recovered)
    violate(
        fmt::format("did not recover from the {} at {:.3f} while another group's fault lasted", fault.name, fault.at));
}

// A group is excused by harm to its own hosts that came after it last ran, by a loss for which no
// restart was left, or by the loss of the majority.
void ApartJudge::judge_finish() {
  if (!joined_.recovers || joined_.group.size() == joined_.job_size || !is_whole_on_record()) return;
  UnixTime last_resumed = 0;
  UnixTime last_event = 0;
  std::set<int> completed;
  for (const ProcessLog* log : group_) {
    for (const Event& event : log->events)
      if (event.kind == Kind::kResumed) last_resumed = std::max(last_resumed, event.time);
    last_event = std::max(last_event, log->events.back().time);
    if (log->first(Kind::kCompleted)) completed.insert(log->process.rank);
  }
  if (std::ssize(completed) == joined_.group.size()) return;
  const auto excuses = [&](const Fault& fault) {
    if (fault.out_of_restarts) return harms_group(fault);
    return may_fail(fault) && !fault.process && fault.until + kAnswerSeconds > last_resumed && harms_group(fault);
  };
  const auto is_elsewhere = [&](const Fault& fault) { return may_fail(fault) && !harms_group(fault); };
  if (std::ranges::any_of(records_.faults, excuses) || std::ranges::none_of(records_.faults, is_elsewhere)) return;
  if (has_majority(last_resumed, last_event)) violate("did not finish, though its own hosts were healthy");
}

}  // namespace

void judge_apart(const Records& records, Judgement& judgement) {
  std::map<int, std::vector<const ProcessLog*>> groups;  // by first rank
  for (const ProcessLog& log : records.logs)
    if (const Event* joined = log.first(Kind::kJoined)) groups[joined->group.first].push_back(&log);
  for (auto& [first, group] : groups) {
    ApartJudge judge(records, std::move(group), judgement);
    for (const Fault& fault : records.faults) {
      judge.judge_work_during(fault);
      judge.judge_recovery_from(fault);
    }
    judge.judge_finish();
  }
}

}  // namespace halyard::check
