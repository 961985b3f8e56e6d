// Answers the cards of this host's ranks, and keeps the roster that a replacement is handed.
#pragma once

#include <map>
#include <set>

#include "bootstrap/control.h"
#include "launcher/launch.h"
#include "launcher/rank_table.h"
#include "path/secret.h"

namespace halyard::launcher {

class Admissions {
 public:
  Admissions(const JobOptions& options, std::string_view secret);

  // This host takes the place of one that was lost.
  void take_over(JobId job, std::vector<Endpoint> endpoints);

  // `control` must stay open until `note_exit`. Returns this host's cards once it has them all, for gathering.
  std::optional<Bytes> request(Rank rank, Endpoint endpoint, const Fd& control);
  void admit(ByteView gathered);
  // Fails the start-up of every rank that waits.
  void refuse(const Error& error);
  void refuse_as_overdue(Rank rank);
  bool anyone_waits() const { return !waiting_.empty(); }

  void note_joined(Rank rank, const Endpoint& endpoint);
  void note_verdict(Identity process);
  // Rank 0's replacement. If every rank has exited, the replacements here may have no other way to find it.
  void note_founder(JobId job, const Endpoint& endpoint);
  void note_finalized(Rank rank);
  // The process that last gave a card for `rank` has exited. Unless it had finalized, the job is told.
  void note_exit(Rank rank);

  // A launcher that has taken over belongs to a job that does, even if it has no restarts of its own.
  bool replaces_ranks() const { return options_.restarts > 0 || took_over_; }
  // The job counts on `rank`, so a new process for it is a replacement.
  bool in_job(Rank rank) const { return place(rank).in_job; }
  // The job counts on the process that is running as `rank`, and knows it.
  bool joined(Rank rank) const;
  // The card of the process that is running as `rank`, if one before it was seen to exit.
  std::optional<Endpoint> successor(Rank rank) const;
  // A rank here has finalized, so the job has passed its last barrier.
  bool over() const { return over_; }
  // Null until a job has started.
  const RankTable* rank_table() const { return rank_table_ ? &*rank_table_ : nullptr; }

 private:
  struct Place {
    std::optional<Endpoint> endpoint;  // of the running process
    std::set<uint64_t> exited;         // the tokens of those that were seen to exit
    bool in_job = false;
  };
  struct Waiter {
    const Fd* control;
    bool replacement;
  };

  Place& place(Rank rank) { return places_[rank - block_.first]; }
  const Place& place(Rank rank) const { return places_[rank - block_.first]; }
  void answer(RankTable& rank_table, Rank rank, const Waiter& waiter);
  void settle_exit(Rank rank);
  void introduce(Rank rank) const;

  const JobOptions& options_;
  RankRange block_;
  Secret secret_;
  std::vector<Place> places_;
  std::map<Rank, Waiter> waiting_;
  std::set<Rank> founders_;  // those of them whose cards are for the next job
  bool took_over_ = false;
  bool gathering_ = false;
  bool over_ = false;
  std::optional<RankTable> rank_table_;
  std::optional<Endpoint> founder_;  // until a rank here has heard that it joined
};

}  // namespace halyard::launcher
