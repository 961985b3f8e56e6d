// Moves a host that persistently holds the job back. While a spare is free, the first coordinator asks every launcher
// for its load once in each window, and drains the host that the policy names. Otherwise nothing is measured.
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
  void report_load(Token coordinator);
  std::vector<pid_t> movable_ranks();
  void sample();

  // On the first coordinator.
  void ask_for_loads();
  void review_loads();

  const Self& self_;
  Parts parts_;

  std::optional<LoadMeter> meter_;
  Time asked_at_{};
  std::minstd_rand random_;
  Timer sample_timer_;

  Policy policy_;
  std::map<HostIndex, HostLoad> loads_;
  std::vector<Token> holders_;             // by host, as of the last placement
  std::optional<Policy::Finding> moving_;  // the host that was last asked to drain, until it has moved
  Timer window_timer_;
  Timer review_timer_;
};

}  // namespace halyard::launcher::slow_hosts
