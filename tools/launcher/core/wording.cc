#include "launcher/core/wording.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>

#include "path/socket_address.h"

namespace halyard::launcher {

std::string name_some(std::string_view noun, std::span<const uint32_t> first, size_t total) {
  constexpr size_t kMostNamed = 8;
  first = first.first(std::min(first.size(), kMostNamed));
  if (first.empty()) return fmt::format("{} {}s", total, noun);
  if (total > first.size())
    return fmt::format("{}s {} and {} more", noun, fmt::join(first, ", "), total - first.size());
  if (first.size() == 1) return fmt::format("{} {}", noun, first.front());
  return fmt::format("{}s {} and {}", noun, fmt::join(first.first(first.size() - 1), ", "), first.back());
}

std::string location_of(pid_t pid, HostIndex host) {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return fmt::format(" [pid {} on host {}, {}]", pid, host, name.data());
}

std::string location_of(const Endpoint& endpoint) {
  const std::string pid = endpoint.pid == 0 ? "" : fmt::format("pid {} ", endpoint.pid);
  return fmt::format(" [{}on host {}, {}]", pid, endpoint.host, address_text(endpoint.addresses[0]));
}

std::string describe_lost_hosts(std::span<const HostIndex> hosts) {
  return fmt::format("lost {} before {} ranks were known to have ended well",
                     name_some("host", hosts.first(std::min<size_t>(hosts.size(), 8)), hosts.size()),
                     hosts.size() == 1 ? "its" : "their");
}

std::string describe_exit(int wait_status) {
  if (WIFSIGNALED(wait_status)) return "was killed by " + signal_name(WTERMSIG(wait_status));
  return fmt::format("exited with status {}", WEXITSTATUS(wait_status));
}

int exit_status_of(int wait_status) {
  return WIFSIGNALED(wait_status) ? 128 + WTERMSIG(wait_status) : WEXITSTATUS(wait_status);
}

std::string signal_name(int signal) {
  // glibc has sigabbrev_np only from 2.32. The numbers are those of x86-64 and Arm.
  static_assert(SIGBUS == 7 && SIGUSR1 == 10 && SIGSYS == 31);
  constexpr std::array kNames{"HUP",  "INT",    "QUIT", "ILL",   "TRAP", "ABRT", "BUS",  "FPE",
                              "KILL", "USR1",   "SEGV", "USR2",  "PIPE", "ALRM", "TERM", "STKFLT",
                              "CHLD", "CONT",   "STOP", "TSTP",  "TTIN", "TTOU", "URG",  "XCPU",
                              "XFSZ", "VTALRM", "PROF", "WINCH", "POLL", "PWR",  "SYS"};
  if (signal < 1 || signal > std::ssize(kNames)) return fmt::format("signal {}", signal);
  return fmt::format("SIG{}", kNames[signal - 1]);
}

}  // namespace halyard::launcher
