#include "check/fault_scope.h"

#include <algorithm>

namespace halyard::check {
namespace {

// The contract's 1.5 s, and a little for an injector that wakes its victim late.
constexpr double kHarmlessSeconds = 1.6;
constexpr double kFatalPauseSeconds = 2;

int count_within(const std::vector<int>& hosts, Range range) {
  return static_cast<int>(std::ranges::upper_bound(hosts, range.last) - std::ranges::lower_bound(hosts, range.first));
}

}  // namespace

bool may_fail(const Fault& fault) {
  return fault.kind != Fault::Kind::kPause || fault.until - fault.at > kHarmlessSeconds;
}

bool must_fail(const Fault& fault) {
  if (fault.kind == Fault::Kind::kKill) return true;
  return fault.until - fault.at > (fault.kind == Fault::Kind::kPause ? kFatalPauseSeconds : kAnswerSeconds);
}

bool fails_all(const Fault& fault) { return must_fail(fault) && fault.others.empty(); }

bool hits(const Fault& fault, const Process& process, UnixTime started) {
  if (fault.process) return fault.process->rank == process.rank && fault.process->incarnation == process.incarnation;
  return started <= fault.until && (std::ranges::binary_search(fault.hosts, process.host) ||
                                    (fault.others_may_fail && std::ranges::binary_search(fault.others, process.host)));
}

bool hits(const Fault& fault, const ProcessLog& log) { return hits(fault, log.process, log.events.front().time); }

bool touches_group(const Fault& fault, const Event& joined) {
  if (fault.process) return joined.group.contains(fault.process->rank);
  return count_within(fault.hosts, joined.group_hosts) + count_within(fault.others, joined.group_hosts) > 0;
}

bool breaks_group(const Fault& fault, const Event& joined) {
  if (fault.kind != Fault::Kind::kCut) return touches_group(fault, joined);
  const int near = count_within(fault.hosts, joined.group_hosts);
  const int far =
      fault.others.empty() ? joined.group_hosts.size() - near : count_within(fault.others, joined.group_hosts);
  return near > 0 && far > 0;
}

}  // namespace halyard::check
