// What a launcher knows beside the record.
#pragma once

#include "launcher/record/record.h"

namespace halyard::launcher {

using record::Cause;
using record::Record;

struct Circumstances {
  // No rank is to start any more, and those that are left at `kill_time` are to be killed.
  struct Stop {
    Cause cause;
    Time kill_time = kNever;
    bool spares_groups = true;  // a rank's grace begins again whenever it reports that it is going on
  };

  Time lease_end = kLongAgo;
  bool has_lease = false;
  std::span<const Token> next_keepers{};  // as in Node
  bool has_input = true;                  // no rank need wait for a copy of rank 0's
  std::optional<Stop> stop;
  bool awaits_vote = false;  // of a spare, without which the job could lose no host; or one that is to fill a gap
  Time heard_at = kLongAgo;  // from any other launcher
  bool lacks_ports = false;  // as in HostReport
};

}  // namespace halyard::launcher
