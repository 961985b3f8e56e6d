// What a rank measures in the halo benchmark, in a form that adds up over the job.
#pragma once

#include <cstdint>

#include "bench/histogram.h"

namespace halyard::bench {

// The library's counters of compression.
struct Compression {
  uint64_t raw_bytes = 0;
  uint64_t sent_bytes = 0;
  uint64_t nanoseconds = 0;

  static Compression read();
  Compression operator-(const Compression& earlier) const;
  Compression& operator+=(const Compression& more);
  double ratio() const {
    return sent_bytes == 0 ? 1 : static_cast<double>(raw_bytes) / static_cast<double>(sent_bytes);
  }
};

struct Measurements {
  Histogram exchange;  // the time in the library, for each timed step
  Duration cpu{};
  uint64_t wrong_bytes = 0;
  uint64_t edges_between_hosts = 0;

  uint64_t bytes_sent = 0;
  uint64_t retransmits = 0;
  uint64_t retransmitted_bytes = 0;
  uint64_t hedges = 0;
  uint64_t probes = 0;

  // Of the timed steps alone.
  Compression compression;

  // Of these, the job's is the largest of any rank's.
  Duration elapsed{};
  uint64_t private_bytes = 0;
  uint64_t descriptors = 0;

  // Fills in the library's counters, and what the process holds.
  void read_process();
  Measurements& operator+=(const Measurements& other);
};

}  // namespace halyard::bench
