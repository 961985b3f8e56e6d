// Moves a host that persistently holds the job back. While a spare is free, the first coordinator asks the voters for
// their loads once in each window, and drains the host that the policy names. In a large job it tells the other hosts
// what is typical, and they report only if they are slower. With no spare, nothing is measured.
#pragma once

#include <random>

#include "launcher/drains.h"
#include "launcher/slow_hosts/load_meter.h"
#include "launcher/slow_hosts/policy.h"

namespace halyard::launcher::slow_hosts {

class Service {
 public:
  struct Parts {
    LocalRanks& ranks;
    Output& output;
    Admissions& admissions;
    rendezvous::Rendezvous& rendezvous;
    PlacementService& placement;
    Drains& drains;
  };

  Service(Loop& loop, const Self& self, const Parts& parts);

  void on_placement_changed();

 private:
  // On every host.
  // Begins the next window, and returns the load in the last if all of it was measured.
  std::optional<HostLoad> end_window();
  void watch(Token coordinator, const TypicalLoad& typical, int windows_left);
  std::vector<pid_t> movable_ranks();
  void sample();

  // On the first coordinator.
  void ask_for_loads();
  void review_loads();
  void renew_watch(const TypicalLoad& typical, size_t slow_reports);

  const Self& self_;
  Parts parts_;

  std::optional<LoadMeter> meter_;
  Time asked_at_{};
  std::minstd_rand random_;
  Timer sample_timer_;
  Timer watch_timer_;

  Policy policy_;
  std::map<HostIndex, HostLoad> loads_;
  std::vector<Token> holders_;             // by host, as of the last placement
  std::optional<Policy::Finding> moving_;  // the host that was last asked to drain, until it has moved
  float announced_speed_ = 0;              // that the watching hosts compare themselves with
  size_t windows_since_watch_ = 0;
  size_t windows_between_watches_ = kWindowsPerWatch;
  Timer window_timer_;
  Timer review_timer_;
};

}  // namespace halyard::launcher::slow_hosts
