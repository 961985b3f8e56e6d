// Sends membership's datagrams, and copies of them by other routes while the usual one to a peer seems broken: through
// two of the pair's relays, and on a new flow. Membership takes a copy as it would the original, so a cut that can be
// gone round does not exist for it, and one that cannot is judged as soon as ever.
#pragma once

#include <map>

#include "detector/datagram_socket.h"
#include "membership/membership.h"

namespace halyard {

class Detours {
 public:
  Detours(const Membership& membership, Rank own_rank, DatagramSocket& socket, Time now);

  void send(const Membership::Outgoing& outgoing, Time now);
  // Returns false for a copy that is not for membership.
  bool note_received(ByteView body, uint8_t marks, Time now);
  // Now and then it uses the routes to the relays that its data would need, since a cold one can take seconds to open.
  void keep_relays_warm(Time now);

 private:
  struct Route {
    Time silent_since;             // on the usual route
    Time heard_at = silent_since;  // by any
    size_t second_relay = 1;
    Time asked_at = kNever;          // first, within that silence
    Time wanted_until = kLongAgo;    // the peer wants copies
    Time counting_until = kLongAgo;  // of `copied`
    int copied = 0;
  };

  bool is_remote(Rank rank) const { return rank >= 0 && rank < view_.size() && view_.host_of(rank) != own_host_; }
  Route& route_to(Rank rank, Time now) { return routes_.try_emplace(rank, Route{now}).first->second; }

  const Membership& membership_;
  const View& view_ = membership_.view();
  const Timing& timing_ = membership_.timing();
  const Identity self_;
  const HostIndex own_host_ = view_.host_of(self_.rank);
  DatagramSocket& socket_;
  std::map<Rank, Route> routes_;
  Time next_warming_;
};

}  // namespace halyard
