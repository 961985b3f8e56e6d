// Decides when a failed rank of this host is started again, and when it has run out of restarts.
//
// The ranks of a host share its restarts as long as the job is one group. Once it has smaller groups each rank has that
// many of its own, so that one group's failures cannot use up what another group needs.
//
// A rank that had joined the job is replaced at once, and uses one of the restarts. An attempt that exits before it
// joins uses none, since the fault is then usually the host's or the network's, and will pass. Such attempts are spaced
// further and further apart, until the rank has been missing for the start-up timeout (see missing_ranks.h).
//
// A replacement that joins, and is cut off from its group before it has recovered, uses no restart either. When that
// has gone on for the start-up timeout the rank is given up, so that other groups do not wait for it in finalize. If
// there are no other groups, it uses restarts from then on.
#pragma once

#include "launcher/admissions.h"
#include "launcher/placement_service.h"
#include "launcher/shutdown.h"

namespace halyard::launcher {

struct Failure {
  std::string account;   // completes "rank 3 ..."
  std::string location;  // see `location_of`
  int exit_status = 1;
  bool counts = true;            // against --restarts
  bool evicted = false;          // by the job, which may since have given this host's index to a spare
  bool cut_off = false;          // evicted for the network's fault, and not for a pause
  bool reached_init = true;      // it got as far as calling halyard_init
  bool irreplaceable = false;    // a replacement would fail in the same way
  bool only_if_awaited = false;  // it exited with status 0, perhaps along with every other rank
  // When the process started, if it failed because the network kept it from recovering with its group.
  std::optional<Time> unreachable_since{};
};

class Restarts {
 public:
  struct Parts {
    LocalRanks& ranks;
    Output& output;
    Admissions& admissions;
    PlacementService& placement;
    rendezvous::Rendezvous& rendezvous;
    Shutdown& shutdown;
    std::function<void(Rank, std::string reason)> give_up;
  };

  Restarts(Loop& loop, const Self& self, const Parts& parts) : self_(self), parts_(parts), timer_(loop) {}

  void replace(Rank rank, Failure failure);
  // Some rank of the job is waiting for a replacement.
  void note_awaited();
  void note_joined(Rank rank) { histories_.erase(rank); }
  // The rank is no longer this host's to replace.
  void forget(Rank rank);
  // Some rank has finalized, so no replacement can join any more.
  void note_job_over();

  // Whether some rank is waiting to be started again. One that exited with status 0 and is not awaited does not count.
  bool pending() const;
  // The other launchers have been asked whether this one still holds its index, and have not answered.
  bool is_confirming() const { return confirming_; }
  bool exited_with_0(Rank rank) const;
  // What has gone wrong with a rank since it was last in the job.
  struct History {
    Failure first;
    Failure last;
    unsigned attempts = 0;  // that failed before joining
    Time began = now();
  };
  const History* history_of(Rank rank) const;

 private:
  struct Pending {
    Failure failure;
    Time due;
    bool confirmed = false;  // that this launcher still holds its index
  };

  unsigned used_against(Rank rank) const;
  void review();
  void start_or_end(Rank rank, const Failure& failure);
  void stop_replacing(Rank rank, const Failure& failure, const std::string& reason);

  const Self& self_;
  Parts parts_;
  std::map<Rank, Pending> pending_;
  std::map<Rank, History> histories_;
  std::map<Rank, Time> unreachable_since_;  // of the first in an unbroken series of such failures
  std::string first_failure_;
  std::map<Rank, unsigned> used_;  // kept when a rank leaves this host, since it may return
  bool confirming_ = false;
  Timer timer_;
};

}  // namespace halyard::launcher
