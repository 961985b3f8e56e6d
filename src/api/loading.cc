// A script's program may be killed before its halyard_init, and the script go on to the next. That one must not join
// the other ranks' first. So the launcher hears of each wrapped program as soon as it loads the library.
#include "api/loading.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "base/proc.h"
#include "bootstrap/control.h"
#include "bootstrap/lone_abort.h"
#include "bootstrap/lone_ranks.h"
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

// A script may well ask it something, and go by its status.
bool is_our_own_command(std::string_view name) { return name.substr(name.rfind('/') + 1) == "halyard"; }

// As in `answer=$(./solve)`. A shell that is making a pipeline has that end only while it runs.
bool is_read_by_parent(const struct stat& pipe) {
  const std::string folder = "/proc/" + std::to_string(getppid()) + "/fd/";
  if (kernel_status_of(getppid()).value_or(KernelStatus{}).state != 'S') return false;
  return std::ranges::any_of(numbers_in_folder(folder.c_str()), [&](int descriptor) {
    const std::string path = folder + std::to_string(descriptor);
    struct stat facts {};
    return lstat(path.c_str(), &facts) == 0 && (facts.st_mode & S_IRUSR) != 0 && stat(path.c_str(), &facts) == 0 &&
           facts.st_ino == pipe.st_ino && facts.st_dev == pipe.st_dev;
  });
}

// A shell drops the status of any but the last command of a pipeline.
bool is_in_a_pipeline() {
  struct stat output {};
  return fstat(STDOUT_FILENO, &output) == 0 && S_ISFIFO(output.st_mode) && !LoneRanks::is_marked(STDOUT_FILENO) &&
         !is_read_by_parent(output);
}

void report_loading(int count, char** arguments, char** variable) {
  constexpr std::string_view kName = "HALYARD_LAUNCHER_FD=";
  bool is_only_rank = false;
  for (char** each = variable; each && *each; ++each) is_only_rank |= std::string_view(*each) == "PMI_SIZE=1";
  while (variable && *variable && !std::string_view(*variable).starts_with(kName)) ++variable;
  if (!variable || !*variable || (count > 0 && is_our_own_command(arguments[0]))) return;
  const int before = errno;
  loaders_control = std::atoi(*variable + kName.size());
  const Fd control = copy_of_control();
  if (const Fd pidfd = control && !is_bare_fork() ? pidfd_if_wrapped(control) : Fd())
    if (send_packet(control, bytes_of(Report{.kind = Report::Kind::kLoaded, .step = is_in_a_pipeline()}), &pidfd))
      loader = getpid();
  if (loader != 0) on_exit(report_unloading, nullptr);
  if (control && is_only_rank) take_exit_inside_mpi_abort_for_abort();
  errno = before;
}

// This library starts before getenv works, but the loader passes the environment to each entry of this table.
[[gnu::used, gnu::section(".init_array")]] decltype(&report_loading) at_load = report_loading;

}  // namespace

void report_entering_init() { report_as_loader({.kind = Report::Kind::kEnteringInit}); }

}  // namespace halyard
