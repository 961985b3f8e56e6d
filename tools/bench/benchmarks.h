// The benchmarks, as one rank of a job runs them. Each returns its JSON line, whose "wrong" is 0 if all was well.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "bench/report.h"

namespace halyard::bench {

// Of a rank in the halo exchange. Edge e leads along axis e / 2, and e ^ 1 is its opposite.
constexpr int kEdges = 6;

struct FloorOptions {
  bool on = false;  // bare sockets and memcpy, in place of the halo object
  bool spin = false;
  bool short_rto = false;
  std::string congestion;  // the system's, if it is empty
};

struct HaloOptions {
  uint64_t steps = 2000;
  double seconds = 0;  // if not zero, run for this long instead
  uint64_t warmup = 20;
  uint64_t turn = 25;  // the timed steps that a variant makes at a time
  double rate = 0;     // steps a second; 0 is flat out
  size_t bytes = 64 << 10;
  Duration compute{};
  std::array<int, 3> grid{};  // zeros let the library choose
  bool wave = false;          // strips like a wavefield's, in place of random bytes
  int bits = 0;               // that those are rounded to; 0 if they are exact
  bool stamp = false;
  bool boxes = false;     // the outboxes and inboxes, in place of the calls that lend
  bool in_order = false;  // halyard_halo_wait_with, in place of halyard_halo_wait_each
  bool shuffle = false;
  bool uneven = false;
  bool quiet = false;
  double loss = 0;  // the share of TCP's packets that are dropped in a variant's turns
  uint64_t seed = 1;
  FloorOptions floor;

  // What only the launcher knows.
  bool restarts = false;
  bool terminal = false;
  double launched_unix = 0;
};
Json run_halo(const HaloOptions& options);

// One of several ways to make the exchange, which take turns within a run.
struct Variant {
  std::string name;
  std::string words;  // that gave the rest
  HaloOptions options;
  std::vector<std::string> environment{};  // NAME=VALUE
  std::string build{};                     // where another Halyard is installed

  bool needs_side_job() const { return !environment.empty() || !build.empty(); }
};
// What the launcher tells a rank about them. See turns.h.
struct SideJobs {
  std::string folder;
  std::optional<size_t> served;  // in a side job, its variant

  std::string pipes(size_t variant) const { return fmt::format("{}/{}", folder, variant); }
};
Json run_variants(const HaloOptions& options, std::span<const Variant> variants, const SideJobs& side);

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
