#include "membership/heartbeat_vector.h"

#include <algorithm>
#include <numeric>

namespace halyard {

HeartbeatVector::HeartbeatVector(const Timing& timing, const View& view, const JobClock& clock, Rank own_rank)
    : timing_(timing),
      view_(view),
      clock_(clock),
      own_rank_(own_rank),
      hosts_(view.host_count(), kNeverHeard),
      in_touch_(hosts_) {}

void HeartbeatVector::raise_alert(Duration until, Time now) {
  if (!alerted(now)) listening_since_ = now;
  alert_until_ = std::max(alert_until_, until);
}

void HeartbeatVector::note_alive(Rank rank, Duration stamp) {
  Tick& host = hosts_[view_.host_of(rank)];
  host = std::max(host, clock_.tick_of(stamp));
  note_rank_alive(rank, stamp);
}

void HeartbeatVector::note_rank_alive(Rank rank, Duration stamp) {
  if (const auto found = probed_.find(rank); found != probed_.end())
    found->second.alive = std::max(found->second.alive, clock_.tick_of(stamp));
}

void HeartbeatVector::probe_indirectly(Rank rank, Time now) {
  const Tick tick = clock_.tick_of(now);
  probe_of(rank, tick).asked = tick;
}

Time HeartbeatVector::rank_alive(Rank rank) const {
  const auto found = probed_.find(rank);
  return clock_.start_of(found == probed_.end() ? kNeverHeard : found->second.alive);
}

void HeartbeatVector::keep_probing(Rank rank, Time now) {
  const Tick tick = clock_.tick_of(now);
  probed_.try_emplace(rank, ProbedRank{.since = tick, .alive = tick}).first->second.asked = tick;
}

void HeartbeatVector::note_in_touch(HostIndex host, Duration stamp) {
  in_touch_[host] = std::max(in_touch_[host], clock_.tick_of(stamp));
}

Time HeartbeatVector::last_sign(HostIndex host) const {
  const auto found = exits_.find(host);
  return clock_.start_of(
      std::max({hosts_[host], in_touch_[host], found == exits_.end() ? kNeverHeard : found->second.latest}));
}

void HeartbeatVector::note_exit(HostIndex host, bool in_doubt, Time now) {
  Exits& exits = exits_[host];
  if (clock_.start_of(exits.latest) < now - timing_.last_word) exits.count = 0;
  exits.latest = clock_.tick_of(now);
  ++(in_doubt ? doubtful_exits_ : exits.count);
}

bool HeartbeatVector::quorum_since(Time since) const {
  return is_quorum([&](HostIndex host) {
    if (host_alive(host) >= since) return true;
    const auto admitted = admitted_at_.find(host);
    return admitted != admitted_at_.end() && admitted->second >= since && view_.votes_of(host).in_favour == 0;
  });
}

bool HeartbeatVector::quorum_in_touch_since(Time since) const {
  return is_quorum([&](HostIndex host) { return in_touch(host) >= since; });
}

// A voter that has exited counts on neither side, but for one case. Programs exit when they hear of a failure, which is
// before the failed have stopped, and that must not cost the rest their majority. So a voter keeps its vote against
// hosts that it had long ceased to hear. The processes there were in doubt by then, and count the same exit against
// themselves.
bool HeartbeatVector::is_quorum(FunctionRef<bool(HostIndex)> chosen) const {
  const HostIndex own = view_.host_of(own_rank_);
  const auto is_heard = [&](HostIndex host) { return host == own || chosen(host); };
  View::Votes total;
  for (HostIndex host = 0; host < hosts_.size(); ++host) {
    const View::Votes votes = is_heard(host) ? view_.votes_of(host) : View::Votes{0, view_.counted_on(host)};
    total.in_favour += votes.in_favour;
    total.against += votes.against;
  }
  const Rank margin = total.in_favour - total.against - doubtful_exits_;
  if (total.against == 0 || margin > 0) return true;
  if (const std::optional<HostIndex> loser = margin == 0 ? view_.tie_breaker(is_heard) : std::nullopt)
    if (!is_heard(*loser)) return true;
  if (exits_.empty()) return false;

  Time opposed_at = kLongAgo;
  for (HostIndex host = 0; host < hosts_.size(); ++host)
    if (is_heard(host) ? view_.votes_of(host).against > 0 : view_.counted_on(host) > 0)
      opposed_at = std::max(opposed_at, clock_.start_of(std::max(hosts_[host], in_touch_[host])));
  Rank kept = 0;
  for (const auto& [host, exits] : exits_) {
    const Time exited = clock_.start_of(exits.latest);
    const Time last_word = std::min(host_alive(host), exited);
    const Time informed_at = listening_since_ + timing_.round_trip;  // before the alert, its heartbeats had no vector
    if (last_word >= std::max({exited - timing_.last_word, opposed_at + timing_.doubt_proof, informed_at}))
      kept += exits.count;
  }
  return margin + kept > 0;
}

Time HeartbeatVector::in_touch_with_quorum(Time earliest, Time now) const {
  Tick held = clock_.tick_of(earliest) + 1;
  if (!quorum_in_touch_since(clock_.start_of(held))) return kLongAgo;
  for (Tick failed = clock_.tick_of(now) + 1; failed - held > 1;) {
    const Tick middle = std::midpoint(held, failed);
    (quorum_in_touch_since(clock_.start_of(middle)) ? held : failed) = middle;
  }
  return std::min(clock_.start_of(held), now);
}

void HeartbeatVector::merge(const Datagram& datagram) {
  const Tick reference = clock_.tick_of(datagram.header.stamp);
  auto host = hosts_.begin() + datagram.header.first_host;
  for (const Age age : datagram.hosts) {
    *host = std::max(*host, reference - age);
    ++host;
  }
  const Tick echo = clock_.tick_of(datagram.header.echo);
  host = in_touch_.begin() + datagram.header.first_host;
  for (const Age age : datagram.in_touch) {
    *host = std::max(*host, std::min(reference - age, echo));
    ++host;
  }
  for (const IndirectProbe& probe : datagram.indirect_probes) {
    ProbedRank& missed = probe_of(probe.rank, reference);
    missed.asked = std::max(missed.asked, reference - probe.asked);
    missed.alive = std::max(missed.alive, reference - probe.alive);
  }
}

void HeartbeatVector::forget_old(Time now) {
  std::erase_if(probed_, [&](const auto& entry) {
    return view_.has_stopped(view_.holder(entry.first)) || now - clock_.start_of(entry.second.asked) > timing_.recent;
  });
  if (!view_.unstopped().empty()) return;
  std::erase_if(exits_, [&](const auto& entry) { return clock_.start_of(entry.second.latest) < now - timing_.linger; });
}

void HeartbeatVector::copy_to(std::vector<Datagram>& datagrams, const Datagram& blank) const {
  const Tick reference = clock_.tick_of(blank.header.stamp);
  for (HostIndex host = 0; host < hosts_.size();) {
    Datagram& datagram = with_room(datagrams, blank, 2 * sizeof(Age));
    datagram.header.first_host = host;
    for (size_t room = datagram.room() / 2; room > 0 && host < hosts_.size(); --room, ++host) {
      datagram.hosts.push_back(age_at(reference, hosts_[host]));
      datagram.in_touch.push_back(age_at(reference, in_touch_[host]));
    }
  }
  for (const auto& [rank, missed] : probed_)
    with_room(datagrams, blank, sizeof(IndirectProbe))
        .indirect_probes.push_back({rank, age_at(reference, missed.asked), age_at(reference, missed.alive)});
}

}  // namespace halyard
