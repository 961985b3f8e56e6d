// What a launcher knows of the job's processes, from its own ranks' reports: each rank's latest endpoint, and whether
// that process has failed.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/endpoint.h"
#include "base/error.h"
#include "base/handles.h"
#include "base/time.h"

namespace halyard::launcher {

class RankTable {
 public:
  // A rank that has failed, and for which no replacement has joined.
  struct Absence {
    Time since;
    halyard_cause cause;
  };

  // A job that is just starting.
  explicit RankTable(std::vector<Endpoint> endpoints);
  RankTable(JobId job, std::vector<Endpoint> endpoints);

  JobId job() const { return job_; }
  std::span<const Endpoint> endpoints() const { return endpoints_; }
  bool failed(Identity process) const { return process.incarnation < first_living_[process.rank]; }
  bool is_missing(Rank rank) const { return missing_.contains(rank); }
  const std::map<Rank, Absence>& missing() const { return missing_; }

  // Returns whether the join was not yet known.
  bool note_joined(Rank rank, const Endpoint& endpoint);
  void note_failed(const Verdict& verdict, Time time);
  // A replacement that has not yet joined takes its dead predecessor's place in the table, so that later ones find it.
  // If every rank has exited, that is how they come together.
  void note_joiner(Rank rank, const Endpoint& endpoint);

  // The endpoints in a sealed file, one copy for all the ranks that are handed it.
  const Fd& table();

 private:
  JobId job_;
  std::vector<Endpoint> endpoints_;
  std::vector<Incarnation> first_living_;
  std::map<Rank, Absence> missing_;
  std::map<Rank, Endpoint> joiners_;
  Fd table_;
};

}  // namespace halyard::launcher
