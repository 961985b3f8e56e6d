// How long the ranks of a closed incarnation can go on, on a host that is silent. Nothing fences what they write to
// files, so no new rank may take a step before that. Hosts, their guards and the planner all take the times from here.
//
// A host kills its ranks when its lease from the keepers ends. But a full link can starve that lease, and must fail
// nobody. So ranks may outlive it while their detectors vouch for them in their ContactLogs. These things end that:
//
// - Their own lease, which ends 3 s after they were last in touch with most of the ranks. If the lost hosts lack that
//   majority, their last touch was with a survivor, and each survivor knows when it last heard from them.
// - Their verdict on a survivor, if they have that majority. It takes a survivor, so it counts only while every
//   majority of the keepers includes one of their hosts.
// - Otherwise their host's clock, kWatchedBeyondLease later.
//
// journal/old-ranks.md has the argument in full.
#pragma once

#include <set>

#include "launcher/record/report.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher::record {

// On the ranks' host.

// The latest time at which watched ranks can run, if their lease is not renewed. It is kNever if the keepers cannot go
// on without a host that these ranks would miss. `next_keepers` are those that this host has voted for, if any.
Time end_of_watched_ranks(const Record& record, const World& world, std::span<const Token> next_keepers,
                          Time lease_end);

// On a survivor.

// What one host's ranks of one incarnation have heard.
struct Contacts {
  std::map<HostIndex, Time> heard_at;  // by the index that the ranks knew
  bool may_have_finalized = false;     // one has entered halyard_finalize; if none has, no rank has left it anywhere
  bool is_partial = false;             // some rank has kept no log, and so may have heard anybody until it ended
};

// Times the ranks of lost hosts by this host's own clock, from what its own ranks knew.
class Vigil {
 public:
  Vigil(Duration failure_timeout, bool is_task) : failure_timeout_(failure_timeout), is_task_(is_task) {}

  // No process of that incarnation is left here. The first call for each counts.
  void note_end(const World& world, const Contacts& contacts, Time now);
  bool knows_end_of(Incarnation incarnation) const { return incarnation == latest_; }
  // For WorldReport::outwaited.
  std::map<Incarnation, Outwaited> review(const World& world, Time now);
  // When the latest review's answer may change.
  Time due() const { return due_; }

 private:
  struct Ended {
    Time at;
    bool may_have_finalized = false;
    std::map<Token, Time> heard_at;
  };

  Duration failure_timeout_;
  bool is_task_;
  Incarnation latest_ = kNoIncarnation;
  std::map<Incarnation, Ended> ended_;
  Time due_ = kNever;
};

// In the planner.

// What will end the watched ranks of the `lost` hosts of a closed world, whose other hosts all know of the closing.
Straggler::Bound bound_for(const Record& record, const World& world, const std::set<Token>& lost);

// What the planner knows of one straggler that has not said that its ranks have gone.
struct StragglerFacts {
  Time leased_at;                    // no lease of its own counts from later
  Time opened_at;                    // the next incarnation was in the record by then
  bool is_outwaited_by_all = false;  // the other stragglers of its incarnation each report at least Outwaited::kContact
  bool is_deserted = false;          // one of them reports Outwaited::kDesertion
};

// The latest time at which its old ranks can run.
Time end_of_old_ranks(const Record& record, const Periods& periods, Straggler::Bound bound,
                      const StragglerFacts& facts);

}  // namespace halyard::launcher::record
