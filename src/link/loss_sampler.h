// Turns one TCP path's running totals into counts of packets that were sent and that were really lost.
#pragma once

#include <utility>

#include "base/path_stats.h"

namespace halyard {

// On a network that only queues or stalls, TCP still retransmits, and the peer then reports a duplicate (a DSACK). So a
// retransmission counts as a loss only if a later sample finds that the path has moved on and no report has come.
class LossSampler {
 public:
  struct Counts {
    uint64_t packets;
    uint64_t lost;
  };

  // Samples must be several round trips apart.
  Counts sample(const PathStats& stats) {
    // The kernel's totals have 32 bits and wrap, which unsigned subtraction allows for.
    const uint32_t packets = stats.packets - std::exchange(packets_, stats.packets);
    const uint32_t fresh = stats.retransmissions - std::exchange(retransmissions_, stats.retransmissions);
    const uint32_t duplicates = stats.duplicates - std::exchange(duplicates_, stats.duplicates);
    const bool moved = std::exchange(bytes_acked_, stats.bytes_acked) != stats.bytes_acked;

    const uint64_t lost = moved ? unconfirmed_ - std::min<uint64_t>(unconfirmed_, duplicates) : 0;
    unconfirmed_ += fresh;
    unconfirmed_ -= std::min<uint64_t>(unconfirmed_, duplicates + lost);
    return {packets, lost};
  }

 private:
  uint32_t packets_ = 0;
  uint32_t retransmissions_ = 0;
  uint32_t duplicates_ = 0;
  uint64_t bytes_acked_ = 0;
  uint64_t unconfirmed_ = 0;  // retransmissions that may yet be reported as duplicates
};

}  // namespace halyard
