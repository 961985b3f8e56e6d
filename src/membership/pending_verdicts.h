// The processes that somebody suspects, that nobody has heard from since, and that have no verdict yet.
//
// A process that stops hearing the job while a verdict is pending will never get that verdict. Its own loss of quorum
// would answer its caller too late, because the 3 s count from the first fault. This list lets it give up in time.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "membership/heartbeat_vector.h"

namespace halyard {

class PendingVerdicts {
 public:
  PendingVerdicts(const Timing& timing, const View& view, const HeartbeatVector& vector)
      : timing_(timing), view_(view), vector_(vector) {}

  // This process has had no word of `process`, direct or indirect, since `silent_since`.
  void note_own_suspicion(Identity process, Time silent_since, Time now);
  void note_heard(Identity process) { suspects_.erase(process); }
  // Another process reported at `made` that it cannot reach `rank`.
  void note_report(Rank rank, Time made);
  // Drops the processes that have a verdict, or have been heard from.
  void update(Time now);

  struct Overdue {
    Identity process;
    Time silent_since;
  };
  // The process that has been silent for longest, if its verdict should have come by now.
  std::optional<Overdue> overdue(Time now) const;
  std::vector<Identity> silent_since(Time since) const;

 private:
  struct Suspect {
    Time silent_since;
    Time suspected_at;  // most recently
    bool rank_only;     // a sign of life from the rank's host does not clear it
  };

  const Timing& timing_;
  const View& view_;
  const HeartbeatVector& vector_;
  std::map<Identity, Suspect> suspects_;
};

}  // namespace halyard
