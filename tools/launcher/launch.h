// Launching this host's part of a job.
#pragma once

#include <string>
#include <vector>

#include "launcher/core/job_options.h"

namespace halyard {

// Throws unless the numbers of ranks and hosts fit together.
void check_size_of_job(const JobOptions& options);
// A standard descriptor that was closed would be taken by one of ours.
void fill_standard_descriptors();

// Runs `command` as each of this host's ranks, and returns the job's exit status once nothing is left of them. Throws
// if the options or the settings are wrong. While it runs it owns the process's signals and reaps the calling thread's
// children, so a process may have only one launch at a time.
int launch(const JobOptions& options, const std::vector<std::string>& command, const LaunchHooks& hooks = {});

// The same for a process that then exits. A signal that comes after the job has ended cannot replace its status.
int launch_before_exit(const JobOptions& options, const std::vector<std::string>& command);

}  // namespace halyard
