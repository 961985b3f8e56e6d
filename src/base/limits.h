// The limits that a shell's ulimit, or a container, puts on this process.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace halyard {

// UINT64_MAX where there is no limit.
struct ResourceLimits {
  uint64_t address_bytes = UINT64_MAX;  // ulimit -v
  uint64_t file_bytes = UINT64_MAX;     // ulimit -f

  static ResourceLimits of_this_process();
};

// The address space that this process has in use, which is what `ulimit -v` limits. Zero if /proc does not say.
uint64_t address_bytes_in_use();

// How many cores' worth of time the process's control group may use: the least quota of that group and its ancestors,
// in version 1 or 2 of cgroups. Nothing if there is no quota. A test can put /proc and /sys under another `root`.
std::optional<double> cpu_quota(const std::string& root = "");

}  // namespace halyard
