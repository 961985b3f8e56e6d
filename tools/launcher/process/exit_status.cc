#include "launcher/process/exit_status.h"

#include <sys/ioctl.h>

#include <array>
#include <cstdint>
#include <fstream>
#include <string>

#include "base/text.h"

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

bool was_reaped_with_0(const Fd& pidfd) {
  PidfdInfo info{.mask = kHasWaitStatus};
  return ioctl(pidfd.get(), _IOWR(0xFF, 11, PidfdInfo), &info) == 0 && (info.mask & kHasWaitStatus) != 0 &&
         info.wait_status == 0;
}

// The last field of a zombie's stat file is its wait status. It reads as 0 too if the process may not be inspected, and
// so does the flag in field 35.
bool is_zombie_with_0(const Fd& pidfd) {
  std::ifstream facts("/proc/self/fdinfo/" + std::to_string(pidfd.get()));
  std::string word;
  while (facts >> word && word != "Pid:") continue;
  std::string line;
  if (!(facts >> word) || !std::getline(std::ifstream("/proc/" + word + "/stat"), line)) return false;
  const std::vector<std::string_view> fields = split(std::string_view(line).substr(line.rfind(')') + 2), ' ');
  const auto field = [&](size_t number) { return number - 3 < fields.size() ? fields[number - 3] : ""; };
  return field(3) == "Z" && field(35) == "1" && field(52) == "0";
}

}  // namespace

bool has_exited_with_0(const Fd& pidfd) { return is_zombie_with_0(pidfd) || was_reaped_with_0(pidfd); }

}  // namespace halyard::launcher
