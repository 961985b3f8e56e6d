#include "launcher/host/latecomer.h"

#include <set>

namespace halyard::launcher {

void Latecomer::follow(const Record& record) {
  std::set<HostIndex> asked_in_vain;
  bool is_held = false;
  for (const auto& [token, member] : record.members) {
    const HostIndex asked = member.applicant.asked_index;
    if (asked != kNoHost && member.index == kNoHost && !member.proven) asked_in_vain.insert(asked);
    was_needed_ |= token == host_.token && member.index != kNoHost;
    is_held |= asked == host_.options.host_index && member.index == asked;
  }
  is_duplicate_ &= is_held && !was_needed_;
  is_of_full_set_ |= is_new() && asked_in_vain.size() == record.hosts;
}

std::optional<Cause> Latecomer::reason_to_leave() const {
  if (!is_duplicate_ || is_new()) return std::nullopt;
  return Cause{.kind = Cause::Kind::kAbort,
               .text = fmt::format("gave up after {:g}s (HALYARD_STARTUP_TIMEOUT): a job is already running there, and "
                                   "is not waiting for a new host {}; to stand by, give --spare",
                                   in_seconds(host_.settings.startup_timeout), host_.options.host_index)};
}

std::optional<Cause> Latecomer::disclaimer() const {
  if (was_needed_ || !(is_duplicate_ || is_of_full_set_)) return std::nullopt;
  return Cause{.text = fmt::format("nothing was run: a job was already running at the rendezvous, and has ended "
                                   "without needing a new host {}; to stand by, give --spare",
                                   host_.options.host_index)};
}

}  // namespace halyard::launcher
