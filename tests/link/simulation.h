#pragma once

#include <cstddef>
#include <cstdint>

namespace halyard::sim {

// Counters summed over runs, so that a test can tell that the faults had an effect.
struct Totals {
  uint64_t fragments = 0;
  uint64_t retransmits = 0;
  uint64_t hedges = 0;
  uint64_t duplicates = 0;
  uint64_t held_fragments = 0;
  uint64_t resumed = 0;
};

struct Variation {
  bool quiets_fail = false;
  size_t packet_bytes = 0;
  bool tcp = false;     // every path is a modelled TCP connection, whose packets can be lost
  bool strips = false;  // puts take the two best paths as strips do
  bool relays = false;  // most paths lead through relays, which die, stall and deliver late with no sign to either end
  // Links are sometimes told of congestion, superseded paths are closed, and paths may never stop breaking.
  bool congestion = false;
};

// Runs two programs under random faults, then stops the faults and requires that they finish. Everything follows from
// the seed. Throws a Violation.
void simulate(uint64_t seed, Totals& totals, Variation variation = {});

}  // namespace halyard::sim
