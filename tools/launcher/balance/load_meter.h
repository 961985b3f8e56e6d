// Measures this host's load from outside its ranks: from their status pages, from /proc, and by timing a fixed
// calculation. The ranks do nothing for it.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <map>
#include <optional>
#include <vector>

#include "inspect/reader.h"
#include "launcher/balance/host_load.h"

namespace halyard::launcher::balance {

class LoadMeter {
 public:
  // Begins a window for these processes, which have joined a job.
  explicit LoadMeter(std::vector<pid_t> ranks);

  const std::vector<pid_t>& ranks() const { return ranks_; }
  // To be called at random moments, about once in each kSamplePeriod.
  void sample();
  // Ends the window and begins the next. Returns nothing if some rank could not be measured.
  std::optional<HostWork> take();

 private:
  struct ThreadTotals {
    Duration cpu{};
    Duration delay{};
    bool in_library = false;
    size_t rank = 0;  // among this host's
  };
  // Counters that only rise, at one moment.
  struct Totals {
    Time when;
    std::vector<inspect::Snapshot> ranks;
    std::map<pid_t, ThreadTotals> threads;
    Duration helpers{};
    Duration cores_used{};  // by any process, on the cores that the ranks may use
    Duration steal{};
  };
  struct Samples {
    int stopped = 0;
    std::vector<double> speeds;
  };

  Totals read_totals() const;
  void describe_blocks(HostWork& work) const;
  void read_cores(Totals& totals) const;

  std::vector<pid_t> ranks_;
  std::vector<inspect::Reader> pages_;
  cpu_set_t cores_{};
  Totals start_;
  Samples samples_;
};

}  // namespace halyard::launcher::balance
