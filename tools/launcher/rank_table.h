// What a launcher knows of the job's processes: each rank's latest card, and whether that process has failed.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/endpoint.h"
#include "base/handles.h"
#include "base/time.h"

namespace halyard::launcher {

class RankTable {
 public:
  // A job that is just starting.
  explicit RankTable(std::vector<Endpoint> endpoints);
  RankTable(JobId job, std::vector<Endpoint> endpoints);

  JobId job() const { return job_; }
  std::span<const Endpoint> endpoints() const { return endpoints_; }
  bool failed(Identity process) const { return process.incarnation < first_living_[process.rank]; }
  // It has failed, and no replacement has joined.
  bool vacant(Rank rank) const { return vacant_since_[rank] != kNever; }

  struct Vacancy {
    Time since;
    Rank rank;
    auto operator<=>(const Vacancy&) const = default;
  };
  std::optional<Vacancy> oldest_vacancy() const;

  // Returns whether that was news.
  bool note_joined(Rank rank, const Endpoint& endpoint);
  void note_failed(Identity process, Time time);
  // A replacement that has not yet joined takes its dead predecessor's place in the table, so that later ones find it.
  // If every rank has exited, that is how they come together.
  void note_claimant(Rank rank, const Endpoint& endpoint);

  // The cards in a sealed file, one copy for all the ranks that are handed it.
  const Fd& table();

 private:
  JobId job_;
  std::vector<Endpoint> endpoints_;
  std::vector<Incarnation> first_living_;
  std::vector<Time> vacant_since_;
  std::set<Vacancy> vacancies_;
  std::map<Rank, Endpoint> claimants_;
  Fd table_;
};

}  // namespace halyard::launcher
