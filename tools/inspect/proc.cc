#include "inspect/proc.h"

#include <fmt/format.h>

#include <cstdlib>

#include "base/text.h"

namespace halyard::inspect {

std::optional<KernelStatus> read_process(pid_t pid) {
  std::optional<KernelStatus> facts = kernel_status_of(pid);
  if (facts && (facts->state == 'Z' || facts->state == 'X')) facts.reset();
  return facts;
}

bool descends_from(pid_t pid, pid_t ancestor) {
  while (pid > 0 && pid != ancestor) pid = read_process(pid).value_or(KernelStatus()).parent;
  return pid == ancestor;
}

bool is_launcher(pid_t pid) { return read_proc_file(pid, "comm") == "halyard\n"; }

pid_t launcher_above(pid_t pid) {
  do pid = read_process(pid).value_or(KernelStatus()).parent;
  while (pid > 0 && !is_launcher(pid));
  return pid;
}

pid_t inner_pid(pid_t pid) {
  const std::string text = read_proc_file(pid, "status");
  for (const std::string_view line : split(text, '\n'))
    if (line.starts_with("NSpid:")) return std::atoi(split(line, '\t').back().data());
  return pid;
}

bool runs_only_as(pid_t pid, uid_t user) {
  return read_proc_file(pid, "status").find(fmt::format("\nUid:\t{0}\t{0}\t{0}\t", user)) != std::string::npos;
}

std::vector<pid_t> all_processes() { return numbers_in_folder("/proc"); }

}  // namespace halyard::inspect
