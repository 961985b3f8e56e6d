#pragma once

#include <cmath>
#include <cstdint>

#include "launcher/core/encoding.h"

namespace halyard::launcher::slow_hosts {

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

// The medians of the hosts' loads.
struct TypicalLoad {
  float busy = 0;
  float speed = 0;  // the median of `delivered_speed`
  uint32_t cores = 0;
  HALYARD_FIELDS(busy, speed, cores)
};

}  // namespace halyard::launcher::slow_hosts
