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

// While it lives, the process may open descriptors up to its hard limit. They stay valid afterwards. Keep it for a few
// system calls only: the program may rely on its soft limit, as one that uses select() does.
class BorrowedDescriptors {
 public:
  BorrowedDescriptors();
  BorrowedDescriptors(const BorrowedDescriptors&) = delete;
  ~BorrowedDescriptors();

 private:
  uint64_t soft_limit_ = 0;
  uint64_t raised_to_ = 0;  // zero if this object has changed nothing
};

// The address space that this process has in use, which is what `ulimit -v` limits. Zero if /proc does not say.
uint64_t address_bytes_in_use();

// How many cores' worth of time the process's control group may use: the least quota of that group and its ancestors,
// in version 1 or 2 of cgroups. Nothing if there is no quota. A test can put /proc and /sys under another `root`.
std::optional<double> cpu_quota(const std::string& root = "");

}  // namespace halyard
