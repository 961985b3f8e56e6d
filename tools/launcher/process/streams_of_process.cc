#include "launcher/process/streams_of_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <filesystem>
#include <fstream>

#include "base/handles.h"

namespace halyard::launcher {
namespace {

std::string path_of_descriptor(pid_t pid, int descriptor) { return fmt::format("/proc/{}/fd/{}", pid, descriptor); }

}  // namespace

// It may be a file whose server does not answer.
ino_t pipe_of(pid_t pid, int descriptor) {
  struct statx facts {};
  const std::string path = path_of_descriptor(pid, descriptor);
  const bool is_there = statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO, &facts) == 0;
  return is_there && S_ISFIFO(facts.stx_mode) ? facts.stx_ino : 0;
}

size_t unread_bytes_of(pid_t pid, int descriptor) {
  if (pipe_of(pid, descriptor) == 0) return 0;
  const Fd pipe(open(path_of_descriptor(pid, descriptor).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  int bytes = 0;
  if (pipe) ioctl(pipe.get(), FIONREAD, &bytes);
  return bytes;
}

bool uses_mpi_library(pid_t pid) {
  std::ifstream mappings(fmt::format("/proc/{}/maps", pid));
  for (std::string line; std::getline(mappings, line);)
    if (line.find("/libmpi") != std::string::npos) return true;
  return false;
}

std::string name_of_executable(pid_t pid) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/exe", pid), error).filename();
}

bool has_variable(pid_t pid, std::string_view variable) {
  std::ifstream environment(fmt::format("/proc/{}/environ", pid));
  for (std::string each; std::getline(environment, each, '\0');)
    if (each == variable) return true;
  return false;
}

}  // namespace halyard::launcher
