// When another process on this host last ran, as its status page shows.
#pragma once

#include "base/handles.h"
#include "status/page.h"

namespace halyard {

class LivenessStamp {
 public:
  LivenessStamp(uint32_t pid, JobId job, Rank rank);

  // kNever if the process has yet to join, has a clock of its own, or the system will not show its page.
  Time last_ran() const;

 private:
  const StatusPage* page() const { return reinterpret_cast<const StatusPage*>(mapping_.data()); }

  Mapping mapping_;
};

}  // namespace halyard
