// How the job ends on this host when it ends early: why, whom to tell, and how long the ranks have left.
#pragma once

#include "launcher/local_ranks.h"
#include "launcher/rendezvous/rendezvous.h"
#include "launcher/thresholds.h"

namespace halyard::launcher {

// A launcher that may be the one that is cut off keeps an ending to itself, so that it takes no healthy host with it.
enum class Tell { kEveryHost, kNobody };

class Shutdown {
 public:
  // `on_ending` is called whenever `end` has changed anything.
  Shutdown(Loop& loop, const Self& self, LocalRanks& ranks, Output& output, rendezvous::Rendezvous& rendezvous,
           std::function<void(const Ending&)> on_ending);

  void end(Ending ending, Tell tell);
  // This launcher has been sent a signal that ends it. A second one kills the ranks at once.
  void end_by_signal(int signal, Tell tell);
  // Another launcher, or the rendezvous, has ended the job.
  void follow(const Ending& ending);
  // Returns whether a signal came earlier, and if this one is not just a duplicate of it, kills the ranks.
  bool is_repeated_signal();
  // The ending is known only from a verdict so far, and the failed rank's own launcher is about to send its exit
  // status.
  void expect_exit_status() { exit_status_due_ = now() + kForExitStatus; }

  const std::optional<Ending>& ending() const { return outcome_.first(); }
  // The ending came from another launcher.
  bool is_following() const { return is_following_; }
  // Until when it is worth waiting for a better account of the ending.
  Time better_account_due() const { return ending() && !ending()->firsthand ? exit_status_due_ : Time{}; }
  // When a launcher that has been signalled is to be gone; kNever for any other.
  Time exit_deadline() const { return signalled_at_ == kNever ? kNever : kill_time_; }
  Ending ending_for(int signal) const;

 private:
  void carry_out(const Ending& ending, Tell tell);
  void kill_after(Duration grace);

  const Self& self_;
  LocalRanks& ranks_;
  Output& output_;
  rendezvous::Rendezvous& rendezvous_;
  std::function<void(const Ending&)> on_ending_;
  Outcome outcome_;
  bool is_following_ = false;
  Time signalled_at_ = kNever;
  Time exit_status_due_{};
  Time kill_time_ = kNever;
  Timer explainer_;
  Timer killer_;
};

}  // namespace halyard::launcher
