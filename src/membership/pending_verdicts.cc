#include "membership/pending_verdicts.h"

#include <algorithm>
#include <utility>

namespace halyard {

void PendingVerdicts::note_own_suspicion(Identity process, Time silent_since, Time now) {
  suspects_[process] = {silent_since, now, true};
}

void PendingVerdicts::note_report(Rank rank, Time made) {
  const Suspect first{made - timing_.suspect_after, made, false};
  Suspect& suspect = suspects_.try_emplace(Identity{rank}, first).first->second;
  suspect.suspected_at = std::max(suspect.suspected_at, made);
}

void PendingVerdicts::update(Time now) {
  for (auto& [process, suspect] : suspects_) {
    // An indirect probe gives the exact time at which the rank was last heard, where a report gives only a bound.
    // It is believed only so far, because a probe that nobody has answered gives no time.
    const bool probed = vector_.rank_alive(process.rank) > now - timing_.linger;
    if (probed && !std::exchange(suspect.rank_only, true)) suspect.silent_since -= timing_.round_trip;
    const Time alive =
        suspect.rank_only ? vector_.rank_alive(process.rank) : vector_.host_alive(view_.host_of(process.rank));
    suspect.silent_since = std::max(suspect.silent_since, alive);
  }
  std::erase_if(suspects_, [&](const auto& entry) {
    const auto& [process, suspect] = entry;
    // A suspicion is repeated with every heartbeat, so it has ended if newer word of the host has come without it.
    const bool withdrawn = vector_.host_alive(view_.host_of(process.rank)) > suspect.suspected_at + timing_.heal_grace;
    return !view_.living(process) || withdrawn || suspect.silent_since >= suspect.suspected_at ||
           suspect.suspected_at < now - timing_.silent_after;
  });
}

std::optional<PendingVerdicts::Overdue> PendingVerdicts::overdue(Time now) const {
  const auto longest =
      std::ranges::min_element(suspects_, {}, [](const auto& entry) { return entry.second.silent_since; });
  if (longest == suspects_.end() || longest->second.silent_since > now - timing_.verdict_overdue) return std::nullopt;
  return Overdue{longest->first, longest->second.silent_since};
}

std::vector<Identity> PendingVerdicts::silent_since(Time since) const {
  std::vector<Identity> silent;
  for (const auto& [process, suspect] : suspects_)
    if (suspect.silent_since <= since) silent.push_back(process);
  return silent;
}

}  // namespace halyard
