#include "detector/detours.h"

#include "detector/thresholds.h"
#include "membership/observer_graph.h"
#include "membership/relays.h"

namespace halyard {

Detours::Detours(const Membership& membership, Rank own_rank, DatagramSocket& socket, Time now)
    : membership_(membership), self_{own_rank, 0}, socket_(socket), next_warming_(now + thresholds::kFirstWarming) {}

void Detours::send(const Membership::Outgoing& outgoing, Time now) {
  const auto& [to, body, urgent] = outgoing;
  const Datagram::Header header = header_of_datagram(body);
  if (!is_remote(header.to.rank)) return socket_.send(to, body, urgent, now);

  Route& route = route_to(header.to.rank, now);
  if (header.flags & Datagram::kAnswerMe) route.asked_at = std::min(route.asked_at, now);
  const bool is_missed = route.silent_since <= now - timing_.pause_gap && route.asked_at <= now - timing_.resend;
  const uint8_t marks = is_missed ? kWantsCopies : 0;
  socket_.send(to, body, urgent, now, marks);
  if (!is_missed && now >= route.wanted_until) return;

  if (now >= route.counting_until) {
    route.counting_until = now + timing_.fast_heartbeat;
    route.copied = 0;
  }
  if (++route.copied > thresholds::kMostCopiedDatagrams) return;
  socket_.send_on_new_flow(to, body, urgent, marks | kIsCopy);
  const std::vector<const Endpoint*> relays = relays_between(view_, own_host_, to.host);
  // The second copy tries each of the other relays in turn, until one has brought something from the peer.
  if (relays.size() > 2 && route.heard_at <= now - timing_.suspect_after)
    route.second_relay = 1 + route.second_relay % (relays.size() - 1);
  for (const size_t place : {size_t{0}, route.second_relay})
    if (place < relays.size())
      socket_.send_through(*relays[place], body, urgent, now, marks | kIsCopy | place * kRelayUnit);
}

bool Detours::note_received(ByteView body, uint8_t marks, Time now) {
  const Datagram::Header header = header_of_datagram(body);
  // Where a launcher does not relay, a rank may have been given its port.
  if ((marks & kIsCopy) && (header.to != self_ || header.from == self_)) return false;
  if (header.to != self_ || !is_remote(header.from.rank)) return true;
  Route& route = route_to(header.from.rank, now);
  route.wanted_until = marks & kWantsCopies ? now + timing_.alert : kLongAgo;
  route.heard_at = now;
  if (marks >= kRelayUnit) route.second_relay = marks / kRelayUnit;
  if (marks & kIsCopy) return true;
  route.silent_since = now;
  route.asked_at = kNever;
  return true;
}

// A datagram to this process itself uses the route both ways.
void Detours::keep_relays_warm(Time now) {
  if (now < next_warming_) return;
  std::set<HostIndex> warm = membership_.needed_hosts(now);
  const std::vector<HostIndex> needed(warm.begin(), warm.end());
  next_warming_ = now + jittered(timing_.keep_warm, random_word());
  if (needed.empty()) return;
  for (const HostIndex host : first_neighbours(view_, own_host_)) warm.insert(host);
  const Datagram echo{.header = {.kind = Datagram::Kind::kProbe, .from = self_, .to = self_}};
  for (const HostIndex host : needed)
    for (const Endpoint* relay : relays_between(view_, own_host_, host))
      if (warm.insert(relay->host).second) socket_.send_through(*relay, echo.encode(), false, now, kIsCopy);
}

}  // namespace halyard
