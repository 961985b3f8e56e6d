#include "launcher/process/capacity.h"

#include <unistd.h>

#include <sstream>

#include "base/proc.h"
#include "launcher/core/descriptors.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {
namespace {

uint64_t resident_bytes(pid_t pid) {
  uint64_t total_pages = 0;
  uint64_t resident_pages = 0;
  if (pid != 0) std::istringstream(read_proc_file(pid, "statm")) >> total_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

}  // namespace

size_t ranks_for_ports(PortRange ports) {
  constexpr size_t kLauncherPorts = 2;  // the status server's and the mesh's
  return ports.first == 0 ? SIZE_MAX : std::max<size_t>(ports.last - ports.first + 1, kLauncherPorts) - kLauncherPorts;
}

size_t room_for_ranks(std::span<const pid_t> running, PortRange ports) {
  const size_t room = std::min<size_t>(ranks_for_descriptors(descriptor_limit()), ranks_for_ports(ports));

  uint64_t largest = 0;
  uint64_t resident = 0;
  for (const pid_t pid : running) {
    const uint64_t bytes = resident_bytes(pid);
    largest = std::max(largest, bytes);
    resident += bytes;
  }
  if (largest == 0) return room;
  // A rank that is smaller than the largest may have only just started, so the difference is set aside for it.
  uint64_t free = free_memory();
  free -= std::min(free, largest * running.size() - resident);
  return std::min(room, running.size() + free / 100 * kPercentOfFreeMemoryForGuests / largest);
}

}  // namespace halyard::launcher
