// halyard run --input. The ranks of a job read the inputs themselves, and so share that work. A survey's launchers read
// them too, for the list of done tasks, and save its tasks from doing so again.
#pragma once

#include "launcher/core/job_options.h"

namespace halyard::launcher {

// Adds `paths` to this process's HALYARD_INPUTS, which the ranks inherit. Throws if any cannot be an input.
void declare_job_inputs(JobOptions& options, const std::vector<std::string>& paths);

}  // namespace halyard::launcher
