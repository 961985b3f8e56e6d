#include "check/fault_scope.h"

#include <algorithm>
#include <set>

namespace halyard::check {
namespace {

// The contract's 1.5 s, and a little for an injector that wakes its victim late.
constexpr double kHarmlessSeconds = 1.6;
constexpr double kFatalPauseSeconds = 2;

int count_within(const std::vector<int>& hosts, Range range) {
  return static_cast<int>(std::ranges::upper_bound(hosts, range.last) - std::ranges::lower_bound(hosts, range.first));
}

int members_on_machines(const Fault& fault, Range group) {
  std::set<int> ranks;
  for (const Process& process : fault.on_machines)
    if (group.contains(process.rank) && process.incarnation >= 0) ranks.insert(process.rank);
  return static_cast<int>(ranks.size());
}

}  // namespace

bool may_fail(const Fault& fault) {
  if (fault.kind == Fault::Kind::kFullDisk) return false;
  return fault.kind != Fault::Kind::kPause || fault.until - fault.at > kHarmlessSeconds;
}

bool must_fail(const Fault& fault) {
  if (fault.kind == Fault::Kind::kKill) return true;
  if (fault.kind == Fault::Kind::kFullDisk) return false;
  if (fault.kind == Fault::Kind::kDrain) return false;  // it ends its processes only when they are ready
  return fault.until - fault.at > (fault.kind == Fault::Kind::kPause ? kFatalPauseSeconds : kAnswerSeconds);
}

bool fails_all(const Fault& fault) { return must_fail(fault) && fault.others.empty(); }

bool hits(const Fault& fault, const Process& process, UnixTime started) {
  if (fault.process) return fault.process->rank == process.rank && fault.process->incarnation == process.incarnation;
  // A process that never joined may still have been given an incarnation, which a report with no log of its own names.
  const auto may_be_it = [&](const Process& hit) {
    return hit == process || (hit.rank == process.rank && hit.incarnation < 0 && started == 0);
  };
  if (!fault.machines.empty()) return started <= fault.until && std::ranges::any_of(fault.on_machines, may_be_it);
  return started <= fault.until && (std::ranges::binary_search(fault.hosts, process.host) ||
                                    (fault.others_may_fail && std::ranges::binary_search(fault.others, process.host)));
}

bool hits(const Fault& fault, const ProcessLog& log) { return hits(fault, log.process, log.events.front().time); }

bool touches_group(const Fault& fault, const Event& joined) {
  if (fault.process) return joined.group.contains(fault.process->rank);
  if (!fault.machines.empty())
    return std::ranges::any_of(fault.on_machines, [&](const Process& hit) { return joined.group.contains(hit.rank); });
  return count_within(fault.hosts, joined.group_hosts) + count_within(fault.others, joined.group_hosts) > 0;
}

bool breaks_group(const Fault& fault, const Event& joined) {
  if (!fault.machines.empty()) {
    const int hit = members_on_machines(fault, joined.group);
    return hit > 0 && (fault.kind != Fault::Kind::kCut || hit < joined.group.size());
  }
  if (fault.kind != Fault::Kind::kCut) return touches_group(fault, joined);
  const int near = count_within(fault.hosts, joined.group_hosts);
  const int far =
      fault.others.empty() ? joined.group_hosts.size() - near : count_within(fault.others, joined.group_hosts);
  return near > 0 && far > 0;
}

const ProcessLog* successor_of(const Records& records, const Process& process) {
  const ProcessLog* found = nullptr;
  for (const ProcessLog& log : records.logs)
    if (log.process.rank == process.rank && log.process > process && (!found || log.process < found->process))
      found = &log;
  return found;
}

const ProcessLog* predecessor_of(const Records& records, const Process& process) {
  const ProcessLog* found = nullptr;
  for (const ProcessLog& log : records.logs)
    if (log.process.rank == process.rank && log.process < process && (!found || log.process > found->process))
      found = &log;
  return found;
}

// A process that was killed leaves no last event, so its end is known only from its successor, or the fault that hit
// it.
bool is_alive(const Records& records, const ProcessLog& log, UnixTime time) {
  const Event* joined = log.first(Event::Kind::kJoined);
  if (!joined || joined->time > time) return false;
  if (log.events.back().time >= time) return true;
  if (log.first(Event::Kind::kEnded)) return false;
  if (const ProcessLog* next = successor_of(records, log.process);
      next && next->first(Event::Kind::kJoined)->time < time)
    return false;
  return std::ranges::none_of(records.faults, [&](const Fault& earlier) {
    return earlier.at < time && (must_fail(earlier) || earlier.kind == Fault::Kind::kDrain) && hits(earlier, log);
  });
}

bool is_working(const ProcessLog& log, UnixTime time) {
  bool working = false;
  for (const Event& event : log.events) {
    if (event.time > time) break;
    if (event.kind == Event::Kind::kResumed) working = true;
    if (event.kind == Event::Kind::kTold || event.kind == Event::Kind::kCompleted) working = false;
  }
  return working;
}

}  // namespace halyard::check
