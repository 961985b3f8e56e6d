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
      in_touch_(view.voters().size(), kNeverHeard) {}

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

void HeartbeatVector::note_question(HostIndex host, Tick asked, Tick now) {
  if (view_.votes(host) || clock_.start_of(asked) < clock_.start_of(now) - timing_.recent) return;
  const auto [question, is_new] = questions_.try_emplace(host, Question{now, asked});
  question->second.asked = std::max(question->second.asked, asked);
  has_new_question_ |= is_new;
}

bool HeartbeatVector::is_missed_since(HostIndex host, Time since, Time now) const {
  if (host_alive(host) > since) return false;
  const auto question = questions_.find(host);
  return question == questions_.end() ? view_.votes(host)
                                      : clock_.start_of(question->second.since) <= now - timing_.round_trip;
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
  if (!view_.votes(host)) return;
  Tick& known = in_touch_[view_.place_of(host)];
  known = std::max(known, clock_.tick_of(stamp));
}

Time HeartbeatVector::last_sign(HostIndex host) const {
  const auto found = exits_.find(host);
  return std::max(
      {host_alive(host), in_touch(host), clock_.start_of(found == exits_.end() ? kNeverHeard : found->second.latest)});
}

void HeartbeatVector::note_exit(HostIndex host, bool in_doubt, Time now) {
  Exits& exits = exits_[host];
  exits.latest = clock_.tick_of(now);
  doubtful_exits_ += in_doubt;
  if (!in_doubt) exits.undoubted.push_back(exits.latest);
}

bool HeartbeatVector::quorum_since(Time since) const {
  return is_quorum([&](HostIndex host) { return host_alive(host) >= since; });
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
  Rank in_favour = 0;
  Rank against = 0;
  for (const HostIndex host : view_.voters()) {
    if (is_heard(host))
      in_favour += view_.living_on(host);
    else
      against += view_.counted_on(host);
  }
  const Rank margin = in_favour - against - doubtful_exits_;
  // Two sides that have no living voter would count nothing against each other.
  if (in_favour == 0) return false;
  if (against == 0 || margin > 0) return true;
  if (const std::optional<HostIndex> loser = margin == 0 ? view_.tie_breaker() : std::nullopt)
    if (!is_heard(*loser)) return true;
  if (exits_.empty()) return false;

  Time opposed_at = kLongAgo;
  for (const HostIndex host : view_.voters())
    if (!is_heard(host) && view_.counted_on(host) > 0)
      opposed_at = std::max({opposed_at, host_alive(host), in_touch(host)});
  Rank kept = 0;
  const Time informed_at = listening_since_ + timing_.round_trip;  // before the alert, heartbeats had no vector
  for (const auto& [host, exits] : exits_) {
    for (const Tick tick : exits.undoubted) {
      const Time exited = clock_.start_of(tick);
      const Time last_word = std::min(host_alive(host), exited);
      kept += last_word >= std::max({exited - timing_.last_word, opposed_at + timing_.doubt_proof, informed_at});
    }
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

void HeartbeatVector::merge(const Datagram& datagram, Time now) {
  const Tick reference = clock_.tick_of(datagram.header.stamp);
  const Tick echo = clock_.tick_of(datagram.header.echo);
  const auto raise = [](Tick& known, Tick told) { known = std::max(known, told); };
  for (size_t place = 0; place < std::min(datagram.voters.size(), view_.voters().size()); ++place) {
    raise(hosts_[view_.voters()[place]], reference - datagram.voters[place].alive);
    raise(in_touch_[place], std::min(reference - datagram.voters[place].in_touch, echo));
  }
  for (const PartitionReport& report : datagram.reports)
    if (const HostIndex host = view_.host_of(report.reporter);
        !view_.votes(host) && report.kind != PartitionReport::Kind::kSettled)
      raise(hosts_[host], reference - report.made);
  for (const IndirectProbe& probe : datagram.indirect_probes) {
    if (probe.is_of_host) {
      note_question(view_.host_of(probe.rank), reference - probe.asked, clock_.tick_of(now));
      raise(hosts_[view_.host_of(probe.rank)], reference - probe.alive);
      continue;
    }
    ProbedRank& missed = probe_of(probe.rank, reference);
    raise(missed.asked, reference - probe.asked);
    raise(missed.alive, reference - probe.alive);
  }
}

void HeartbeatVector::forget_old(Time now) {
  std::erase_if(probed_, [&](const auto& entry) {
    return view_.has_stopped({entry.first}) || now - clock_.start_of(entry.second.asked) > timing_.recent;
  });
  std::erase_if(questions_,
                [&](const auto& entry) { return now - clock_.start_of(entry.second.asked) > timing_.recent; });
  if (!view_.unstopped().empty()) return;
  std::erase_if(exits_, [&](const auto& entry) { return clock_.start_of(entry.second.latest) < now - timing_.linger; });
}

std::vector<Datagram> HeartbeatVector::copy_onto(const Datagram& blank) const {
  const auto age = [reference = clock_.tick_of(blank.header.stamp)](Tick then) { return age_at(reference, then); };
  std::vector<Datagram> datagrams{blank};
  for (const HostIndex host : view_.voters())
    datagrams[0].voters.push_back({age(hosts_[host]), age(in_touch_[view_.place_of(host)])});
  const auto add = [&](const IndirectProbe& probe) {
    with_room(datagrams, blank, sizeof probe).indirect_probes.push_back(probe);
  };
  for (const auto& [host, question] : questions_)
    add({view_.ranks_on(host).front(), age(question.asked), age(hosts_[host]), true});
  for (const auto& [rank, missed] : probed_) add({rank, age(missed.asked), age(missed.alive)});
  return datagrams;
}

}  // namespace halyard
