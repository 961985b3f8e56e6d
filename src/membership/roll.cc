#include "membership/roll.h"

namespace halyard {

Roll::Roll(const Timing& timing, const View& view, const JobClock& clock, Rank own_rank)
    : timing_(timing), view_(view), clock_(clock), own_rank_(own_rank), hosts_(view.host_count(), JobClock::kUnknown) {}

void Roll::raise_alarm(Duration until, Time now) {
  if (!alarmed(now)) listening_since_ = now;
  alarm_until_ = std::max(alarm_until_, until);
}

void Roll::witness(Rank rank, Duration stamp) {
  Duration& host = hosts_[view_.host_of(rank)];
  host = std::max(host, stamp);
  if (const auto found = missed_.find(rank); found != missed_.end())
    found->second.alive = std::max(found->second.alive, stamp);
}

void Roll::inquire(Rank rank, Time now) { missed_[rank].asked = clock_.stamp(now); }

Time Roll::rank_alive(Rank rank) const {
  const auto found = missed_.find(rank);
  return clock_.local(found == missed_.end() ? JobClock::kUnknown : found->second.alive);
}

bool Roll::majority_since(Time since) const {
  Rank present = 0;
  for (HostIndex host = 0; host < hosts_.size(); ++host)
    if (host_alive(host) >= since || host == view_.host_of(own_rank_)) present += view_.living_on(host);
  return present > view_.living_count() / 2;
}

void Roll::merge(const Datagram& datagram) {
  const Duration reference = datagram.header.stamp;
  auto host = hosts_.begin() + datagram.header.first_host;
  for (const Age age : datagram.hosts) {
    *host = std::max(*host, clock_.stamp_at(age, reference));
    ++host;
  }
  for (const Inquiry& inquiry : datagram.inquiries) {
    Missed& missed = missed_[inquiry.rank];
    missed.asked = std::max(missed.asked, clock_.stamp_at(inquiry.asked, reference));
    missed.alive = std::max(missed.alive, clock_.stamp_at(inquiry.alive, reference));
  }
}

void Roll::forget_old(Time now) {
  std::erase_if(missed_, [&](const auto& entry) {
    return !view_.living(entry.first) || now - clock_.local(entry.second.asked) > timing_.recent;
  });
}

void Roll::copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const {
  const Duration reference = blank.header.stamp;
  for (HostIndex host = 0; host < hosts_.size();) {
    Datagram& datagram = with_room(datagrams, blank, sizeof(Age));
    datagram.header.first_host = host;
    for (size_t room = datagram.room(); room > 0 && host < hosts_.size(); --room)
      datagram.hosts.push_back(clock_.age(hosts_[host++], reference));
  }
  for (const auto& [rank, missed] : missed_)
    with_room(datagrams, blank, sizeof(Inquiry))
        .inquiries.push_back({rank, clock_.age(missed.asked, reference), clock_.age(missed.alive, reference)});
}

Datagram& with_room(std::vector<Datagram>& datagrams, const Datagram& blank, size_t bytes) {
  if (datagrams.empty() || datagrams.back().room() < bytes) datagrams.push_back(blank);
  return datagrams.back();
}

}  // namespace halyard
