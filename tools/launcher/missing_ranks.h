// Keeps the deadline for ranks that have failed and not been replaced. Every launcher keeps it for itself, so that it
// holds whichever hosts are lost or cut off.
//
// A rank that has been missing for the start-up timeout is *given up*. That does not end the job: groups that do not
// need the rank run to their end, and the job's status and last line then say what was lost.
#pragma once

#include "launcher/restarts.h"

namespace halyard::launcher {

class MissingRanks {
 public:
  struct Parts {
    LocalRanks& ranks;
    Output& output;
    Admissions& admissions;
    Restarts& restarts;
    Shutdown& shutdown;
    rendezvous::Rendezvous& rendezvous;
  };

  MissingRanks(Loop& loop, const Self& self, const Parts& parts) : self_(self), parts_(parts), timer_(loop) {}

  // The rank table may have changed.
  void review();
  // A rank here waits for a replacement.
  void note_awaiting();
  // `rank`, of this host, has exited because a rank that it needs was given up.
  void note_dependency_lost(Rank rank);
  // `rank`, of this host, has failed and will not be started again. It is given up at once.
  void note_abandoned(Rank rank, std::string reason);
  void note_given_up_elsewhere(std::span<const Rank> ranks);
  // This launcher has lost its index.
  void forget();

  bool any_missing() const;
  bool any_given_up() const { return !given_up_.empty(); }
  // Its `loss` is the job's last line if any rank was given up or has not ended well, and otherwise empty.
  rendezvous::Done describe_end() const;
  std::vector<placement::FailedHost> failed_hosts(const placement::Placement& placement) const;

 private:
  std::string describe_loss() const;
  // For when the launcher that gave a rank up was lost before it could say why, or a rank was stopped for a move
  // that never came about.
  std::string describe_unexplained_loss() const;
  std::set<HostIndex> hosts_lost_unwatched() const;
  void tick();
  bool waits_for_network(const RankTable& table);
  bool is_overdue(Time since) const;
  void expire(Rank rank);
  void give_up(Rank rank);
  void remind_launchers(const RankTable& table);

  const Self& self_;
  Parts parts_;
  std::set<Rank> given_up_;
  std::set<Rank> lost_;  // those of them that were given up here; the rest exited because they needed these
  std::string first_loss_;
  bool awaiting_ = false;
  Time next_reminder_{};
  unsigned reminders_ = 0;  // that have been due since a rank here began to wait
  Time counted_from_{};     // no deadline counts the time before this, during which the launcher was cut off
  Timer timer_;
};

}  // namespace halyard::launcher
