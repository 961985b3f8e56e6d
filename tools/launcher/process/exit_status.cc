#include "launcher/process/exit_status.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <string>

#include "base/proc.h"
#include "base/process_handle.h"
#include "base/text.h"
#include "launcher/core/descriptors.h"

namespace halyard::launcher {
namespace {

// The first version of the kernel's struct pidfd_info, which older headers lack.
struct PidfdInfo {
  uint64_t mask;
  uint64_t control_group;
  std::array<uint32_t, 11> ids;
  int32_t wait_status;
};
constexpr uint64_t kHasWaitStatus = 8;

std::optional<int> status_of_reaped(const Fd& pidfd) {
  PidfdInfo info{.mask = kHasWaitStatus};
  const bool is_known = ioctl(pidfd.get(), _IOWR(0xFF, 11, PidfdInfo), &info) == 0 && (info.mask & kHasWaitStatus) != 0;
  return is_known ? std::optional(info.wait_status) : std::nullopt;
}

// The kernel shows this link, which a zombie still has, to those who may see all of the stat file.
bool may_inspect(pid_t pid) {
  char first = 0;
  return readlink(("/proc/" + std::to_string(pid) + "/ns/pid").c_str(), &first, 1) == 1;
}

// The last field of a zombie's stat file is its wait status. It reads as 0 too if the process may not be inspected.
// The state is X while the parent reaps it.
std::optional<int> status_of_zombie(pid_t pid) {
  if (!may_inspect(pid)) return std::nullopt;
  const std::string line = read_proc_file(pid, "stat");
  if (line.empty()) return std::nullopt;
  const std::vector<std::string_view> fields = split(std::string_view(line).substr(line.rfind(')') + 2), ' ');
  const auto field = [&](size_t number) { return std::string(number - 3 < fields.size() ? fields[number - 3] : ""); };
  if ((field(3) != "Z" && field(3) != "X") || field(52).empty()) return std::nullopt;
  return std::atoi(field(52).c_str());
}

}  // namespace

Fd kept_copy(const Fd& pidfd) {
  Fd copy = pidfd ? Fd(fcntl(pidfd.get(), F_DUPFD_CLOEXEC, kFirstKeptDescriptor)) : Fd();
  return copy && copy.get() + size_t{kFirstKeptDescriptor} <= descriptor_limit() ? std::move(copy) : Fd();
}

std::optional<int> wait_status_of(const Fd& pidfd) {
  // The first thread can be a zombie while others run.
  if (!has_exited(pidfd)) return std::nullopt;
  const std::optional<int> status = status_of_zombie(pid_of(pidfd));
  return status ? status : status_of_reaped(pidfd);
}

}  // namespace halyard::launcher
