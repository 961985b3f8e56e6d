#include "membership/partition_reports.h"

#include <set>
#include <tuple>

#include "base/assert.h"

namespace halyard {

void PartitionReports::note(Rank reporter, Rank target, Tick made) {
  const bool are_hosts = reporter == target || view_.host_of(reporter) != view_.host_of(target);
  const uint32_t one = are_hosts ? view_.host_of(reporter) : reporter;
  const uint32_t other = are_hosts ? view_.host_of(target) : target;
  const Parties parties{are_hosts, std::min(one, other), std::max(one, other)};
  const Report report{reporter, target, made, incarnation_of(target), evictions_on(parties)};
  if (const auto found = reports_.find(parties); found != reports_.end()) {
    if (found->second.evictions != report.evictions) settle(parties, found->second);
    if (made > found->second.made) found->second = report;
  } else if (reports_.size() < thresholds::kMostReports + (are_hosts ? 0 : thresholds::kMoreReportsWithinHosts)) {
    reports_.emplace(parties, report);
  }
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

// Evicting a set of parties ends every partial partition if the set is a vertex cover of the broken pairs. The smallest
// is too costly to find, so this follows the greedy rule: take the party that is most to blame, drop the pairs that it
// explains, and repeat. Whichever of the two is taken first loses.
Rank PartitionReports::loser(Rank one, Rank other, Time now) const {
  const bool among_hosts = view_.host_of(one) != view_.host_of(other);
  const auto party_of = [&](Rank rank) { return among_hosts ? view_.host_of(rank) : static_cast<uint32_t>(rank); };
  std::map<uint32_t, std::set<uint32_t>> broken;
  const auto add_pair = [&](uint32_t a, uint32_t b) { broken[a].insert(b), broken[b].insert(a); };
  add_pair(party_of(one), party_of(other));
  for (const auto& [parties, report] : reports_)
    if (parties.are_hosts == among_hosts && parties.lower != parties.higher &&
        both_alive(report.reporter, report.target, now - timing_.recent))
      add_pair(parties.lower, parties.higher);
  for (const auto& [parties, report] : settled_)
    if (among_hosts) add_pair(parties.lower, parties.higher);

  const auto blame = [&](const auto& entry) {
    const auto& [party, unreachable] = entry;
    const bool no_quorum = among_hosts && lacks_quorum(party, now);
    return std::tuple(no_quorum, unreachable.size(), among_hosts ? -view_.living_on(party) : 0, party);
  };
  for (;;) {
    const auto worst = std::ranges::max_element(broken, {}, blame);
    HALYARD_ASSERT(worst != broken.end());
    if (worst->first == party_of(one)) return one;
    if (worst->first == party_of(other)) return other;
    for (const uint32_t explained : worst->second) broken.at(explained).erase(worst->first);
    broken.erase(worst);
  }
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
    if (report.settled) {
      const auto [lower, higher] = std::minmax({view_.host_of(report.reporter), view_.host_of(report.target)});
      settle({true, lower, higher}, {report.reporter, report.target, made});
    } else if (is_current(report) && both_alive(report.reporter, report.target, now - timing_.suspect_after)) {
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
  std::erase_if(settled_, older_than(timing_.pair_memory));
}

void PartitionReports::copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const {
  const Tick reference = clock_.tick_of(blank.header.stamp);
  const auto copy = [&](const Report& report, bool settled) {
    with_room(datagrams, blank, sizeof(PartitionReport))
        .reports.push_back(
            {report.reporter, report.target, age_at(reference, report.made), report.incarnation, settled});
  };
  for (const auto& [parties, report] : reports_) copy(report, false);
  for (const auto& [parties, report] : settled_) copy(report, true);
}

}  // namespace halyard
