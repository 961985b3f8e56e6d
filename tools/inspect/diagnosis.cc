#include "inspect/diagnosis.h"

#include <algorithm>
#include <deque>
#include <functional>

#include "inspect/dependence.h"

namespace halyard::inspect {
namespace {

using Cause = Finding::Cause;
using Basis = Dependence::Basis;

class Diagnostician {
 public:
  Diagnostician(const Survey& survey, Duration stuck_after);
  Diagnosis run();

 private:
  struct Follower {
    Rank rank;
    const Dependence* dependence;
  };

  bool is_long(Rank rank, const Dependence& dependence) const {
    return survey_.ranks[rank]->age(dependence.wait->since) >= stuck_after_;
  }
  bool is_running(Rank rank) const { return survey_.ranks[rank] && !survey_.ranks[rank]->halted(); }
  bool is_stuck(Rank rank) const { return !result_.waits[rank].empty() && is_long(rank, result_.waits[rank].front()); }
  bool is_unexplained(Rank rank) const { return is_stuck(rank) && !explained_[rank]; }
  template <typename Chosen>
  std::vector<Rank> ranks_that(const Chosen& chosen) const;
  template <typename Chosen>
  bool has_long_wait(Rank rank, const Chosen& chosen) const;

  void find_causes();
  bool eliminate(bool despite_past_writes);
  void find_deadlocks();
  void report(Cause cause, std::vector<Rank> ranks);
  bool same_call(Rank rank, const Dependence& follower) const;

  const Survey& survey_;
  const Duration stuck_after_;
  Diagnosis result_;
  std::vector<std::vector<Follower>> followers_;  // by rank: those who wait on it
  std::vector<bool> explained_;
};

Diagnostician::Diagnostician(const Survey& survey, Duration stuck_after) : survey_(survey), stuck_after_(stuck_after) {
  const Attribution attribution(survey);
  result_.waits.resize(survey.size());
  for (Rank rank = 0; rank < survey.size(); ++rank) {
    if (!is_running(rank)) continue;
    for (const SeenWait& wait : survey.ranks[rank]->waits) result_.waits[rank].push_back(attribution.of(rank, wait));
    result_.free_ranks += !is_stuck(rank);
  }
}

// A guess from past writes is dropped only if it explains nothing, as when a word is about to have a new writer.
Diagnosis Diagnostician::run() {
  explained_.assign(survey_.size(), false);
  eliminate(false);
  find_causes();
  if (eliminate(true)) find_causes();
  const auto anyone = [](const Dependence& each) { return each.on.empty(); };
  report(Cause::kUnknownWriter,
         ranks_that([&](Rank rank) { return is_unexplained(rank) && has_long_wait(rank, anyone); }));
  find_deadlocks();
  return std::move(result_);
}

template <typename Chosen>
std::vector<Rank> Diagnostician::ranks_that(const Chosen& chosen) const {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < survey_.size(); ++rank)
    if (chosen(rank)) ranks.push_back(rank);
  return ranks;
}

template <typename Chosen>
bool Diagnostician::has_long_wait(Rank rank, const Chosen& chosen) const {
  return std::ranges::any_of(result_.waits[rank],
                             [&](const auto& each) { return is_long(rank, each) && chosen(each); });
}

void Diagnostician::find_causes() {
  result_.findings.clear();
  explained_.assign(survey_.size(), false);
  followers_.assign(survey_.size(), {});
  for (Rank rank = 0; rank < survey_.size(); ++rank)
    for (const Dependence& dependence : result_.waits[rank])
      for (const Rank on : dependence.network ? std::span<const Rank>() : dependence.on)
        followers_[on].push_back({rank, &dependence});

  report(Cause::kGone, ranks_that([&](Rank rank) { return !survey_.ranks[rank] && !survey_.unseen_host_of(rank); }));
  report(Cause::kHalted, ranks_that([&](Rank rank) { return survey_.ranks[rank] && !is_running(rank); }));
  report(Cause::kUnseen, ranks_that([&](Rank rank) { return !survey_.ranks[rank] && survey_.unseen_host_of(rank); }));
  report(Cause::kNetwork,
         ranks_that([&](Rank rank) { return has_long_wait(rank, std::mem_fn(&Dependence::network)); }));
  const auto held_up = [&](const Follower& follower) { return is_long(follower.rank, *follower.dependence); };
  report(Cause::kLate, ranks_that([&](Rank rank) {
           return is_running(rank) && !is_stuck(rank) && !explained_[rank] &&
                  std::ranges::any_of(followers_[rank], held_up);
         }));
}

// Attributes each unexplained wait that any rank could end to the ranks that have halted, or else to those that are
// not waiting, if they are few. Returns whether there was such a wait.
bool Diagnostician::eliminate(bool despite_past_writes) {
  std::vector<Rank> suspects = ranks_that([&](Rank rank) { return !is_running(rank); });
  suspects.resize(std::min(suspects.size(), kFewSuspects));
  if (suspects.empty() && result_.free_ranks <= kFewSuspects)
    suspects = ranks_that([&](Rank rank) { return !is_stuck(rank); });
  if (suspects.empty()) return false;

  bool any = false;
  for (const Rank rank : ranks_that([&](Rank each) { return is_unexplained(each); })) {
    for (Dependence& dependence : result_.waits[rank]) {
      const bool guessed = dependence.basis == Basis::kRecentWriters && dependence.wait->named().empty();
      if (!dependence.on.empty() && !(despite_past_writes && guessed)) continue;
      dependence = {dependence.wait, suspects, Basis::kElimination};
      any = true;
    }
  }
  return any;
}

// A rank that is still unexplained waits only on other such ranks, so following its waits must lead to a cycle.
void Diagnostician::find_deadlocks() {
  for (Rank start = 0; start < survey_.size(); ++start) {
    std::vector<Rank> trail;
    std::vector<bool> visited(is_unexplained(start) ? survey_.size() : 0);
    for (Rank rank = start; is_unexplained(rank); rank = result_.waits[rank].front().on.front()) {
      if (visited[rank]) report(Cause::kDeadlock, {std::ranges::find(trail, rank), trail.end()});
      visited[rank] = true;
      trail.push_back(rank);
    }
  }
}

// Adds a finding, and finds the ranks behind it by breadth-first search. An edge within one collective call has length
// 0.
void Diagnostician::report(Cause cause, std::vector<Rank> ranks) {
  if (ranks.empty()) return;
  Finding& finding = result_.findings.emplace_back(Finding{cause, std::move(ranks)});
  // A thread that is not waiting may yet break a deadlock.
  const auto has_free_thread = [&](Rank rank) { return survey_.ranks[rank]->threads > result_.waits[rank].size(); };
  if (cause == Cause::kDeadlock && std::ranges::any_of(finding.ranks, has_free_thread)) finding.certain = false;
  const bool any_length = cause < Cause::kUnseen;
  std::vector<bool> reached(survey_.size());
  std::deque<std::pair<Rank, size_t>> queue;
  for (const Rank rank : finding.ranks) queue.emplace_back(rank, 0);
  while (!queue.empty()) {
    const auto [rank, distance] = queue.front();
    queue.pop_front();
    if (reached[rank]) continue;
    reached[rank] = explained_[rank] = true;
    finding.rings.resize(distance);
    if (distance > 0) finding.rings.back().push_back(rank);
    for (const auto& [follower, dependence] : followers_[rank]) {
      if (!any_length && !is_long(follower, *dependence)) continue;
      // A deadlock is as certain as the waits that form its cycle, whoever else waits on it.
      const bool counts = cause != Cause::kDeadlock || std::ranges::count(finding.ranks, follower) > 0;
      if (distance == 0 && counts && dependence->basis != Basis::kKnown) finding.certain = false;
      // After a timeout or a failed test, the program may go on to something else.
      const bool may_end = dependence->wait->has_timeout != 0 || dependence->wait->activity == Activity::kPoll;
      if (distance == 0 && counts && cause == Cause::kDeadlock && may_end) finding.certain = false;
      if (distance > 0 && same_call(rank, *dependence))
        queue.emplace_front(follower, distance);
      else
        queue.emplace_back(follower, distance + 1);
    }
  }
  for (std::vector<Rank>& ring : finding.rings) std::ranges::sort(ring);
}

bool Diagnostician::same_call(Rank rank, const Dependence& follower) const {
  const WaitRecord& wait = *follower.wait;
  if (wait.activity == Activity::kHalo || wait.awaited.topic == 0) return false;
  return std::ranges::any_of(result_.waits[rank],
                             [&](const Dependence& own) { return own.wait->awaited.topic == wait.awaited.topic; });
}

}  // namespace

Diagnosis diagnose(const Survey& survey, Duration stuck_after) { return Diagnostician(survey, stuck_after).run(); }

}  // namespace halyard::inspect
