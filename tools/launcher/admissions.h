// Lets this host's ranks into the job. When a job starts, it collects their endpoints for gathering and hands each the
// whole table. Later it keeps that table up to date, for their replacements.
#pragma once

#include <map>
#include <set>

#include "launcher/rank_flags.h"
#include "launcher/rank_table.h"
#include "launcher/rendezvous/peer_message.h"
#include "launcher/self.h"
#include "path/secret.h"

namespace halyard::launcher {

class Admissions {
 public:
  explicit Admissions(const Self& self);

  // Which ranks are this host's. A rank that is added once there is a job is a replacement in it.
  void add(Rank rank);
  void remove(Rank rank);
  bool owns(Rank rank) const { return places_.contains(rank); }
  bool empty() const { return places_.empty(); }
  std::vector<Rank> ranks() const;
  // This launcher has taken an index in a running job. Returns false, and does nothing, if `job` is malformed.
  bool enter(const rendezvous::RunningJob& job);
  // This launcher has lost its index, and with it its knowledge of the job.
  void forget_job();
  // What another launcher needs in order to do so, as far as it is known here.
  rendezvous::RunningJob describe_job() const;

  // `control` must stay open until `note_exit`. Returns this host's endpoints once it has them all, for gathering.
  std::optional<Bytes> request(Rank rank, const Report& report, const Fd& control);
  void admit(ByteView gathered);
  // Fails the start-up of every rank that waits.
  void refuse(const Error& error);
  void refuse_as_overdue(Rank rank);
  bool anyone_waits() const { return !waiting_.empty(); }

  // Returns whether the join was not yet known.
  bool note_joined(Rank rank, const Endpoint& endpoint);
  void note_verdict(const Verdict& verdict);
  // Rank 0's replacement. If every rank has exited, the replacements here may have no other way to find it.
  void note_founder(JobId job, const Endpoint& endpoint);
  void note_finalized(Rank rank);
  // The process that last gave an endpoint for `rank` has exited. Unless it had finalized, the job is told.
  void note_exit(Rank rank);
  // Tells the job that the process that holds `rank` has exited, which makes a verdict on it at once.
  void announce_exit_of(Rank rank);

  // A launcher that has taken over belongs to a job that does, even if it has no restarts of its own.
  bool replaces_ranks() const { return self_.options.restarts > 0 || took_over_; }
  // The job counts on `rank`, so a new process for it is a replacement.
  bool in_job(Rank rank) const { return owns(rank) && places_.at(rank).in_job; }
  // The job counts on the process that is running as `rank`, and knows it.
  bool joined(Rank rank) const;
  // Some rank here has joined, and has not failed since.
  bool any_member() const;
  // The endpoint of the process that is running as `rank`, if one before it was seen to exit.
  std::optional<Endpoint> successor(Rank rank) const;
  // A rank here has finalized, so the job has passed its last barrier.
  bool over() const { return over_; }
  // Null until a job has started.
  const RankTable* rank_table() const { return rank_table_ ? &*rank_table_ : nullptr; }
  RankFlagsPage& flags() { return flags_; }

 private:
  struct Place {
    std::optional<Endpoint> endpoint;  // of the running process
    uint32_t failure_timeout_ms = 0;   // likewise
    std::set<uint64_t> exited;         // the tokens of those that were seen to exit
    bool in_job = false;
  };
  struct Waiter {
    const Fd* control;
    bool replacement;
  };

  void answer(RankTable& rank_table, Rank rank, const Waiter& waiter);
  void settle_exit(Rank rank);
  void introduce(Rank rank) const;

  const Self& self_;
  Secret secret_;
  RankFlagsPage flags_;
  std::map<Rank, Place> places_;
  std::map<Rank, Waiter> waiting_;
  std::set<Rank> founders_;  // those of them whose endpoints are for the next job
  bool took_over_ = false;
  bool gathering_ = false;
  bool over_ = false;
  std::optional<RankTable> rank_table_;
  uint32_t failure_timeout_ms_ = 0;  // that every rank of the job has
  std::optional<Endpoint> founder_;  // until a rank here has heard that it joined
};

}  // namespace halyard::launcher
