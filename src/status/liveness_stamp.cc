#include "status/liveness_stamp.h"

#include <filesystem>

#include "status/search.h"

namespace halyard {
namespace {

// It is empty if the kernel has no time namespaces.
std::filesystem::path time_namespace_of(const std::string& process) {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/" + process + "/ns/time", ignored);
}

}  // namespace

LivenessStamp::LivenessStamp(uint32_t pid, JobId job, Rank rank) {
  try {
    if (time_namespace_of(std::to_string(pid)) != time_namespace_of("self")) return;
    search_for_page(static_cast<pid_t>(pid), [&](const std::string&, const Fd& file) {
      mapping_ = Mapping(file, Mapping::Access::kRead);
      if (page()->ready != StatusPage::layout() || page()->facts.job != job || page()->facts.rank != rank)
        mapping_ = {};
      return page() != nullptr;
    });
  } catch (const std::exception&) {
    // Without the page, the failure detector relies on heartbeats alone.
  }
}

Time LivenessStamp::last_ran() const {
  return page() && page()->joined ? Time(Duration(page()->counters.clock_ns.get())) : kNever;
}

}  // namespace halyard
