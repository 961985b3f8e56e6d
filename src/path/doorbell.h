// Wakes a thread that is asleep in a Poller, from any process on the host. It is a datagram socket with a name, so the
// ringer needs no descriptor for each peer.
#pragma once

#include <cstdint>

#include "base/handles.h"

namespace halyard {

class Doorbell {
 public:
  explicit Doorbell(uint64_t token);

  const Fd& descriptor() const { return socket_; }
  void silence() const;
  // Rings the bell of the process whose card has `token`.
  void ring(uint64_t token) const;

 private:
  Fd socket_;
};

}  // namespace halyard
