// `halyard run --rehearse`: runs a program with and without restarts, and compares the runs.
#pragma once

#include <string>
#include <vector>

#include "launcher/core/job_options.h"

namespace halyard::rehearsal {

// Returns 0 only if the restarts have changed nothing. It throws, and uses the process, as `launch` does.
int rehearse(const JobOptions& options, const std::vector<std::string>& command);

}  // namespace halyard::rehearsal
