#include "base/limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <utility>

#include "base/proc.h"
#include "base/text.h"

namespace halyard {
namespace {

uint64_t limit_of(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY ? limit.rlim_cur : UINT64_MAX;
}

// Version 2 has "QUOTA PERIOD" in one file, and version 1 has a file for each. No quota is "max" or -1.
std::optional<double> quota_in(const std::string& folder) {
  std::string quota;
  std::string period;
  if (!(std::ifstream(folder + "/cpu.max") >> quota >> period)) {
    std::ifstream(folder + "/cpu.cfs_quota_us") >> quota;
    std::ifstream(folder + "/cpu.cfs_period_us") >> period;
  }
  const auto number = [](const std::string& text) {
    return static_cast<double>(std::strtol(text.c_str(), nullptr, 10));
  };
  if (number(quota) <= 0 || number(period) <= 0) return std::nullopt;
  return number(quota) / number(period);
}

}  // namespace

ResourceLimits ResourceLimits::of_this_process() { return {limit_of(RLIMIT_AS), limit_of(RLIMIT_FSIZE)}; }

// One short of the hard limit, so that a program which raises its own meanwhile can be told apart, and keeps it.
BorrowedDescriptors::BorrowedDescriptors() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur + 1 >= limit.rlim_max) return;
  soft_limit_ = std::exchange(limit.rlim_cur, limit.rlim_max - 1);
  if (setrlimit(RLIMIT_NOFILE, &limit) == 0) raised_to_ = limit.rlim_cur;
}

BorrowedDescriptors::~BorrowedDescriptors() {
  rlimit limit{};
  if (raised_to_ == 0 || getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur != raised_to_) return;
  limit.rlim_cur = soft_limit_;
  setrlimit(RLIMIT_NOFILE, &limit);
}

uint64_t address_bytes_in_use() {
  return std::strtoull(read_proc_file(getpid(), "statm").c_str(), nullptr, 10) * getpagesize();
}

std::optional<double> cpu_quota(const std::string& root) {
  std::optional<double> least;
  std::ifstream groups(root + "/proc/self/cgroup");
  for (std::string id, controllers, path;
       std::getline(groups, id, ':') && std::getline(groups, controllers, ':') && std::getline(groups, path);) {
    if (!controllers.empty() && std::ranges::count(split(controllers, ','), "cpu") == 0) continue;
    // A container often sees the host's path for its group, though that group is mounted as the top folder. Going up to
    // the top finds it in either case.
    const std::string top = root + (controllers.empty() ? "/sys/fs/cgroup" : "/sys/fs/cgroup/cpu");
    for (std::string folder = top + path; folder.size() >= top.size(); folder.resize(folder.rfind('/')))
      if (const std::optional<double> quota = quota_in(folder)) least = std::min(*quota, least.value_or(*quota));
  }
  return least;
}

}  // namespace halyard
