#include "membership/heartbeat_vector.h"

namespace halyard {

HeartbeatVector::HeartbeatVector(const Timing& timing, const View& view, const JobClock& clock, Rank own_rank)
    : timing_(timing), view_(view), clock_(clock), own_rank_(own_rank), hosts_(view.host_count(), kNeverHeard) {}

void HeartbeatVector::raise_alert(Duration until, Time now) {
  if (!alerted(now)) listening_since_ = now;
  alert_until_ = std::max(alert_until_, until);
}

void HeartbeatVector::note_alive(Rank rank, Duration stamp) {
  const Tick tick = clock_.tick_of(stamp);
  Tick& host = hosts_[view_.host_of(rank)];
  host = std::max(host, tick);
  if (const auto found = probed_.find(rank); found != probed_.end())
    found->second.alive = std::max(found->second.alive, tick);
}

void HeartbeatVector::probe_indirectly(Rank rank, Time now) { probed_[rank].asked = clock_.tick_of(now); }

Time HeartbeatVector::rank_alive(Rank rank) const {
  const auto found = probed_.find(rank);
  return clock_.start_of(found == probed_.end() ? kNeverHeard : found->second.alive);
}

bool HeartbeatVector::quorum_since(Time since) const {
  const HostIndex own = view_.host_of(own_rank_);
  Rank present = 0;
  for (HostIndex host = 0; host < hosts_.size(); ++host)
    if (host_alive(host) >= since || host == own) present += view_.votes_of(host);
  return present > view_.living_count() / 2;
}

void HeartbeatVector::merge(const Datagram& datagram) {
  const Tick reference = clock_.tick_of(datagram.header.stamp);
  auto host = hosts_.begin() + datagram.header.first_host;
  for (const Age age : datagram.hosts) {
    *host = std::max(*host, reference - age);
    ++host;
  }
  for (const IndirectProbe& probe : datagram.indirect_probes) {
    ProbedRank& missed = probed_[probe.rank];
    missed.asked = std::max(missed.asked, reference - probe.asked);
    missed.alive = std::max(missed.alive, reference - probe.alive);
  }
}

void HeartbeatVector::forget_old(Time now) {
  std::erase_if(probed_, [&](const auto& entry) {
    return !view_.living(entry.first) || now - clock_.start_of(entry.second.asked) > timing_.recent;
  });
}

void HeartbeatVector::copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const {
  const Tick reference = clock_.tick_of(blank.header.stamp);
  for (HostIndex host = 0; host < hosts_.size();) {
    Datagram& datagram = with_room(datagrams, blank, sizeof(Age));
    datagram.header.first_host = host;
    for (size_t room = datagram.room(); room > 0 && host < hosts_.size(); --room)
      datagram.hosts.push_back(age_at(reference, hosts_[host++]));
  }
  for (const auto& [rank, missed] : probed_)
    with_room(datagrams, blank, sizeof(IndirectProbe))
        .indirect_probes.push_back({rank, age_at(reference, missed.asked), age_at(reference, missed.alive)});
}

}  // namespace halyard
