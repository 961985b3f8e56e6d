// Runs a benchmark as a job. The command launches itself as each rank, with its own arguments and some hidden ones.
#pragma once

#include <span>

#include "base/function_ref.h"
#include "bench/benchmarks.h"
#include "common/json.h"
#include "launcher/launch.h"

namespace halyard::bench {

// What the command line gives every benchmark.
struct CommonOptions {
  JobOptions job;
  bool json = false;
  // The launcher sets these for its ranks, as --launched-at and --terminal.
  double launched_unix = 0;
  bool terminal = false;
  SideJobs side{};  // as --pipes-in and --serve
  std::vector<Variant> variants{};
};

// In a rank, runs `benchmark`. Otherwise launches `command_line` as each rank. Returns the exit status.
int run(const CommonOptions& options, std::span<char*> command_line, FunctionRef<Json()> benchmark);

}  // namespace halyard::bench
