#include "membership/unconfirmed_verdicts.h"

#include <algorithm>
#include <functional>

namespace halyard {

void UnconfirmedVerdicts::add_host(Hosts& hosts, HostIndex host) const {
  if (view_.votes(host)) hosts[view_.place_of(host) / 8] |= 1 << view_.place_of(host) % 8;
}

// A verdict on a process of this host needs no majority to come true: that process is told of it directly.
void UnconfirmedVerdicts::add(const Verdict& verdict, Source source, Time now) {
  const Rank rank = verdict.process.rank;
  const HostIndex host = view_.host_of(rank);
  const bool is_own = source == Source::kOwn;
  Entry entry{verdict.cause, view_.log_size(), now + timing_.eviction_hold};
  if (verdict.cause == HALYARD_CAUSE_SILENT && host != own_host_) {
    // A probe that nobody has answered does not tell when the silence began.
    const bool is_timed = vector_.rank_alive(rank) > now - timing_.linger;
    const Time last_heard = is_timed ? vector_.rank_alive(rank) : vector_.host_alive(host);
    entry.held_until = now + timing_.confirmation;
    // There is no such sign of life if the process failed before it had been heard here.
    if (last_heard > now - timing_.lease)
      entry.held_until = std::min(entry.held_until, last_heard + timing_.verdict_overdue);
  } else if (verdict.cause == HALYARD_CAUSE_UNREACHABLE && (host != own_host_ || !is_own)) {
    entry.unheard = {now + timing_.confirmation + (is_own ? 0 : 2) * timing_.flush, is_own, is_own};
  } else {
    return;
  }
  if (source == Source::kBeforeStart) entry.is_for_owner = false, entry.held_until = kNever, entry.unheard.reset();
  entry.informed.resize((view_.voters().size() + 7) / 8);
  add_host(entry.informed, own_host_);
  if (!entries_.try_emplace(verdict.process, entry).second) return;
  informed_of_all_ = entry.informed;
  ++edition_;
}

void UnconfirmedVerdicts::note_peer_without_quorum() {
  for (auto& [process, entry] : entries_)
    if (entry.unheard) entry.unheard->shows_a_cut = true;
}

void UnconfirmedVerdicts::merge(const Datagram& heartbeat) {
  const Datagram::Header& header = heartbeat.header;
  for (auto& [process, entry] : entries_) {
    if (header.log_acked < entry.log_size && header.digest != view_.digest() &&
        !std::ranges::count(heartbeat.verdicts, process, &Verdict::process))
      continue;
    entry.confirmed_by_peer |= heartbeat.has(Datagram::kConfirmed);
    add_host(entry.informed, view_.host_of(header.from.rank));
    std::ranges::transform(heartbeat.informed, entry.informed, entry.informed.begin(), std::bit_or());
  }
}

// A full link loses acknowledgements too, so there their absence shows nothing, and there is no time to wait for them.
std::optional<Identity> UnconfirmedVerdicts::update(Time now) {
  const bool congested = vector_.congested(now);
  for (auto at = entries_.begin(); at != entries_.end();) {
    auto& [process, entry] = *at;
    if (view_.has_stopped(process) || is_confirmed(entry)) {
      if (entry.told) confirmed_.push_back({process, entry.cause});
      at = entries_.erase(at);
      continue;
    }
    if (entry.unheard && (congested || has_got_out(entry, now))) entry.unheard.reset();
    if (entry.unheard && entry.unheard->deadline <= now) {
      if (entry.unheard->shows_a_cut) return process;
      entry.unheard.reset();
    }
    if (congested || entry.held_until <= now) entry.held_until = kNever;
    ++at;
  }
  follow_entries();
  return std::nullopt;
}

void UnconfirmedVerdicts::follow_entries() {
  Hosts common;
  for (const auto& [process, entry] : entries_) {
    if (common.empty()) common = entry.informed;
    std::ranges::transform(common, entry.informed, common.begin(), std::bit_and());
  }
  if (common == informed_of_all_) return;
  informed_of_all_ = std::move(common);
  ++edition_;
}

std::optional<Verdict> UnconfirmedVerdicts::release(const Verdict& verdict) {
  const auto found = entries_.find(verdict.process);
  if (found == entries_.end() || !found->second.is_for_owner) return verdict;
  Entry& entry = found->second;
  if (entry.unheard || entry.held_until != kNever) return std::nullopt;
  entry.told = true;
  return Verdict{verdict.process, HALYARD_CAUSE_UNCONFIRMED};
}

bool UnconfirmedVerdicts::awaits_own_eviction() const {
  return std::ranges::any_of(entries_,
                             [](const auto& each) { return each.second.unheard && each.second.unheard->is_own; });
}

Time UnconfirmedVerdicts::due() const {
  Time due = kNever;
  for (const auto& [process, entry] : entries_)
    due = std::min({due, entry.held_until, entry.unheard ? entry.unheard->deadline : kNever});
  return due;
}

// In a small job every host is an observer, so this asks for a majority. In a large one the hosts that are heard are
// taken to hear from the first observer that knows, since a slow bitmap must not cost this process its place.
bool UnconfirmedVerdicts::has_got_out(const Entry& entry, Time now) const {
  std::map<HostIndex, bool> acknowledged;
  bool any = false;
  for (const auto& [rank, peer] : peers_) {
    if (!peer.gossips(now) || !peer.ever_heard() || view_.host_of(rank) == own_host_) continue;
    const bool knows = peer.log_sync.acknowledged() >= entry.log_size || peer.digest == view_.digest();
    acknowledged[view_.host_of(rank)] |= knows;
    any |= knows;
  }
  return vector_.is_quorum([&](HostIndex host) {
    if (const auto found = acknowledged.find(host); found != acknowledged.end()) return found->second;
    return (any || acknowledged.empty()) && vector_.host_alive(host) >= now - timing_.recent;
  });
}

bool UnconfirmedVerdicts::is_confirmed(const Entry& entry) const {
  return entry.confirmed_by_peer || vector_.is_quorum([&](HostIndex host) {
    const size_t place = view_.place_of(host);
    return (entry.informed[place / 8] >> place % 8 & 1) != 0;
  });
}

}  // namespace halyard
