#include "inspect/dependence.h"

#include <algorithm>
#include <iterator>

#include "halyard/wait.h"

namespace halyard::inspect {
namespace {

bool among(std::span<const Rank> ranks, Rank rank) { return std::ranges::find(ranks, rank) != ranks.end(); }

template <typename Chosen>
std::vector<Rank> those(std::span<const Rank> ranks, const Chosen& chosen) {
  std::vector<Rank> result;
  std::ranges::copy_if(ranks, std::back_inserter(result), chosen);
  return result;
}

bool counts_up(const WaitRecord& wait) {
  return wait.words == 1 && (wait.compare == HALYARD_GE || wait.compare == HALYARD_GT || wait.compare == HALYARD_EQ);
}

}  // namespace

Attribution::Attribution(const Survey& survey)
    : survey_(survey), writers_(survey.size()), awaiting_ack_from_(survey.size()) {
  for (const std::optional<Snapshot>& rank : survey.ranks) {
    if (!rank) continue;
    for (const RecentWrite& write : rank->recent_writes)
      if (write.rank != rank->facts.rank)
        writers_[write.rank].push_back({write.word.bits(), rank->facts.rank, write.count});
    for (const OverdueAck& overdue_ack : rank->overdue_acks)
      awaiting_ack_from_[overdue_ack.rank].push_back(rank->facts.rank);
  }
}

Dependence Attribution::of(Rank waiter, const SeenWait& wait) const {
  const std::vector<Rank> named(wait.named().begin(), wait.named().end());
  if (needs_only_an_agent(wait.activity))
    return {.wait = &wait, .on = named, .network = !named.empty() && halted_among(named).empty()};
  if (wait.activity == Activity::kWait || wait.activity == Activity::kPoll) return by_recent_writers(waiter, wait);
  if (wait.awaited.round != 0 && !named.empty()) return by_progress_counter(waiter, wait);
  return {.wait = &wait, .on = named, .network = !unanswered_among(named, waiter).empty()};
}

Dependence Attribution::by_progress_counter(Rank waiter, const SeenWait& wait) const {
  const auto behind = [&](Rank rank) {
    return !survey_.ranks[rank] || !survey_.ranks[rank]->has_reached(wait.awaited);
  };
  if (std::vector<Rank> late = those(wait.named(), behind); !late.empty()) return {&wait, std::move(late)};
  // All have issued their puts. One that has halted since may not have got them out.
  if (std::vector<Rank> halted = halted_among(wait.named()); !halted.empty()) return {&wait, std::move(halted)};
  std::vector<Rank> senders = unanswered_among(wait.named(), waiter);
  if (senders.empty()) senders.assign(wait.named().begin(), wait.named().end());
  return {.wait = &wait, .on = std::move(senders), .network = true};
}

Dependence Attribution::by_recent_writers(Rank waiter, const SeenWait& wait) const {
  std::map<Rank, uint32_t> counts;
  for (const Writer& writer : writers_[waiter]) {
    const bool allowed = wait.named().empty() || among(wait.named(), writer.rank);
    if (allowed && writer.word >= wait.word.bits() && writer.word <= wait.last_word.bits())
      counts[writer.rank] = writer.count;
  }
  std::vector<Rank> writers(wait.named().begin(), wait.named().end());
  if (writers.empty())
    for (const auto& [rank, count] : counts) writers.push_back(rank);
  const auto basis = wait.named().size() == 1 ? Dependence::Basis::kKnown : Dependence::Basis::kRecentWriters;

  // Unless it is known who writes the word, anything that is stuck on its way here may be what is missing.
  std::vector<Rank> senders = unanswered_among(writers.empty() ? awaiting_ack_from_[waiter] : writers, waiter);
  if (!senders.empty()) return {&wait, std::move(senders), Dependence::Basis::kRecentWriters, true};
  if (writers.empty()) return {&wait, {}, Dependence::Basis::kElimination};

  // The write counts of a rank that has exited are lost, and one that is stopped may have been about to write.
  const auto [least, most] = std::ranges::minmax(writers, {}, [&](Rank rank) { return counts[rank]; });
  const bool in_step = counts[most] < RecentWrite::kPartial && counts[most] - counts[least] <= kLockStepSpread;
  if (!in_step || !counts_up(wait)) return {&wait, std::move(writers), basis};
  const uint32_t fewest = counts[least];
  return {&wait, those(writers, [&](Rank rank) { return counts[rank] == fewest || is_halted(rank); }), basis};
}

std::vector<Rank> Attribution::halted_among(std::span<const Rank> ranks) const {
  return those(ranks, [&](Rank rank) { return is_halted(rank); });
}

// Those that are running, and have sent `waiter` something that it has not acknowledged.
std::vector<Rank> Attribution::unanswered_among(std::span<const Rank> ranks, Rank waiter) const {
  return those(ranks, [&](Rank rank) { return among(awaiting_ack_from_[waiter], rank) && !is_halted(rank); });
}

}  // namespace halyard::inspect
