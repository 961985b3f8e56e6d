// The identifiers of a job, and of its hosts and processes.
#pragma once

#include <compare>
#include <cstdint>

namespace halyard {

using Rank = int32_t;
using Incarnation = uint32_t;  // 0 for a process that started with the job
using HostIndex = uint32_t;    // dense, from 0; one for each launcher
using Member = int;            // a position in a group
using JobId = uint64_t;        // random, so that two jobs with one secret stay apart

constexpr Rank kNoRank = -1;

// One process of a job.
struct Identity {
  Rank rank = kNoRank;
  Incarnation incarnation = 0;

  auto operator<=>(const Identity&) const = default;
};

}  // namespace halyard
