#include "base/proc.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <link.h>
#include <sys/sysinfo.h>
#include <sys/wait.h>
#include <unistd.h>
#include <fstream>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <memory>
#include <sstream>
#include <system_error>

#include "base/handles.h"
#include "base/text.h"

#include "base/bytes.h"

namespace halyard {
namespace {

// The number that follows `key` in a file of keys and values, or with an empty key, the file's first word.
std::optional<uint64_t> read_number(const std::string& path, std::string_view key = {}) {
  std::ifstream file(path);
  for (std::string word; !key.empty() && file >> word && word != key;) continue;
  uint64_t number = 0;
  if (file >> number) return number;
  return std::nullopt;
}

// With no figure for what is available, as where /proc shows only processes, all that may be free counts.
uint64_t free_on_machine() {
  if (const std::optional<uint64_t> available = read_number("/proc/meminfo", "MemAvailable:")) return *available * kKiB;
  struct sysinfo facts {};
  return sysinfo(&facts) == 0 ? uint64_t{facts.totalram - facts.sharedram} * facts.mem_unit : UINT64_MAX;
}

// These give what is left under the limit of a control group. The caches that the kernel would drop count as free.
uint64_t room_under(uint64_t limit, uint64_t usage, uint64_t caches) {
  return limit - std::min(limit, usage - std::min(usage, caches));
}

uint64_t sum_in_statistics(const std::string& folder, std::initializer_list<const char*> keys) {
  uint64_t sum = 0;
  for (const char* key : keys) sum += read_number(folder + "/memory.stat", key).value_or(0);
  return sum;
}

uint64_t room_in_version_2(const std::string& folder) {
  const std::optional<uint64_t> limit = read_number(folder + "/memory.max");
  if (!limit) return UINT64_MAX;
  return room_under(*limit, read_number(folder + "/memory.current").value_or(0),
                    sum_in_statistics(folder, {"active_file", "inactive_file", "slab_reclaimable"}));
}

// The limit may be that of a group above, which a container cannot see. Only the machine says how much of the kernel's
// memory can be dropped.
uint64_t room_in_version_1(const std::string& folder) {
  const std::optional<uint64_t> own_limit = read_number(folder + "/memory.limit_in_bytes");
  if (!own_limit) return UINT64_MAX;
  const uint64_t limit = read_number(folder + "/memory.stat", "hierarchical_memory_limit").value_or(*own_limit);
  if (limit > UINT64_MAX / 4) return UINT64_MAX;  // it has none
  uint64_t slabs = read_number(folder + "/memory.kmem.usage_in_bytes").value_or(0);
  if (const std::optional<uint64_t> all = read_number("/proc/meminfo", "SReclaimable:"))
    slabs = std::min(slabs, *all * kKiB);
  return room_under(limit, read_number(folder + "/memory.usage_in_bytes").value_or(0),
                    slabs + sum_in_statistics(folder, {"total_active_file", "total_inactive_file"}));
}

}  // namespace

std::string read_proc_file(pid_t pid, const char* name) {
  const Fd file(open(fmt::format("/proc/{}/{}", pid, name).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 4 * kKiB> text;
  const ssize_t count = file ? read(file.get(), text.data(), text.size()) : 0;
  return {text.data(), static_cast<size_t>(std::max<ssize_t>(count, 0))};
}

std::optional<KernelStatus> kernel_status_of(pid_t pid) {
  enum Field {
    kState,
    kParent,
    kTerminal = 4,
    kUserTicks = 11,
    kSystemTicks,
    kReapedUserTicks,
    kReapedSystemTicks,
    kStartTicks = 19
  };  // counted from the one after the name
  const std::string text = read_proc_file(pid, "stat");
  const size_t open = text.find('(');
  const size_t close = text.rfind(") ");
  if (open == std::string::npos || close == std::string::npos) return std::nullopt;
  const auto fields = split(std::string_view(text).substr(close + 2), ' ');
  if (fields.size() <= kStartTicks) return std::nullopt;
  const auto number = [&](Field field) { return std::strtoll(fields[field].data(), nullptr, 10); };
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  return KernelStatus{text.substr(open + 1, close - open - 1),
                      fields[kState][0],
                      static_cast<pid_t>(number(kParent)),
                      tick * (number(kUserTicks) + number(kSystemTicks)),
                      static_cast<uint64_t>(number(kStartTicks)),
                      number(kTerminal) != 0,
                      tick * (number(kReapedUserTicks) + number(kReapedSystemTicks))};
}

std::vector<pid_t> children_of(pid_t pid) {
  std::vector<pid_t> all;
  for (const pid_t thread : threads_of(pid)) {
    std::istringstream children(read_proc_file(pid, fmt::format("task/{}/children", thread).c_str()));
    for (pid_t child = 0; children >> child;) all.push_back(child);
  }
  return all;
}

Duration cpu_of_descendants(pid_t pid) {
  Duration sum = kernel_status_of(pid).value_or(KernelStatus{}).reaped_cpu;
  for (const pid_t child : children_of(pid))
    sum += kernel_status_of(child).value_or(KernelStatus{}).cpu + cpu_of_descendants(child);
  return sum;
}

std::vector<int> numbers_in_folder(const char* path) {
  std::vector<int> numbers;
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(opendir(path), closedir);
  while (const dirent* entry = folder ? readdir(folder.get()) : nullptr)
    if (entry->d_name[0] >= '0' && entry->d_name[0] <= '9') numbers.push_back(std::atoi(entry->d_name));
  return numbers;
}

uint64_t mount_id_of(const char* path) {
  const Fd file(open(path, O_PATH | O_CLOEXEC));
  const auto id = file ? read_number(fmt::format("/proc/thread-self/fdinfo/{}", file.get()), "mnt_id:") : std::nullopt;
  if (!id) throw std::system_error(errno, std::generic_category());
  return *id;
}

std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

std::vector<pid_t> threads_of(pid_t pid) { return numbers_in_folder(fmt::format("/proc/{}/task", pid).c_str()); }

// A thread has its process's name unless it was given another.
std::vector<pid_t> program_threads_among(pid_t pid, std::vector<pid_t> threads) {
  const std::string program = read_proc_file(pid, "comm");
  std::erase_if(threads, [&](pid_t thread) {
    const std::string name = read_proc_file(thread, "comm");
    return name != program && (name.empty() || name.starts_with("halyard-") || name.starts_with("iou-"));
  });
  return threads;
}

size_t count_program_threads(pid_t pid) {
  const size_t count = program_threads_among(pid, threads_of(pid)).size();
  return count > kSanitizerThreads ? count - kSanitizerThreads : count;
}

std::optional<ThreadTimes> times_of(pid_t thread) {
  const std::string text = read_proc_file(thread, "schedstat");
  if (text.empty()) return std::nullopt;
  char* rest = nullptr;
  const Duration ran(std::strtoll(text.c_str(), &rest, 10));
  return ThreadTimes{ran, Duration(std::strtoll(rest, nullptr, 10))};
}

// The last field of /proc/PID/stat is the wait status that the process will have.
int signal_being_dumped(pid_t pid) {
  if (read_proc_file(pid, "status").find("CoreDumping:\t1") == std::string::npos) return 0;
  const std::string stat = read_proc_file(pid, "stat");
  const int signal = WTERMSIG(std::atoi(stat.c_str() + (stat.rfind(' ') + 1)));
  return signal != 0 ? signal : SIGABRT;  // Linux before 5.17 does not show it yet
}

// The library's constructors run before the C library's, and so cannot read the environment.
bool is_under_valgrind() {
  const auto is_valgrinds = [](dl_phdr_info* library, size_t, void*) -> int {
    return std::string_view(library->dlpi_name).find("vgpreload_core") != std::string_view::npos;
  };
  static const bool preloaded = dl_iterate_phdr(is_valgrinds, nullptr) != 0;
  return preloaded;
}

// A container or a Slurm step may have far less than the machine. The limit may be set on any ancestor of its group.
uint64_t free_memory() {
  uint64_t free = free_on_machine();
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool version_2 = line.starts_with("0::");
    if (!version_2 && line.find(":memory:") == std::string::npos) continue;
    for (std::string path = line.substr(line.find(':', line.find(':') + 1) + 1);; path.resize(path.rfind('/'))) {
      free = std::min(free, version_2 ? room_in_version_2("/sys/fs/cgroup" + path)
                                      : room_in_version_1("/sys/fs/cgroup/memory" + path));
      if (path.find('/') == std::string::npos) break;
    }
  }
  return free;
}

}  // namespace halyard
