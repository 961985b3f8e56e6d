// A hub's listening socket and connections.
#pragma once

#include <deque>

#include "launcher/mesh/acceptor.h"
#include "launcher/mesh/callee.h"
#include "launcher/mesh/hub.h"

namespace halyard::launcher::mesh {

// What a launcher's hubs, and its calls to hubs, have in common.
struct HubContext {
  Loop& loop;
  Secret secret;
  std::vector<HubAddress> listed;
  size_t reserved_descriptors = 0;
  const Join& own;
  Loop::Handler on_damage = [] {};
  std::optional<IpAddress> advertised{};
  ShortStart short_start{};
  HostIndex most_without_heads = RosterTree::kMostWithoutHeads;
};

class HubServer {
 public:
  // The roster, sent to 1,000 hosts at once, would overflow the first queue on the way, and leave each connection to
  // its retransmit timer.
  static constexpr size_t kBurstBytes = kMiB;
  static constexpr Duration kBurstGap = 10ms;
  // A poll looks at every caller, so a large hub lets news gather first.
  static constexpr Duration kPollDelayPerCaller = 10us;

  // Throws if the launcher may not have a descriptor for each host.
  HubServer(const HubContext& context, Fd listener, const HubAddress& entry);

  // Frees the port, sends what is left, and closes every connection.
  void finish(const std::optional<Ended>& ended);
  bool idle() const { return connections_.empty(); }

 private:
  void accept(std::unique_ptr<Connection> connection);
  void note_failed(const Connection& connection);
  void serve(ConnectionId id);
  void tick();
  void poll_soon();
  void poll();
  void send_burst();

  Hub hub_;
  Loop::Handler on_damage_;
  Fd listener_;
  std::optional<Acceptor> acceptor_;  // until `finish`
  std::map<ConnectionId, std::unique_ptr<Connection>> connections_;
  ConnectionId next_id_ = 0;
  std::deque<std::pair<ConnectionId, SharedBytes>> unsent_;
  Timer ticker_;
  Timer poller_;
  Timer pacer_;
};

}  // namespace halyard::launcher::mesh
