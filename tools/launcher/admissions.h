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
  // This launcher has taken an index in a running job, or has missed the table. Returns false, and does nothing, if
  // `job` is malformed.
  bool enter(const rendezvous::RunningJob& job);
  // The same, before the ranks have met.
  void enter_early() { took_over_ = true; }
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
  void note_left_before_checkpoints(JobId job, std::span<const Rank> ranks) {
    for (const Rank rank : ranks) left_before_checkpoints_.insert({job, rank});
  }
  // The processes of these ranks that the table has, as far as they were seen to exit here.
  rendezvous::SeenExits seen_exits(std::span<const Rank> ranks) const;
  void note_exits_elsewhere(const rendezvous::SeenExits& exits);
  void note_finalized(Rank rank) { places_.at(rank) = {}; }
  void set_over(bool over);
  // The rank's latest process has exited, with its work done or not.
  void note_end(Rank rank, bool well) { places_.at(rank).ended_well = well; }
  // Those of this host's ranks whose work is not known to be done.
  std::vector<uint32_t> unfinished() const;
  // The process that last gave an endpoint for `rank` has exited. Unless it had finalized, the job is told.
  void note_exit(Rank rank);
  // Tells the job that the process that holds `rank` has failed. An exit must have been seen, since the rank is then
  // given out again with no wait for its lease.
  void announce_failure_of(Rank rank, halyard_cause cause);

  // A launcher that has taken over belongs to a job that does, even if it has no restarts of its own. A job
  // that cannot be told from an earlier one does not.
  bool replaces_ranks() const { return keys_are_distinct_ && (self_.options.restarts > 0 || took_over_); }
  // A rank that runs is stopped only if its replacement is sure to be let in.
  bool moves_ranks() const { return replaces_ranks() && keys_.replacements_are_sure(); }
  // The process that asks to be `rank` is a replacement, and may be meant for another of the program's jobs.
  bool is_misplaced(Rank rank, JobKey key) const { return is_replacement(rank) && !keys_.is_for_present_job(key); }
  // The job counts on `rank`, so a new process for it is a replacement.
  bool in_job(Rank rank) const { return owns(rank) && places_.at(rank).in_job; }
  // The job counts on the process that is running as `rank`, and knows it.
  bool joined(Rank rank) const;
  // Some rank here has joined, and has not failed since.
  bool any_member() const;
  // This host has ranks, and the ranks have never met.
  bool awaits_first_job() const { return !rank_table_ && !empty(); }
  // And it has given the part for all the ranks that it has now.
  bool awaits_first_table() const { return awaits_first_job() && gathering_; }
  // Some rank here has given its endpoint for a new job, and is not yet known to the ranks that observe it.
  bool any_starting() const { return !starting_.empty(); }
  // Such a rank has had the table.
  bool any_joining() const { return any_starting() && !anyone_waits() && rank_table_; }
  void note_started(Rank rank) { starting_.erase(rank); }
  // The endpoint of the process that is running as `rank`, if one before it was seen to exit.
  std::optional<Endpoint> successor(Rank rank) const;
  // The rank has failed, and no replacement has joined yet.
  bool awaits_replacement(Rank rank) const;
  // Some rank has finalized, so the job has passed its last barrier.
  bool over() const { return over_; }
  // Null until a job has started.
  const RankTable* rank_table() const { return rank_table_ ? &*rank_table_ : nullptr; }
  RankFlagsPage& flags() { return flags_; }

 private:
  struct Place {
    std::optional<Endpoint> endpoint;  // of the running process
    uint32_t failure_timeout_ms = 0;   // likewise
    JobKey job_key{};                  // likewise
    std::set<uint64_t> exited;         // the tokens of those that were seen to exit
    bool in_job = false;
    bool ended_well = false;
  };
  struct Waiter {
    const Fd* control;
    bool replacement;
  };

  bool is_replacement(Rank rank) const;
  void welcome(RankTable& rank_table);
  void answer(RankTable& rank_table, Rank rank, const Waiter& waiter);
  void settle_exit(Rank rank);
  void introduce(Rank rank) const;

  const Self& self_;
  Secret secret_;
  RankFlagsPage flags_;
  std::map<Rank, Place> places_;
  std::map<Rank, Waiter> waiting_;
  std::set<Rank> founders_;  // those of them whose endpoints are for the next job
  std::set<Rank> starting_;
  std::set<std::pair<JobId, Rank>> left_before_checkpoints_;
  std::map<Rank, uint64_t> exited_elsewhere_;  // the token of the latest that was moved
  bool took_over_ = false;
  bool gathering_ = false;
  bool over_ = false;
  JobKeys keys_;
  bool keys_are_distinct_ = true;  // asked at every pass of the loop
  std::optional<RankTable> rank_table_;
  uint32_t failure_timeout_ms_ = 0;  // that every rank of the job has
  std::optional<Endpoint> founder_;  // until a rank here has heard that it joined
};

}  // namespace halyard::launcher
