// Moves running ranks off this host. A move asks the ranks for a checkpoint, stops them once it is saved, and then asks
// for a new placement.
//
// All the ranks move when the host is drained. Guests, which are ranks taken over from a lost host, move back when some
// launcher holds that host's index again.
#pragma once

#include "launcher/drain_mailbox.h"
#include "launcher/restarts.h"

namespace halyard::launcher {

using rendezvous::DrainReason;

class Drains {
 public:
  struct Parts {
    LocalRanks& ranks;
    Output& output;
    Admissions& admissions;
    rendezvous::Rendezvous& rendezvous;
    PlacementService& placement;
    Shutdown& shutdown;
    Restarts& restarts;
  };

  Drains(Loop& loop, const Self& self, const Parts& parts);

  // Asks the holder of `host`, which may be this launcher, to drain. The request may be lost, or refused for lack of
  // anywhere to go, so whoever still wants it later asks again.
  void request(HostIndex host, DrainReason reason);
  // This launcher has been sent a signal that ends it. Returns false if the job cannot move its ranks, so that they
  // must simply end.
  bool leave_on(int signal);
  // The ranks here cannot stay in the job, so this drains the host if a spare is free to take over its index.
  void yield_to_spare();
  // `note_cut_off`: a rank here was evicted as unreachable. `note_joining`: a replacement here has begun to ask to
  // join. Either leads to `yield_to_spare` if the host seems to stay cut off from the job.
  void note_cut_off();
  void note_joining();
  void note_joined() { joining_timer_.cancel(); }

  // This launcher belongs to a job, so `halyard drain` can find it.
  void begin();
  void on_placement_changed();
  // A rank's readiness may have changed.
  void review();
  // Returns whether the exit is part of a move, so that the rank must not be replaced here.
  bool note_exit(Rank rank);

  // Some rank is stopped, or about to be, and has not yet been placed elsewhere.
  bool in_progress() const { return move_.has_value(); }
  bool leaving() const { return reason_.has_value(); }

 private:
  struct Move {
    std::vector<Rank> ranks;
    bool whole_host = false;
    bool saved = false;     // the ranks were stopped at a checkpoint
    bool stopping = false;  // they have been signalled
    bool stopped = false;   // and are all gone
    Time deadline = kNever;
  };

  bool can_move() const;
  void on_request(Token from, const rendezvous::DrainRequest& request);
  void on_command(HostIndex host);
  void follow_commands();
  void begin_next_move();
  bool is_ready(Move& move);
  void stop_ranks(Move& move);
  void end_move();
  void on_index_lost(HostIndex host);

  const Self& self_;
  Parts parts_;
  HostIndex host_ = kNoHost;
  placement::Version held_since_ = placement::kNoVersion;  // the version in which this launcher got its host index
  std::optional<Move> move_;
  std::optional<DrainReason> reason_;  // why the whole host is to be drained
  int signal_ = 0;
  Time signal_deadline_ = kNever;
  bool asking_ = false;  // awaiting the answer to whether the ranks have anywhere to go
  Time cut_off_at_{};

  DrainMailbox mailbox_;
  // The hosts that `halyard drain` is waiting for, and their holders' versions.
  std::map<HostIndex, placement::Version> commands_;
  Timer timer_;
  Timer killer_;
  Timer eviction_timer_;
  Timer joining_timer_;
  Timer command_timer_;
};

}  // namespace halyard::launcher
