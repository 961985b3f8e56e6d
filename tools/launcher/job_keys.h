// The keys with which the ranks have entered the program's present job and those before it. See bootstrap/job_key.h.
#pragma once

#include <vector>

#include "bootstrap/job_key.h"
#include "launcher/encoding.h"

namespace halyard::launcher {

class JobKeys {
 public:
  void begin_job(std::vector<JobKey> keys, bool follows_present);

  // Whether a process that is meant for the present job differs from one that is meant for an earlier job.
  bool are_distinct() const { return parts_needed_ <= JobKey::kParts; }
  bool is_for_present_job(const JobKey& key) const;
  // Whether it is known beforehand that a replacement will be.
  bool replacements_are_sure() const;

  HALYARD_FIELDS(present_, earlier_, earlier_sizes_, parts_needed_)

 private:
  std::vector<JobKey> present_;          // sorted
  std::vector<JobKey> earlier_;          // job after job, each sorted
  std::vector<uint32_t> earlier_sizes_;  // of those
  // How many of a key's parts tell the present job from them all. Libraries count only if they must, since they may
  // differ from one host to the next.
  uint32_t parts_needed_ = JobKey::kLibrariesBuild;
};

}  // namespace halyard::launcher
