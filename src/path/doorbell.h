// Wakes a thread that is asleep in a Poller, from any process of the job on this host. It is a named Unix datagram
// socket, so the waking process needs no descriptor for each peer.
#pragma once

#include <cstdint>

#include "base/handles.h"
#include "path/secret.h"

namespace halyard {

class Doorbell {
 public:
  Doorbell(const Secret& secret, uint64_t token);

  const Fd& descriptor() const { return socket_; }
  // Consumes one wake-up.
  void silence() const;
  // Wakes the process whose endpoint has `token`.
  void ring(uint64_t token) const;

 private:
  Secret secret_;
  Fd socket_;
};

}  // namespace halyard
