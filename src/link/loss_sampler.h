// Turns one TCP path's running totals into counts of packets that were sent and that were really lost.
#pragma once

#include <utility>

#include "base/path_stats.h"
#include "link/thresholds.h"

namespace halyard {

// On a network that only queues or stalls, TCP still retransmits, and the peer then reports a duplicate (a DSACK). So a
// retransmission counts as a loss only if a later sample finds that the path has moved on and no report has come.
// When packets overtake each other, the kernel counts only most of those reports, so what is left then shows loss only
// if it is more than half of the retransmissions, by a wide margin.
class LossSampler {
 public:
  struct Counts {
    uint64_t packets = 0;
    uint64_t lost = 0;
    uint64_t disorder = 0;  // packets that came twice or were overtaken
  };

  // Samples must be several round trips apart.
  Counts sample(const PathStats& stats) {
    // The kernel's totals have 32 bits and wrap, which unsigned subtraction allows for.
    const uint32_t packets = stats.packets - std::exchange(packets_, stats.packets);
    const uint32_t fresh = stats.retransmissions - std::exchange(retransmissions_, stats.retransmissions);
    const uint32_t duplicates = stats.duplicates - std::exchange(duplicates_, stats.duplicates);
    const bool moved = std::exchange(bytes_acked_, stats.bytes_acked) != stats.bytes_acked;
    const uint32_t reorderings = stats.reorderings - std::exchange(reorderings_, stats.reorderings);
    const uint64_t disorder = uint64_t{duplicates} + reorderings;
    if (reorderings != 0) {
      const uint64_t explained = 2 * uint64_t{duplicates};
      const uint64_t excess = doubtful_ - std::min(doubtful_, explained);
      const uint64_t lost = moved && excess >= kLeastLossesDespiteReordering ? excess : 0;
      doubtful_ += std::exchange(unconfirmed_, 0) + fresh;
      doubtful_ -= std::min(doubtful_, explained + lost);
      return {packets, lost, disorder};
    }
    doubtful_ -= std::min<uint64_t>(doubtful_, 2 * uint64_t{duplicates});

    const uint64_t lost = moved ? unconfirmed_ - std::min<uint64_t>(unconfirmed_, duplicates) : 0;
    unconfirmed_ += fresh;
    unconfirmed_ -= std::min<uint64_t>(unconfirmed_, duplicates + lost);
    return {packets, lost, disorder};
  }

 private:
  uint32_t packets_ = 0;
  uint32_t retransmissions_ = 0;
  uint32_t duplicates_ = 0;
  uint32_t reorderings_ = 0;
  uint64_t bytes_acked_ = 0;
  uint64_t unconfirmed_ = 0;  // retransmissions that may yet be reported as duplicates
  uint64_t doubtful_ = 0;     // those that came with reordering, less two for each report
};

}  // namespace halyard
