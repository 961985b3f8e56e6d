// What the workers of a checked run are to do. Every host must be given the same, but for the fields marked as its own.
#pragma once

#include <cstdint>
#include <filesystem>

#include "base/bytes.h"
#include "check/record.h"

namespace halyard::check {

struct Workload {
  enum Kind : uint8_t { kPuts, kStencil };

  Kind load = kPuts;
  uint64_t seed = 1;
  double seconds = 42;  // enough for one fault of each kind
  int groups = 1;
  double rate = 200;              // batches, or steps, a second at each rank; 0 for as many as it can
  double round = 0.5;             // seconds between two of a group's collective calls
  size_t batch_bytes = 4 * kMiB;  // the most that one batch, and so one put, may carry
  // For kStencil.
  size_t strip_bytes = 64 * kKiB;  // the largest of a step's six
  size_t state_bytes = kMiB;       // about this much at each rank
  uint64_t checkpoint_every = 50;  // steps; 0 lets the library choose
  std::string checkpoint_directory;

  bool recover = true;
  int64_t restarts = -1;      // as in Event
  bool share_faults = false;  // at the end, tell every host what the others' injectors did
  // Each host's own.
  std::filesystem::path records;
  std::string pages;  // as WorkerPages::path gives it
  int host = 0;       // -1 on a spare
  std::string machine;
  uint64_t launcher_id = 0;  // random

  Range group_of(int rank, int ranks) const {
    const auto first = [&](int64_t group) { return static_cast<int>(group * ranks / groups); };
    const int64_t group = ((rank + 1LL) * groups - 1) / ranks;
    return {first(group), first(group + 1) - 1};
  }

  // The run ends early once this file exists on any of a group's hosts.
  std::filesystem::path stop_file() const { return records / "stop"; }
};

// The launcher passes a workload to its ranks as one word of their command line.
std::string to_text(const Workload& workload);
Workload parse_workload(std::string_view text);

// The exit status of a worker for which this machine lacked the means, before the job ever ran on it.
constexpr int kWorkerCannotStart = 3;

// The body of each rank. Returns its exit status.
int run_worker(const Workload& workload, int rank);

}  // namespace halyard::check
