#include "launcher/process/family.h"

#include <sys/ptrace.h>

#include <csignal>
#include <fstream>
#include <set>

#include "base/proc.h"
#include "path/secret.h"

namespace halyard::launcher {
namespace {

bool has_handler(pid_t pid, int signal) {
  std::ifstream facts("/proc/" + std::to_string(pid) + "/status");
  for (std::string word; facts >> word && word != "SigCgt:";) continue;
  uint64_t caught = 0;
  facts >> std::hex >> caught;
  const auto catches = [&](int each) { return (caught >> (each - 1) & 1) != 0; };
  // With a trap on EXIT, bash catches every fatal signal, only to die of it afterwards.
  return catches(signal) && !(catches(SIGSYS) && catches(SIGVTALRM) && catches(SIGXCPU));
}

}  // namespace

rlim_t new_mark() { return random_word() >> 2 | rlim_t{1} << 62; }

// It reads nothing for which the kernel would wait on a stranger's memory or disk.
const std::vector<pid_t>& ProcessTree::processes_of(const Family& family) {
  if (marked_) return (*marked_)[family.mark];
  auto& marked = marked_.emplace();
  for (const pid_t pid : numbers_in_folder("/proc"))
    if (rlimit limit{}; prlimit(pid, kMarkedLimit, nullptr, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY)
      marked[limit.rlim_cur].push_back(pid);
  return marked[family.mark];
}

// A group that one of them has made may have grown since the reading. One that it has only joined is a stranger's.
void ProcessTree::signal(const Family& family, int number) {
  if (family.group > 0) kill(-family.group, number);
  for (const pid_t pid : processes_of(family)) kill(getpgid(pid) == pid ? -pid : pid, number);
}

std::vector<pid_t> ProcessTree::tree_from(pid_t top, const Family& family) {
  std::multimap<pid_t, pid_t> children;
  for (const pid_t pid : processes_of(family))
    if (const std::optional<KernelStatus> status = kernel_status_of(pid); status && getpgid(pid) == getpgid(top))
      children.emplace(status->parent, pid);
  std::vector<pid_t> found{top};
  for (size_t next = 0; next < found.size(); ++next)
    while (const auto child = children.extract(found[next])) found.push_back(child.mapped());
  return found;
}

void ProcessTree::signal_from(pid_t top, const Family& family, int number) {
  for (const pid_t pid : tree_from(top, family)) kill(pid, number);
}

bool ProcessTree::notify(pid_t member, const Family& family, int number) {
  std::set<pid_t> found;
  const auto add_tree = [&](pid_t top) {
    std::ranges::copy(tree_from(top, family), std::inserter(found, found.end()));
  };
  if (member > 0) add_tree(member);
  for (const pid_t pid : processes_of(family)) {
    if (getpgid(pid) != family.group || !has_handler(pid, number)) continue;
    found.insert(pid);
    if (member <= 0) add_tree(pid);
  }
  for (const pid_t pid : found) kill(pid, number);
  return !found.empty();
}

bool ProcessTree::is_group_running(const Family& family) {
  return std::ranges::any_of(processes_of(family), [&](pid_t pid) {
    const std::optional<KernelStatus> status = kernel_status_of(pid);
    return status && status->state != 'Z' && getpgid(pid) == family.group;
  });
}

bool freeze_program(pid_t process) {
  bool is_traced = false;
  for (const pid_t thread : program_threads_among(process, threads_of(process)))
    is_traced |=
        ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) == 0 && ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr) == 0;
  return is_traced || process <= 0 || kernel_status_of(process).value_or(KernelStatus{}).state == 'Z' ||
         kill(process, SIGSTOP) != 0;
}

}  // namespace halyard::launcher
