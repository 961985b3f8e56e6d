// Tells apart the jobs that one program runs in turn. A replacement starts at the top of the program, so its first
// halyard_init may be meant for a job that has ended. Its launcher compares its key with those of the jobs.
#pragma once

#include <array>
#include <compare>
#include <cstdint>

#include "base/settings.h"

namespace halyard {

struct JobKey {
  // A place is a digest of return addresses, and can be compared only with a place in the same build.
  enum Part { kCommand, kProgramBuild, kProgramPlace, kLibrariesBuild, kLibrariesPlace, kParts };

  // By naming a job, a program says that its replacements skip the jobs before it.
  uint32_t is_named = 0;
  std::array<uint32_t, kParts> parts{};  // a name takes the command's place, and the rest are then zero

  auto operator<=>(const JobKey&) const = default;
};

// From HALYARD_JOB_NAME. With no name, from the command line and the calls by which the program has come here.
JobKey job_key_of_caller(const Settings& settings);

}  // namespace halyard
