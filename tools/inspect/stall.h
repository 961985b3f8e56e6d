// Finds a slow step in a survey, and the rank at which the stall began. It reads no clock and does no I/O.
#pragma once

#include <set>

#include "inspect/survey.h"

namespace halyard::inspect {

struct SlowStep {
  Rank rank = 0;
  Span span;
  bool has_ended = false;
};

// The slowest step that took longer than `limit`, and has ended within the last `recent`, or else one that is under
// way. Between two loops only a rank's own time counts, since groups may well wait for each other there.
std::optional<SlowStep> find_slow_step(const Survey& survey, Duration limit, Duration recent);

struct Origin {
  enum class Evidence : uint8_t {
    kBusy,     // it was outside the library's waits for much of the step
    kStopped,  // it was seen to be halted
    kBehind,   // all were waiting, and it was the furthest behind
  };

  Rank rank = 0;
  Evidence evidence{};
  Span step;                   // its own
  std::optional<Span> within;  // the save, or the innermost named span, that took most of that time
  std::vector<Rank> as_busy{};
};

// `stopped` has the ranks that were seen to be halted during that step.
Origin find_origin(const Survey& survey, const SlowStep& slow, const std::set<Rank>& stopped);

// As in "step 402 took 0.31 s", and "the stall began at rank 5 on alder (host 2), which ...".
std::string account(const SlowStep& slow);
std::string account(const Origin& origin, const Survey& survey);

}  // namespace halyard::inspect
