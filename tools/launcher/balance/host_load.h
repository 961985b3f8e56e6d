#pragma once

#include <cmath>
#include <cstdint>

#include "launcher/core/encoding.h"
#include "status/records.h"

namespace halyard::launcher::balance {

// What one host's ranks asked of their machine in one window, and what they got.
struct HostLoad {
  float busy = 0;  // the share of the time that the busiest rank spent outside the library's waits

  // These are in cores: seconds of processor time in each second.
  float cpu = 0;      // used by the ranks
  float delay = 0;    // for which their compute threads were runnable, and waited for a core
  float helpers = 0;  // used by the processes that they have started
  float foreign = 0;  // used by other programs, on the cores that the ranks may use
  float steal = 0;    // taken from those cores by a hypervisor

  float stopped = 0;     // the share of the time for which the ranks were stopped by a signal
  float speed = 0;       // of the processor, in steps of a fixed calculation in each nanosecond of processor time
  uint32_t cores = 0;    // that the ranks may use
  uint32_t threads = 0;  // that compute
  HALYARD_FIELDS(busy, cpu, delay, helpers, foreign, steal, stopped, speed, cores, threads)

  bool is_plausible() const {
    return std::isfinite(busy + cpu + delay + helpers + foreign + steal + stopped + speed) && speed > 0;
  }
};

// How fast the machine runs the ranks' work, in the unit of HostLoad::speed. It does not depend on how much work that
// is.
double delivered_speed(const HostLoad& load, uint32_t typical_cores);
// Not if the ranks mostly sleep, or wait for files.
bool is_limited_by_machine(const HostLoad& load);

struct RankLoad {
  float busy = 0;  // the share of the time that it spent neither in the library's waits nor saving
  float cpu = 0;   // these two are as in HostLoad, for the threads that compute
  float delay = 0;
  std::array<int64_t, 3> first{};  // the first cell of its block
  HALYARD_FIELDS(busy, cpu, delay, first)
};

struct HostWork {
  HostLoad load;
  JobId job = 0;
  GridRecord grid;  // of one of the ranks; it is rigid if any one's is
  std::vector<RankLoad> ranks;
  HALYARD_FIELDS(load, job, grid, ranks)

  bool is_plausible() const {
    const auto is_finite = [](const RankLoad& rank) { return std::isfinite(rank.busy + rank.cpu + rank.delay); };
    return load.is_plausible() && std::ranges::all_of(ranks, is_finite);
  }
};

// The medians of the hosts' loads.
struct TypicalLoad {
  float busy = 0;
  float speed = 0;  // the median of `delivered_speed`
  uint32_t cores = 0;
  HALYARD_FIELDS(busy, speed, cores)
};

}  // namespace halyard::launcher::balance
