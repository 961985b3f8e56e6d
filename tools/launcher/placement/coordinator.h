// The proposer in Paxos. When a host has failed, a spare can be used or a holder wants something, it runs a round: it
// surveys the voters and the launchers concerned, plans a change, and has a majority accept it. Any holder may do this
// at any time, and safety does not depend on there being only one. They merely take turns, so as not to interrupt each
// other.
//
// If half of the voters' ranks have failed, it asks every holder instead. That is slow in a large job, but the ranks'
// verdicts show that a majority of the job is here.
#pragma once

#include "base/time.h"
#include "launcher/placement/planner.h"

namespace halyard::launcher::placement {

// A host on which every rank has failed and none has been replaced, as far as this launcher's own ranks have told it.
struct FailedHost {
  HostIndex host = 0;
  bool went_silent = false;  // the ranks that its present holder started did not just exit
  bool given_up = false;
};

// The intervals that depend on the job's settings.
struct Timeouts {
  Duration for_holder;  // for which a launcher may fail to answer, when nothing else shows that its machine is gone
  Duration for_spare;   // for which a lost host's ranks wait, before survivors take them
};

// What one of a round's intervals comes to with that electorate.
Duration stretched(Duration interval, Electorate electorate);

class Coordinator {
 public:
  Coordinator(Token self, Timeouts timeouts, Duration standby_interval, std::vector<Outgoing>& outgoing)
      : self_(self), timeouts_(timeouts), standby_interval_(standby_interval), outgoing_(outgoing) {}

  // The placement has a new version, so any round for the old one is over.
  void restart(const Placement& placement, Time now);
  // The envelope is of the present version, unless it holds a Standby.
  void handle(Token from, const Envelope& envelope, const Placement& placement, Time now);
  // `position` is how many working coordinators come before this one. `highest` is the highest ballot seen here.
  void advance(const Placement& placement, std::span<const FailedHost> failed, size_t position, Ballot highest,
               Time now);

  // In these two cases `advance` may have something to do even if no message comes and no rank fails.
  bool in_demand(Time now) const { return round_ || due_since_ != kNever || has_callers(now); }
  bool has_ranks_to_place() const { return !waiting_since_.empty(); }
  size_t count_spares(Time now, bool last_resort_too) const;

 private:
  struct Spare {
    Standby standby;
    Time heard_at;
  };
  struct Vote {
    Promise promise;
    Time heard_at;
  };
  struct Round {
    Ballot ballot;
    Time began_at;
    Time sent_at;
    std::set<HostIndex> surveyed;
    std::map<HostIndex, Vote> promises;
    Time majority_at = kNever;     // since when the promises have been a majority
    std::optional<Change> change;  // set in the second phase
    std::set<HostIndex> accepted_by;

    Electorate electorate() const { return ballot.electorate(); }
  };

  bool has_lost_voters(const Placement& placement, std::span<const FailedHost> failed, Time now) const;
  void give_way_to(Ballot ballot, Time now);
  bool is_recent(const Spare& spare, Time now) const;
  bool has_callers(Time now) const;
  std::set<HostIndex> hosts_to_survey(const Placement& placement, std::span<const FailedHost> failed, Time now) const;
  // Returns whether the host was asked only now.
  bool add_to_survey(const Placement& placement, HostIndex host);
  void commit(const Placement& placement, const Change& change);
  bool has_work(const Placement& placement, std::span<const FailedHost> failed, size_t position, Time now) const;
  void send(Token to, const Placement& placement, Body body);
  void broadcast_round(const Placement& placement, Time now);
  void review_promises(const Placement& placement, std::span<const FailedHost> failed, Time now);
  bool everyone_answered(const Round& round, Time now) const;
  Survey take_survey(const Placement& placement, const Round& round, std::span<const FailedHost> failed, Time now);
  void end_round(Duration pause, Time now);

  Token self_;
  Timeouts timeouts_;
  Duration standby_interval_;
  std::vector<Outgoing>& outgoing_;
  std::optional<Round> round_;
  uint64_t highest_number_ = 0;  // of any ballot that has beaten one of ours
  Ballot given_way_to_;
  Time due_since_ = kNever;     // since when there has been work that no round here has taken up
  Time trying_since_ = kNever;  // through however many rounds, since the coordinators may interrupt each other
  Time rest_until_{};
  Time guests_tried_at_{};
  std::map<Token, Spare> spares_;
  std::map<HostIndex, Time> heard_at_;
  std::map<HostIndex, Time> callers_;           // when each holder that wants attention last said so
  std::map<HostIndex, Time> unanswered_since_;  // for failed hosts, counted only while a majority does answer
  std::set<HostIndex> outlived_ranks_;          // failed hosts whose launchers have been heard from since
  std::map<HostIndex, Time> waiting_since_;     // for indices that have ranks but no holder
};

}  // namespace halyard::launcher::placement
