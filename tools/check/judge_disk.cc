// A full disk is an error at every member, at the same step, and only a full disk is.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "check/fault_scope.h"
#include "check/judge.h"

namespace halyard::check {
namespace {

using Kind = Event::Kind;
using Position = std::pair<uint64_t, uint64_t>;  // an epoch and a step

std::set<Position> errors_of(const ProcessLog& log) {
  std::set<Position> errors;
  for (const Event& event : log.events)
    if (event.kind == Kind::kDiskFull) errors.emplace(event.epoch, event.step);
  return errors;
}

// An error must come within seconds of a save that missed the directory, unless a failure or the end comes first.
bool was_left_uninformed(const ProcessLog& log, const Event& saved) {
  const bool stepped_on =
      log.traffic && !log.traffic->empty() && log.traffic->back().time > saved.time + kAnswerSeconds;
  return stepped_on && std::ranges::none_of(log.events, [&](const Event& event) {
           return event.kind == Kind::kDiskFull && std::abs(event.time - saved.time) <= kAnswerSeconds;
         });
}

}  // namespace

void judge_disk(const Records& records, const JudgeOptions& options, Judgement& judgement) {
  const auto violate = [&](const ProcessLog& log, const std::string& what) {
    judgement.violations.push_back({"Saved", fmt::format("{} {}", describe(log.process), what)});
  };
  std::map<int, std::set<Position>> errors;  // by the group's first rank
  for (const ProcessLog& log : records.logs)
    if (const Event* joined = log.first(Kind::kJoined)) errors[joined->group.first].merge(errors_of(log));

  for (const ProcessLog& log : records.logs) {
    bool has_directory = false;
    for (const Event& event : log.events) {
      const auto explains = [&](const Fault& fault) {
        return fault.kind == Fault::Kind::kFullDisk && event.time >= fault.at - options.skew &&
               event.time <= fault.until + kAnswerSeconds;
      };
      judgement.disk_errors += event.kind == Kind::kDiskFull;
      if (event.kind == Kind::kDiskFull && options.faults_known && std::ranges::none_of(records.faults, explains))
        violate(log,
                fmt::format("was told at {:.3f}, when no disk had been filled, that {}", event.time, event.message));
      has_directory |= event.level.in_directory;
      if (event.kind == Kind::kSaved && has_directory && !event.level.in_directory && was_left_uninformed(log, event))
        violate(log, fmt::format("was given no error, though step {} was not written to the directory", event.step));
    }

    const Event* joined = log.first(Kind::kJoined);
    if (!joined || !log.traffic) continue;
    const std::set<Position> own = errors_of(log);
    const std::set<Position>& anyones = errors[joined->group.first];
    for (const Entry& entry : *log.traffic)
      if (const Position position{entry.epoch, entry.number}; anyones.contains(position) && !own.contains(position))
        violate(log, fmt::format("was not told of a full disk at step {}, as other members were", entry.number));
  }
}

}  // namespace halyard::check
