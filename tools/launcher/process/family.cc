#include "launcher/process/family.h"

#include <fmt/format.h>
#include <sys/ptrace.h>

#include <csignal>
#include <filesystem>

namespace halyard::launcher {
namespace {

// An orphan becomes the child of one of these.
std::set<pid_t> own_ancestors() {
  std::set<pid_t> ancestors{1};
  for (pid_t pid = getppid(); pid > 0 && ancestors.insert(pid).second;)
    pid = kernel_status_of(pid).value_or(KernelStatus{}).parent;
  return ancestors;
}

}  // namespace

// It reads nothing for which the kernel would wait on a stranger's memory or disk.
ProcessTree::Reading ProcessTree::read() const {
  Reading reading;
  const std::set<pid_t> ancestors = own_ancestors();
  for (const pid_t pid : numbers_in_folder("/proc")) {
    const pid_t group = getpgid(pid);
    if (group <= 1 || group == launchers_group_) continue;
    const std::optional<KernelStatus> status = kernel_status_of(pid);
    if (!status || status->parent <= 0 || status->start_ticks < launched_at_) continue;
    if (!ancestors.contains(status->parent)) {
      if (const pid_t above = getpgid(status->parent); above > 0) reading.offshoots.emplace(above, group);
      continue;
    }
    const std::string folder = fmt::format("/proc/{}/fd/", pid);
    std::error_code closed;
    for (const int descriptor : numbers_in_folder(folder.c_str()))
      reading.holders.emplace(std::filesystem::read_symlink(folder + std::to_string(descriptor), closed), group);
  }
  return reading;
}

void ProcessTree::signal(const Family& family, int number) {
  if (!reading_) reading_ = read();
  const Reading& reading = *reading_;
  std::vector<pid_t> groups;
  const auto add = [&](const auto& range) {
    for (auto each = range.first; each != range.second; ++each)
      if (std::ranges::count(groups, each->second) == 0) groups.push_back(each->second);
  };
  if (family.group > 0) groups.push_back(family.group);
  add(reading.holders.equal_range(fmt::format("socket:[{}]", family.control)));
  for (size_t next = 0; next < groups.size();) add(reading.offshoots.equal_range(groups[next++]));
  for (const pid_t group : groups) kill(-group, number);
}

void freeze_program(pid_t process) {
  for (const pid_t thread : program_threads_among(process, threads_of(process)))
    if (ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) == 0) ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
}

}  // namespace halyard::launcher
