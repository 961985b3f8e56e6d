// A script's program may be killed before its halyard_init, and the script go on to the next. That one must not join
// the other ranks' first. So the launcher hears of each wrapped program as soon as it loads the library.
#include "api/loading.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

#include "base/proc.h"
#include "bootstrap/control.h"
#include "bootstrap/sources.h"

namespace halyard {
namespace {

pid_t loader = 0;
int loaders_control = -1;

// The program may have closed that descriptor, and its number be another's.
Fd copy_of_control() {
  return is_control_socket(loaders_control) ? Fd(fcntl(loaders_control, F_DUPFD_CLOEXEC, 0)) : Fd();
}

// A child that has been forked and has not called exec, as a pool's worker, is no program of a script.
bool is_bare_fork() {
  constexpr unsigned kForkedWithoutExec = 0x40;  // the kernel's PF_FORKNOEXEC
  const std::string line = read_proc_file(getpid(), "stat");
  size_t space = line.rfind(')');
  for (int field = 3; field <= 9 && space != std::string::npos; ++field) space = line.find(' ', space + 1);
  return space != std::string::npos && (std::strtoul(line.c_str() + space + 1, nullptr, 10) & kForkedWithoutExec) != 0;
}

void report_as_loader(const Report& report) {
  if (const Fd control = loader == getpid() ? copy_of_control() : Fd()) send_packet(control, bytes_of(report));
}

void report_unloading(int status, void* /*nothing*/) {
  report_as_loader({.kind = Report::Kind::kUnloaded, .exit_status = status & 255});
}

void report_loading(int /*count*/, char** /*arguments*/, char** variable) {
  constexpr std::string_view kName = "HALYARD_LAUNCHER_FD=";
  while (variable && *variable && !std::string_view(*variable).starts_with(kName)) ++variable;
  if (!variable || !*variable) return;
  const int before = errno;
  loaders_control = std::atoi(*variable + kName.size());
  const Fd control = copy_of_control();
  if (const Fd pidfd = control && !is_bare_fork() ? pidfd_if_wrapped(control) : Fd())
    if (send_packet(control, bytes_of(Report{.kind = Report::Kind::kLoaded}), &pidfd)) loader = getpid();
  if (loader != 0) on_exit(report_unloading, nullptr);
  errno = before;
}

// This library starts before getenv works, but the loader passes the environment to each entry of this table.
[[gnu::used, gnu::section(".init_array")]] decltype(&report_loading) at_load = report_loading;

}  // namespace

void report_entering_init() { report_as_loader({.kind = Report::Kind::kEnteringInit}); }

}  // namespace halyard
