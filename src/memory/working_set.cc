#include "memory/working_set.h"

#include <unistd.h>

#include <bit>
#include <cstdint>
#include <fstream>

namespace halyard {

// This reads sysfs, because sysconf gives the size of one cache on some processors and of a whole socket's on others.
size_t last_level_cache_bytes() {
  size_t kibibytes = 0;
  std::ifstream("/sys/devices/system/cpu/cpu0/cache/index3/size") >> kibibytes;

  size_t sharers = 0;
  std::ifstream map("/sys/devices/system/cpu/cpu0/cache/index3/shared_cpu_map");
  map.imbue(std::locale::classic());  // the program's locale might take the commas for part of a number
  for (uint32_t cores = 0; map >> std::hex >> cores; map.ignore()) sharers += std::popcount(cores);

  const long online = sysconf(_SC_NPROCESSORS_ONLN);
  return kibibytes == 0 || sharers == 0 || online < 1 ? SIZE_MAX : kibibytes * kKiB * online / sharers;
}

}  // namespace halyard
