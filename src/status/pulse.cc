#include "status/pulse.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>

#include "base/error.h"

namespace halyard {

bool is_status_page(const std::string& path) {
  std::array<char, 64> target{};
  return readlink(path.c_str(), target.data(), target.size() - 1) > 0 &&
         std::string_view(target.data()).starts_with(fmt::format("/memfd:{} ", StatusPage::kFileName));
}

Pulse::Pulse(uint32_t pid, JobId job, Rank rank) {
  try {
    for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid))) {
      if (!is_status_page(entry.path())) continue;
      mapping_ = Mapping(Fd::checked(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC), "open a status page"),
                         Mapping::Access::kRead);
      if (page()->ready == StatusPage::layout() && page()->facts.job == job && page()->facts.rank == rank) return;
      mapping_ = {};
    }
  } catch (const std::exception&) {
    // Silence tells instead.
  }
}

Time Pulse::last_ran() const {
  return page() && page()->joined ? Time(Duration(page()->counters.clock_ns.get())) : kNever;
}

}  // namespace halyard
