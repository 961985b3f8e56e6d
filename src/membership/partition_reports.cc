#include "membership/partition_reports.h"

#include <set>
#include <tuple>
#include <utility>

#include "base/assert.h"

namespace halyard {

void PartitionReports::note(Rank reporter, Rank target, Tick made) {
  const bool are_hosts = reporter == target || view_.host_of(reporter) != view_.host_of(target);
  const uint32_t one = are_hosts ? view_.host_of(reporter) : reporter;
  const uint32_t other = are_hosts ? view_.host_of(target) : target;
  const Parties parties{are_hosts, std::min(one, other), std::max(one, other)};
  const auto found = reports_.find(parties);
  if (found != reports_.end() && made <= found->second.made) return;
  const Report report{reporter, target, made, evictions_on(parties)};
  if (found != reports_.end()) {
    if (found->second.evictions != report.evictions) settle(parties, found->second);
    found->second = report;
  } else if (reports_.size() < thresholds::kMostReports + (are_hosts ? 0 : thresholds::kMoreReportsWithinHosts)) {
    reports_.emplace(parties, report);
  }
}

void PartitionReports::note_witnesses(const MissedWitnesses& missed) {
  MissedWitnesses& known = witnesses_.try_emplace(view_.host_of(missed.reporter), missed).first->second;
  if (missed.made > known.made) known = missed;
}

// Whether one host has missed over `times` as many witnesses as the other, and more by over a standard deviation of
// such counts. Random loss and slow routes affect both alike.
bool PartitionReports::misses_clearly_more(HostIndex one, HostIndex other, int times) const {
  const int lead = missed_by(one) - missed_by(other);
  return missed_by(one) > times * missed_by(other) && lead * lead > missed_by(one) + missed_by(other);
}

uint32_t PartitionReports::evictions_on(const Parties& parties) const {
  return parties.are_hosts ? view_.evictions_on(parties.lower) + view_.evictions_on(parties.higher) : 0;
}

void PartitionReports::settle(const Parties& parties, const Report& report) {
  if (parties.lower == parties.higher || settled_.size() >= thresholds::kMostSettledPairs) return;
  Report& known = settled_.try_emplace(parties, report).first->second;
  known.made = std::max(known.made, report.made);
}

bool PartitionReports::both_alive(Rank one, Rank other, Time since) const {
  return std::min(vector_.host_alive(view_.host_of(one)), vector_.host_alive(view_.host_of(other))) >= since;
}

bool PartitionReports::lacks_quorum(HostIndex host, Time now) const {
  const auto found = reports_.find({true, host, host});
  return found != reports_.end() && clock_.start_of(found->second.made) >= now - timing_.suspect_after;
}

bool PartitionReports::has_lost_most_hosts(HostIndex host) const {
  const auto pairs = std::ranges::count_if(reports_, [&](const auto& entry) {
    return entry.first.are_hosts && (entry.first.lower == host) != (entry.first.higher == host);
  });
  return !timing_.large_network && std::cmp_greater(2 * (pairs + missed_by(host)), view_.host_count());
}

// Evicting a set of parties ends every partial partition if the set is a vertex cover of the broken pairs. The smallest
// is too costly to find, so this follows the greedy rule: take the party that is most to blame, drop the pairs that it
// explains, and repeat. Whichever of the two is taken first loses, unless it was a close call and the witnesses point
// to the other.
Rank PartitionReports::loser(Rank one, Rank other, Time now) const {
  const bool among_hosts = view_.host_of(one) != view_.host_of(other);
  if (among_hosts && vector_.has_fallen_silent(view_.host_of(other), now)) return other;
  const auto party_of = [&](Rank rank) { return among_hosts ? view_.host_of(rank) : static_cast<uint32_t>(rank); };
  std::map<uint32_t, std::set<uint32_t>> broken;
  const auto add_pair = [&](uint32_t a, uint32_t b) { broken[a].insert(b), broken[b].insert(a); };
  add_pair(party_of(one), party_of(other));
  for (const auto& [parties, report] : reports_)
    if (parties.are_hosts == among_hosts && parties.lower != parties.higher &&
        both_alive(report.reporter, report.target, now - timing_.recent))
      add_pair(parties.lower, parties.higher);
  if (among_hosts)
    for (const auto& [parties, report] : settled_) add_pair(parties.lower, parties.higher);

  const auto blame = [&](const auto& entry) {
    const auto& [party, unreachable] = entry;
    const bool no_quorum = among_hosts && lacks_quorum(party, now);
    return std::tuple(no_quorum, unreachable.size(), among_hosts ? -view_.living_on(party) : 0, party);
  };
  const auto overrules = [&](Rank second, Rank first) {
    const size_t most = broken.at(party_of(first)).size();
    const size_t fewer = broken.at(party_of(second)).size();
    if (!among_hosts || lacks_quorum(party_of(first), now)) return false;
    // On a small network no route is slow to open, so a lost witness is as good as a broken pair.
    if (!timing_.large_network) return fewer + missed_by(party_of(second)) > most + missed_by(party_of(first));
    return most < fewer + thresholds::kClearLeadInPairs &&
           misses_clearly_more(party_of(second), party_of(first),
                               most > fewer ? thresholds::kWitnessRatioOverAPair : 1);
  };
  for (;;) {
    const auto worst = std::ranges::max_element(broken, {}, blame);
    HALYARD_ASSERT(worst != broken.end());
    if (worst->first == party_of(one) || worst->first == party_of(other)) {
      const auto [first, second] = worst->first == party_of(one) ? std::pair(one, other) : std::pair(other, one);
      return overrules(second, first) ? second : first;
    }
    for (const uint32_t explained : worst->second) broken.at(explained).erase(worst->first);
    broken.erase(worst);
  }
}

std::vector<Rank> PartitionReports::accusers_of(Rank rank) const {
  std::vector<Rank> accusers;
  for (const auto& [parties, report] : reports_)
    if (parties.are_hosts && report.target == rank && report.reporter != rank) accusers.push_back(report.reporter);
  return accusers;
}

std::optional<HostIndex> PartitionReports::rival_of(HostIndex host) const {
  std::optional<HostIndex> rival;
  for (const auto& [parties, report] : reports_) {
    if (!parties.are_hosts || (parties.lower == host) == (parties.higher == host)) continue;
    const HostIndex other = parties.lower == host ? parties.higher : parties.lower;
    if (!rival || vector_.host_alive(other) > vector_.host_alive(*rival)) rival = other;
  }
  return rival;
}

bool PartitionReports::any_within(HostIndex host) const {
  return std::ranges::any_of(reports_, [&](const auto& entry) {
    return !entry.first.are_hosts && view_.host_of(entry.second.target) == host;
  });
}

// A host that receives nothing reports all its peers, dead or alive. So the receiver keeps a report only if it knows
// that both parties are alive.
void PartitionReports::merge(const Datagram& datagram, Time now) {
  for (const PartitionReport& report : datagram.reports) {
    const Tick made = clock_.tick_of(datagram.header.stamp) - report.made;
    if (report.kind == PartitionReport::Kind::kSettled) {
      const auto [lower, higher] = std::minmax({view_.host_of(report.reporter), view_.host_of(report.target)});
      settle({true, lower, higher}, {report.reporter, report.target, made});
    } else if (both_alive(report.reporter, report.target, now - timing_.suspect_after)) {
      if (report.kind == PartitionReport::Kind::kWitnesses)
        note_witnesses({report.reporter, report.missed, made});
      else
        note(report.reporter, report.target, made);
    }
  }
}

void PartitionReports::forget_old(Time now) {
  for (const auto& [parties, report] : reports_)
    if (report.evictions != evictions_on(parties)) settle(parties, report);
  const auto older_than = [&](Duration age) {
    return [this, oldest = now - age](const auto& entry) { return clock_.start_of(entry.second.made) < oldest; };
  };
  std::erase_if(reports_, older_than(timing_.recent));
  std::erase_if(witnesses_, older_than(timing_.recent));
  std::erase_if(witnesses_, [&](const auto& entry) { return !view_.living(entry.second.reporter); });
  std::erase_if(settled_, older_than(timing_.pair_memory));
}

void PartitionReports::copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const {
  const Tick reference = clock_.tick_of(blank.header.stamp);
  const auto add = [&](const PartitionReport& report) {
    with_room(datagrams, blank, sizeof report).reports.push_back(report);
  };
  const auto copy = [&](const Report& report, PartitionReport::Kind kind) {
    add({report.reporter, report.target, age_at(reference, report.made), kind});
  };
  for (const auto& [parties, report] : reports_) copy(report, PartitionReport::Kind::kUnreachable);
  for (const auto& [parties, report] : settled_) copy(report, PartitionReport::Kind::kSettled);
  for (const auto& [host, missed] : witnesses_)
    add({missed.reporter, missed.reporter, age_at(reference, missed.made), PartitionReport::Kind::kWitnesses,
         static_cast<uint8_t>(missed.count)});
}

}  // namespace halyard
