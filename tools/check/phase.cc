#include "check/phase.h"

#include <algorithm>
#include <array>

#include "check/fault_scope.h"

namespace halyard::check {
namespace {

using Kind = Event::Kind;

enum Phase : uint8_t { kTakeover, kRestore, kRebuild, kSave, kSteps };

Phase phase_of(const ProcessLog& log, UnixTime time) {
  Phase phase = kTakeover;
  uint64_t saving = 0;
  for (const Event& event : log.events) {
    if (event.time > time) break;
    if (event.kind == Kind::kTold) return kTakeover;
    if (event.kind == Kind::kRestoring) phase = kRestore;
    if (event.kind == Kind::kRestored) phase = event.origin == "start" || event.origin == "lost" ? kSteps : kRebuild;
    if (event.kind == Kind::kRestored || event.kind == Kind::kSaving) saving = event.step;
    if (event.kind == Kind::kSaving) phase = kSave;
    if (event.kind == Kind::kSaved && phase > kRestore) phase = event.step >= saving ? kSteps : kSave;
  }
  return phase;
}

}  // namespace

std::string_view phase_at(const Records& records, const Fault& fault) {
  constexpr std::array kNames{"takeover", "restore", "rebuild", "save", "steps"};
  const auto victim = std::ranges::find_if(records.logs, [&](const ProcessLog& log) {
    return log.first(Kind::kRestoring) && is_alive(records, log, fault.at) && hits(fault, log);
  });
  const auto keeps_checkpoints = [](const ProcessLog& log) { return log.first(Kind::kRestoring) != nullptr; };
  if (victim == records.logs.end()) {  // it hit only processes that had not joined, or a spare that was waiting
    const bool hit_a_joiner = std::ranges::any_of(records.logs, [&](const ProcessLog& log) {
      const Event* joined = log.first(Kind::kJoined);
      return log.events.front().time < fault.at && (!joined || joined->time > fault.at) && hits(fault, log);
    });
    return hit_a_joiner && std::ranges::any_of(records.logs, keeps_checkpoints) ? kNames[kTakeover] : "";
  }

  // The group is in the earliest phase that any member is in.
  const Range group = victim->first(Kind::kJoined)->group;
  Phase earliest = kSteps;
  int present = 0;
  for (const ProcessLog& log : records.logs) {
    if (!group.contains(log.process.rank) || !is_alive(records, log, fault.at)) continue;
    ++present;
    earliest = std::min(earliest, phase_of(log, fault.at));
  }
  return kNames[present < group.size() ? kTakeover : earliest];
}

}  // namespace halyard::check
