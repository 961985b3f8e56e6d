// Works out the job's metrics, from the record and from the status page of this host's first rank.
#pragma once

#include <deque>

#include "inspect/metrics.h"
#include "inspect/reader.h"
#include "launcher/world/world_part.h"

namespace halyard::launcher::metrics {

constexpr Duration kInterval = 500ms;  // between readings

// How far the latest incarnation that has been seen here has come.
struct StepCount {
  JobId job = 0;
  uint64_t steps = 0;
  Time read_at;
  Duration start_up{};  // from its opening to its first step
};

class Meter {
 public:
  explicit Meter(Worlds& worlds);

  // For each version that this launcher sees, once it is a member.
  void follow(const Record& record);
  // Takes a reading, and posts it for `halyard top`.
  inspect::Metrics read(const Record& record);
  const StepCount& progress() const { return progress_; }

 private:
  struct Save {
    uint64_t step = 0;
    Time seen_at;
  };
  struct Count {
    Time when;
    uint64_t steps = 0;  // on this host, since it last had no ranks
  };

  void follow_catalog(const record::WorldCatalog& stored);
  void find_page(JobId job);
  void read_progress(inspect::Metrics& metrics);
  void read_step_times(inspect::Metrics& metrics);
  inspect::Metrics& posted() { return *reinterpret_cast<inspect::Metrics*>(mapping_.data()); }

  Worlds& worlds_;
  Fd file_ = make_memory_file(inspect::Metrics::kFileName, sizeof(inspect::Metrics));
  Mapping mapping_{file_, Mapping::Access::kReadWrite};

  std::map<record::WorldId, uint32_t> failures_;  // the record forgets those of a task that has ended
  uint64_t restarts_ = 0;
  std::map<record::ObjectId, record::Stamp> stamps_;
  std::optional<Save> save_;

  std::optional<inspect::Reader> page_;
  uint64_t steps_on_page_ = 0;
  std::deque<inspect::Snapshot> snapshots_;  // of that page
  StepCount progress_;
  Time opened_at_;
  std::optional<uint64_t> step_;       // it outlasts the page, so that a restart leaves no gap
  std::deque<Count> counts_{{now()}};  // never empty
};

}  // namespace halyard::launcher::metrics
