#include "membership/sim/one_side.h"

#include <fmt/format.h>

#include "membership/sim/world.h"

namespace halyard::sim {

void OneSideJudge::note_who_has_stopped(const Process& witness, Time now) {
  const View& view = witness.membership->view();
  if (std::exchange(log_seen_[witness.rank], view.log_size()) == view.log_size()) return;
  for (const auto& [rank, told] : witness.verdicts)
    if (view.has_stopped({rank}) && written_off_.insert(&processes_[rank]).second)
      expect_not_written_off(processes_[rank], now);
}

void OneSideJudge::after_turn(const Process& process, Time now) {
  expect_not_written_off(process, now);
  if (process.verdicts.empty() || !process.acts(now)) return;
  note_who_has_stopped(process, now);
  if (Time& due = next_search_[process.endpoint.pid]; now >= due) {
    due = now + longest_dispute_ / 8;
    expect_no_rival(process, now);
  }
}

void OneSideJudge::expect_not_written_off(const Process& process, Time now) {
  if (written_off_.contains(&process) && process.acts(now))
    violations_.push_back(fmt::format("rank {} acts though it is taken to have stopped", process.rank));
}

void OneSideJudge::expect_no_rival(const Process& process, Time now) {
  const Time since = now - longest_dispute_;
  for (const Process& other : processes_) {
    if (other.acts(now) && process.told_of(other.identity()) < since && other.told_of(process.identity()) < since)
      violations_.push_back(fmt::format("ranks {} and {} are on two sides that both go on", process.rank, other.rank));
  }
}

}  // namespace halyard::sim
