// Apart: a group whose own hosts are healthy and can reach each other, and a majority, goes on working whatever happens
// to other groups. With restarts, a failure ends every group's incarnation, so there only a cut between groups counts.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "check/fault_scope.h"
#include "check/judge.h"

namespace halyard::check {
namespace {

using Kind = Event::Kind;
using LogsByGroup = std::map<int, std::vector<const ProcessLog*>>;  // by first rank

// A verdict on a silent rank takes 2 s, so a group that waited for one would do no work from 0.5 s to 2 s after the
// fault. For the rest of a long fault, the group must work at least once in each kAnswerSeconds.
constexpr double kFirstWindowStart = 0.5;
constexpr double kFirstWindowEnd = 2;

class ApartJudge {
 public:
  ApartJudge(const Records& records, const LogsByGroup& groups, int first_rank, Judgement& judgement)
      : records_(records),
        groups_(groups),
        group_(groups.at(first_rank)),
        joined_(*group_.front()->first(Kind::kJoined)),
        judgement_(judgement) {}

  void judge_work_during(const Fault& fault);

 private:
  bool harms_group(const Fault& fault) const;
  bool has_majority(UnixTime from, UnixTime to) const;
  // Whether nothing excuses the group in that time.
  bool is_healthy(UnixTime from, UnixTime to) const;
  // The end of that time by a clock that stands still while some member waits for the disk of its records.
  UnixTime end_after_disk_waits(UnixTime from, UnixTime to) const;
  bool worked(UnixTime from, UnixTime to) const;
  bool is_whole_on_record() const;
  void violate(std::string_view what) {
    judgement_.violations.push_back(
        {"Apart", fmt::format("the group of ranks {} to {} {}", joined_.group.first, joined_.group.last, what)});
  }

  const Records& records_;
  const LogsByGroup& groups_;
  const std::vector<const ProcessLog*>& group_;  // every process that has been a member
  const Event& joined_;
  Judgement& judgement_;
};

// A cut between two sets of hosts does no harm to a group that lies on one side of it.
bool ApartJudge::harms_group(const Fault& fault) const {
  const auto harms = [&](const Event& joined) {
    return fault.others.empty() ? touches_group(fault, joined) : breaks_group(fault, joined);
  };
  if (!joined_.recovers) return harms(joined_);
  return std::ranges::any_of(groups_,
                             [&](const auto& group) { return harms(*group.second.front()->first(Kind::kJoined)); });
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

bool ApartJudge::is_healthy(UnixTime from, UnixTime to) const {
  const auto excuses = [&](const Fault& fault) {
    return fault.at < to && fault.until + kAnswerSeconds > from && harms_group(fault);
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

// A group that is between incarnations, perhaps for want of a spare, need not work.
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

}  // namespace

void judge_apart(const Records& records, Judgement& judgement) {
  LogsByGroup groups;
  for (const ProcessLog& log : records.logs)
    if (const Event* joined = log.first(Kind::kJoined)) groups[joined->group.first].push_back(&log);
  for (const auto& [first_rank, group] : groups) {
    ApartJudge judge(records, groups, first_rank, judgement);
    for (const Fault& fault : records.faults) judge.judge_work_during(fault);
  }
}

}  // namespace halyard::check
