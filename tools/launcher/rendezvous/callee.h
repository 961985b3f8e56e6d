// A launcher's hello names the hub that it means to call, so that a stranger who listens at one hub's address cannot
// pass the call on to another hub.
#pragma once

#include "launcher/rendezvous/hub_address.h"
#include "path/handshake.h"

namespace halyard::launcher::rendezvous {

// `entry` is the one of --rendezvous that gave the address, or null for a backup hub, whose address came from the job.
Hello hello_to(const SocketAddress& dialled, const HubAddress* entry);

// Which calls one hub takes. One that arrives at the address that was dialled is always for it. But a router or a
// Kubernetes service may translate an entry of --rendezvous, and hosts may spell an entry differently. So a call for
// an entry is refused only if this hub knows that entry to be another hub's.
class CalleeCheck {
 public:
  // `served` is null for a backup hub. That may stand behind any entry that has its port.
  CalleeCheck(std::span<const HubAddress> listed, const HubAddress* served, uint16_t port);

  bool operator()(const Hello& hello, const SocketAddress& local_end) const;

 private:
  std::vector<uint64_t> other_entries_;
};

}  // namespace halyard::launcher::rendezvous
