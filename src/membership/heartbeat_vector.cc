#include "membership/heartbeat_vector.h"

namespace halyard {

HeartbeatVector::HeartbeatVector(const Timing& timing, const View& view, const JobClock& clock, Rank own_rank)
    : timing_(timing), view_(view), clock_(clock), own_rank_(own_rank), hosts_(view.host_count(), kNoWord) {}

void HeartbeatVector::raise_alarm(Duration until, Time now) {
  if (!alarmed(now)) listening_since_ = now;
  alarm_until_ = std::max(alarm_until_, until);
}

void HeartbeatVector::witness(Rank rank, Duration stamp) {
  const Tick grain = clock_.grain_of(stamp);
  Tick& host = hosts_[view_.host_of(rank)];
  host = std::max(host, grain);
  if (const auto found = missed_.find(rank); found != missed_.end())
    found->second.alive = std::max(found->second.alive, grain);
}

void HeartbeatVector::inquire(Rank rank, Time now) { missed_[rank].asked = clock_.grain_of(now); }

Time HeartbeatVector::rank_alive(Rank rank) const {
  const auto found = missed_.find(rank);
  return clock_.start_of(found == missed_.end() ? kNoWord : found->second.alive);
}

bool HeartbeatVector::majority_since(Time since) const {
  const HostIndex own = view_.host_of(own_rank_);
  Rank present = 0;
  for (HostIndex host = 0; host < hosts_.size(); ++host)
    if (host_alive(host) >= since || host == own) present += view_.living_on(host);
  return present > view_.living_count() / 2;
}

void HeartbeatVector::merge(const Datagram& datagram) {
  const Tick reference = clock_.grain_of(datagram.header.stamp);
  auto host = hosts_.begin() + datagram.header.first_host;
  for (const Age age : datagram.hosts) {
    *host = std::max(*host, reference - age);
    ++host;
  }
  for (const IndirectProbe& inquiry : datagram.inquiries) {
    Missed& missed = missed_[inquiry.rank];
    missed.asked = std::max(missed.asked, reference - inquiry.asked);
    missed.alive = std::max(missed.alive, reference - inquiry.alive);
  }
}

void HeartbeatVector::forget_old(Time now) {
  std::erase_if(missed_, [&](const auto& entry) {
    return !view_.living(entry.first) || now - clock_.start_of(entry.second.asked) > timing_.recent;
  });
}

void HeartbeatVector::copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const {
  const Tick reference = clock_.grain_of(blank.header.stamp);
  for (HostIndex host = 0; host < hosts_.size();) {
    Datagram& datagram = with_room(datagrams, blank, sizeof(Age));
    datagram.header.first_host = host;
    for (size_t room = datagram.room(); room > 0 && host < hosts_.size(); --room)
      datagram.hosts.push_back(age_at(reference, hosts_[host++]));
  }
  for (const auto& [rank, missed] : missed_)
    with_room(datagrams, blank, sizeof(IndirectProbe))
        .inquiries.push_back({rank, age_at(reference, missed.asked), age_at(reference, missed.alive)});
}

Datagram& with_room(std::vector<Datagram>& datagrams, const Datagram& blank, size_t bytes) {
  if (datagrams.empty() || datagrams.back().room() < bytes) datagrams.push_back(blank);
  return datagrams.back();
}

}  // namespace halyard
