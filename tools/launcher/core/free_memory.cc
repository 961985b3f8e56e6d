#include "launcher/core/free_memory.h"

#include <fstream>
#include <optional>

#include "base/bytes.h"

namespace halyard::launcher {
namespace {

// The number that follows `key` in a file of keys and values, or with an empty key, the file's first word.
std::optional<uint64_t> read_number(const std::string& path, std::string_view key = {}) {
  std::ifstream file(path);
  for (std::string word; !key.empty() && file >> word && word != key;) continue;
  uint64_t number = 0;
  if (file >> number) return number;
  return std::nullopt;
}

// What is left under the limit of a control group, counting the page cache that could be dropped as free.
uint64_t room_in(const std::string& folder, const char* limit_file, const char* usage_file, const std::string& prefix) {
  const std::optional<uint64_t> limit = read_number(folder + limit_file);
  if (!limit) return UINT64_MAX;
  const uint64_t usage = read_number(folder + usage_file).value_or(0);
  uint64_t cache = 0;
  for (const char* key : {"active_file", "inactive_file"})
    cache += read_number(folder + "/memory.stat", prefix + key).value_or(0);
  const uint64_t needed = usage - std::min(usage, cache);
  return *limit - std::min(*limit, needed);
}

}  // namespace

// A container or a Slurm step may have far less than the machine. The limit may be set on any ancestor of its group.
uint64_t free_memory() {
  uint64_t free = read_number("/proc/meminfo", "MemAvailable:").value_or(0) * kKiB;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool version_2 = line.starts_with("0::");
    if (!version_2 && line.find(":memory:") == std::string::npos) continue;
    for (std::string path = line.substr(line.find(':', line.find(':') + 1) + 1);; path.resize(path.rfind('/'))) {
      free = std::min(free, version_2 ? room_in("/sys/fs/cgroup" + path, "/memory.max", "/memory.current", "")
                                      : room_in("/sys/fs/cgroup/memory" + path, "/memory.limit_in_bytes",
                                                "/memory.usage_in_bytes", "total_"));
      if (path.find('/') == std::string::npos) break;
    }
  }
  return free;
}

}  // namespace halyard::launcher
