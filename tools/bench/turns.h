// One rank's part in one variant's turns. A variant with its own settings or build runs in a side job, which has the
// same ranks on the same hosts as the main job. Each rank there sleeps until its twin in the main job calls it.
#pragma once

#include <filesystem>
#include <memory>

#include "bench/benchmarks.h"
#include "bench/measurements.h"

namespace halyard::bench {

class Turns {
 public:
  virtual ~Turns() = default;

  // Every rank of the job calls it at once. Returns the time of the timed steps.
  virtual Duration take() = 0;
  // Forgets the turns so far, but for their wrong bytes.
  virtual void forget() = 0;
  // What the turns have measured. No turn follows it.
  virtual Measurements finish() = 0;
};

// Collective. `options` must outlive the result.
std::unique_ptr<Turns> turns_in_this_process(const HaloOptions& options);
// `pipes` is what the names of the side job's pipes start with.
std::unique_ptr<Turns> turns_in_side_job(const std::filesystem::path& pipes);
// The other end of that. Returns the number of wrong bytes.
uint64_t serve_turns(const HaloOptions& options, const std::filesystem::path& pipes);

}  // namespace halyard::bench
