// When things have happened to one incarnation on this host, and the deadlines that follow. It does no I/O and reads no
// clock.
#pragma once

#include "launcher/process/orphan_killer.h"
#include "launcher/world/circumstances.h"

namespace halyard::launcher {

class RunTimes {
 public:
  // As they are now.
  struct Ranks {
    bool are_running = false;     // the incarnation is open
    bool are_calm = false;        // none has failed, or heard of a failure
    bool are_watched = false;     // as in WorldReport
    bool have_finalized = false;  // one has, and none has ended badly
    bool hear_of_cut = false;     // they are a task's, and are being told that the keepers cannot be reached
  };

  RunTimes(Duration failure_timeout, Duration grace, Time now)
      : failure_timeout_(failure_timeout), grace_(grace), started_at_(now) {}

  void note_watched(Time now) { watched_at_ = now; }
  // A wrapper may have given the ranks another than the launcher has.
  void note_failure_timeout(Duration of_ranks) { are_timed_ &= of_ranks != 0s && of_ranks <= failure_timeout_; }
  void note_congested(Time now) { congested_at_ = now; }
  void note_going_on(Rank rank, Time now) { went_on_at_[rank] = now; }
  // The first call of each of these counts.
  void note_closed(Time now) { closed_at_ = std::min(closed_at_, now); }
  void note_aborted(Time now) { aborted_at_ = std::min(aborted_at_, now); }

  Time started_at() const { return started_at_; }
  Time closed_at() const { return closed_at_; }  // kNever while it is open
  bool is_congested(Time now) const;

  // When the ranks are to be killed, if nothing changes. The launcher and its guard both go by it.
  KillDeadline kill_deadline(const Record& record, const record::World& world, const Circumstances& circumstances,
                             const Ranks& ranks) const;
  // Whether the ranks are about to be killed for want of a lease.
  bool is_cut_off(const Record& record, const record::World& world, const Circumstances& circumstances,
                  const Ranks& ranks, Time now) const;
  // When a process that is not to rejoin must have ended.
  Time end_of_grace(Rank rank, const Record& record, const std::optional<Circumstances::Stop>& stop,
                    const Ranks& ranks) const;

 private:
  const Duration failure_timeout_;
  const Duration grace_;
  const Time started_at_;
  bool are_timed_ = failure_timeout_ != 0s;  // their detector would stop them as soon as the keepers expect
  Time watched_at_ = kLongAgo;               // most recently
  Time congested_at_ = kLongAgo;
  Time closed_at_ = kNever;
  Time aborted_at_ = kNever;
  std::map<Rank, Time> went_on_at_;
};

}  // namespace halyard::launcher
