// Summarises the failures that the recorded processes were told of. It needs no list of faults, so one host can do it.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "check/record.h"

namespace halyard::check {

// A stretch of time in which some process had been told of a failure, and was not yet running again.
struct Outage {
  struct Naming {
    UnixTime first = 0;
    UnixTime last = 0;
    std::string cause;
  };

  UnixTime first_told = 0;
  UnixTime last_told = 0;  // when the last process first heard
  int told = 0;
  std::map<Process, Naming> named;
  std::optional<UnixTime> running_again;  // by then, all that ever resumed had done so
};

std::vector<Outage> find_outages(const Records& records);

}  // namespace halyard::check
