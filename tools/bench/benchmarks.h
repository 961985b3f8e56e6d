// The benchmarks, as one rank of a job runs them. Each returns its JSON line, whose "wrong" is 0 if all was well.
#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"
#include "bench/report.h"

namespace halyard::bench {

struct HaloOptions {
  uint64_t steps = 2000;
  double seconds = 0;  // if not zero, run for this long instead
  uint64_t warmup = 20;
  double rate = 0;  // steps a second; 0 is flat out
  size_t bytes = 64 << 10;
  Duration compute{};
  std::array<int, 3> grid{};  // zeros let the library choose
  bool wave = false;          // strips like a wavefield's, in place of random bytes
  bool stamp = false;
  bool boxes = false;  // the outboxes and inboxes, in place of the calls that lend
  bool shuffle = false;
  bool uneven = false;
  bool quiet = false;
  uint64_t seed = 1;

  // What only the launcher knows.
  bool restarts = false;
  bool terminal = false;
  double launched_unix = 0;
};
Json run_halo(const HaloOptions& options);

struct OvertakeOptions {
  size_t bytes = 64 << 20;
  uint64_t rounds = 20;
};
Json run_overtake(const OvertakeOptions& options);

struct IncastOptions {
  int targets = 3;
  int seconds = 5;
  size_t bytes = 64 << 10;
};
Json run_incast(const IncastOptions& options);

struct ProgressOptions {
  size_t bytes = 64 << 10;
  uint64_t rounds = 1000;
};
Json run_progress(const ProgressOptions& options);

}  // namespace halyard::bench
