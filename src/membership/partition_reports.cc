#include "membership/partition_reports.h"

#include <tuple>

namespace halyard {
namespace {

constexpr size_t kMostDisputes = 1024;    // ten datagrams; a tenth of 1,000 hosts gone deaf makes about 600
constexpr size_t kMoreWithinHosts = 512;  // a host whose own complaints were crowded out would vouch for the dead

}  // namespace

void PartitionReports::note(Rank complainant, Rank respondent, Tick made) {
  const bool are_hosts = complainant == respondent || view_.host_of(complainant) != view_.host_of(respondent);
  const uint32_t one = are_hosts ? view_.host_of(complainant) : complainant;
  const uint32_t other = are_hosts ? view_.host_of(respondent) : respondent;
  const Parties parties{are_hosts, std::min(one, other), std::max(one, other)};
  if (const auto found = disputes_.find(parties); found != disputes_.end())
    found->second.made = std::max(found->second.made, made);
  else if (disputes_.size() < kMostDisputes + (are_hosts ? 0 : kMoreWithinHosts))
    disputes_.emplace(parties, Dispute{complainant, respondent, made});
}

bool PartitionReports::both_alive(Rank one, Rank other, Time since) const {
  return std::min(roll_.host_alive(view_.host_of(one)), roll_.host_alive(view_.host_of(other))) >= since;
}

bool PartitionReports::lacks_majority(HostIndex host, Time now) const {
  const auto found = disputes_.find({true, host, host});
  return found != disputes_.end() && clock_.start_of(found->second.made) >= now - timing_.suspect_after;
}

int PartitionReports::count(bool among_hosts, uint32_t party, Time now) const {
  return std::ranges::count_if(disputes_, [&](const auto& entry) {
    const auto& [parties, dispute] = entry;
    return parties.are_hosts == among_hosts && (parties.lower == party) != (parties.higher == party) &&
           both_alive(dispute.complainant, dispute.respondent, now - timing_.recent);
  });
}

Rank PartitionReports::loser(Rank one, Rank other, Time now) const {
  const auto blame = [&](Rank rank) {
    const HostIndex host = view_.host_of(rank);
    const bool among_hosts = view_.host_of(one) != view_.host_of(other);
    return std::tuple(lacks_majority(host, now), count(among_hosts, among_hosts ? host : rank, now),
                      -view_.living_on(host), host, rank);
  };
  return blame(one) > blame(other) ? one : other;
}

bool PartitionReports::any_within(HostIndex host) const {
  return std::ranges::any_of(disputes_, [&](const auto& entry) {
    return !entry.first.are_hosts && view_.host_of(entry.second.respondent) == host;
  });
}

// A deaf host cannot tell that the others are alive, so it complains of every silence, and those who can tell sift
// them.
void PartitionReports::merge(const Datagram& datagram, Time now) {
  for (const PartitionReport& complaint : datagram.complaints)
    if (both_alive(complaint.complainant, complaint.respondent, now - timing_.suspect_after))
      note(complaint.complainant, complaint.respondent, clock_.grain_of(datagram.header.stamp) - complaint.made);
}

void PartitionReports::forget_old(Time now) {
  std::erase_if(disputes_,
                [&](const auto& entry) { return now - clock_.start_of(entry.second.made) > timing_.recent; });
}

void PartitionReports::copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const {
  const Tick reference = clock_.grain_of(blank.header.stamp);
  for (const auto& [parties, dispute] : disputes_)
    with_room(datagrams, blank, sizeof(PartitionReport))
        .complaints.push_back({dispute.complainant, dispute.respondent, age_at(reference, dispute.made)});
}

}  // namespace halyard
