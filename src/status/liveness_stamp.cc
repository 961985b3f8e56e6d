#include "status/liveness_stamp.h"

#include "status/search.h"

namespace halyard {

LivenessStamp::LivenessStamp(uint32_t pid, JobId job, Rank rank) {
  try {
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
