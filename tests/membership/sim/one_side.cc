#include "membership/sim/one_side.h"

#include <fmt/format.h>

#include "membership/sim/world.h"

namespace halyard::sim {

void OneSideJudge::on_admission(Identity successor, Time now) {
  for (const Process& process : processes_) {
    if (process.rank != successor.rank || !process.incarnation || process.identity() >= successor) continue;
    superseded_.insert(&process);
    expect_not_superseded(process, now);
  }
}

void OneSideJudge::on_ready(const Process& replacement, Time now) {
  if (replacement.incarnation == 0U) return;
  on_admission(replacement.identity(), now);
  const Identity predecessor{replacement.rank, replacement.identity().incarnation - 1};
  for (const Process& other : processes_) {
    if (other.rank != replacement.rank && other.acts(now) && other.told_of(predecessor) > now)
      violations_.push_back(
          fmt::format("rank {} still takes writes from the predecessor of rank {}", other.rank, replacement.rank));
  }
}

void OneSideJudge::after_turn(const Process& process, Time now) {
  expect_not_superseded(process, now);
  if (process.verdicts.empty() || !process.acts(now)) return;
  if (Time& due = next_search_[process.endpoint.pid]; now >= due) {
    due = now + longest_dispute_ / 8;
    expect_no_rival(process, now);
  }
}

void OneSideJudge::expect_not_superseded(const Process& process, Time now) {
  if (superseded_.contains(&process) && process.acts(now))
    violations_.push_back(fmt::format("rank {} acts though it has been replaced", process.rank));
}

void OneSideJudge::expect_no_rival(const Process& process, Time now) {
  const Time since = now - longest_dispute_;
  for (const Process& other : processes_) {
    if (other.acts(now) && process.told_of(other.identity()) < since && other.told_of(process.identity()) < since)
      violations_.push_back(fmt::format("ranks {} and {} are on two sides that both go on", process.rank, other.rank));
  }
}

}  // namespace halyard::sim
