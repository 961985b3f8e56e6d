// Jobs that stay up beside the benchmark's own, one for each variant that differs in what a process cannot change.
#pragma once

#include <span>

#include "base/function_ref.h"
#include "bench/benchmarks.h"
#include "launcher/core/job_options.h"

namespace halyard::bench {

// Runs `launch_main` in a child process, and beside it a launcher for each of the variants that needs one. Their ranks
// run `rank_command` too. The nth side job meets n ports above `job`. When one job fails, the others are ended.
// Returns the exit status.
int launch_with_side_jobs(const JobOptions& job, std::vector<std::string> rank_command,
                          std::span<const Variant> variants,
                          FunctionRef<int(const std::vector<std::string>& rank_command)> launch_main);

}  // namespace halyard::bench
