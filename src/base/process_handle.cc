#include "base/process_handle.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <fstream>
#include <string>

#include "base/text.h"

namespace halyard {
namespace {

Fd open_pidfd(pid_t pid) { return Fd(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))); }

// A process in a new pid namespace may still see the old one's /proc.
bool is_proc_of_this_namespace() {
  std::array<char, 16> name{};
  return readlink("/proc/self", name.data(), name.size() - 1) > 0 && std::atoi(name.data()) == getpid();
}

// Empty once the process has been reaped.
std::string stat_line_of(const Fd& process) {
  std::array<char, 1024> text;
  const ssize_t count = pread(process.get(), text.data(), text.size(), 0);
  return {text.data(), count > 0 ? static_cast<size_t>(count) : 0};
}

}  // namespace

Fd open_process(pid_t pid) {
  Fd process = open_pidfd(pid);
  if (process || errno != ENOSYS) return process;
  if (pid > 0 && is_proc_of_this_namespace())
    process = Fd(open(fmt::format("/proc/{}/stat", pid).c_str(), O_RDONLY | O_CLOEXEC));
  if (!process) errno = pid > 0 && kill(pid, 0) != 0 && errno == ESRCH ? ESRCH : ENOSYS;
  return process;
}

Fd open_this_process() {
  Fd process = open_pidfd(getpid());
  return process ? std::move(process) : Fd(open("/proc/self/stat", O_RDONLY | O_CLOEXEC));
}

// A container's /proc gives other pids. The sender's is certainly still its own if the sender outlives the opening.
Fd received_process(Fd process, pid_t sender) {
  if (!process || signals_its_exit(process)) return process;
  Fd ours = open_process(sender);
  return pid_of(process) > 0 ? std::move(ours) : std::move(process);
}

bool signals_its_exit(const Fd& process) {
  struct statfs system {};
  return fstatfs(process.get(), &system) != 0 || system.f_type != PROC_SUPER_MAGIC;
}

bool has_exited(const Fd& process) {
  if (signals_its_exit(process)) {
    pollfd exited{process.get(), POLLIN, 0};
    return poll(&exited, 1, 0) == 1;
  }
  const std::string line = stat_line_of(process);
  if (line.empty()) return errno == ESRCH;
  constexpr size_t kState = 0, kThreads = 17;  // counted from the field after the name
  const auto fields = split(std::string_view(line).substr(line.rfind(')') + 2), ' ');
  return fields.size() > kThreads && (fields[kState] == "Z" || fields[kState] == "X") &&
         (fields[kThreads] == "1" || fields[kThreads] == "0");
}

pid_t pid_of(const Fd& process) {
  if (!signals_its_exit(process)) return std::atoi(stat_line_of(process).c_str());
  std::ifstream facts("/proc/self/fdinfo/" + std::to_string(process.get()));
  for (std::string word; facts >> word && word != "Pid:";) continue;
  pid_t pid = 0;
  facts >> pid;
  return pid;
}

// With no pidfd the signal could go astray only if the process were reaped, and all pids used up, between two calls.
bool signal_process(const Fd& process, int signal) {
  if (signals_its_exit(process)) return syscall(SYS_pidfd_send_signal, process.get(), signal, nullptr, 0) == 0;
  const pid_t pid = pid_of(process);
  return pid > 0 && kill(pid, signal) == 0;
}

}  // namespace halyard
