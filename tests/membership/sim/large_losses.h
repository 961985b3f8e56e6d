// Hosts of a large halo exchange are cut off, at once or over seconds.
#pragma once

#include "membership/sim/trial.h"

namespace halyard::sim {

struct LargeLoss {
  // Each machine has a filter, which starts to drop packets that cross the cut at a moment of its own.
  enum class Filters {
    kOfTheLost,  // only the lost machines have one, for both directions
    kOutgoing,   // every machine has one, as when a firewall rule is rolled out
    kIncoming,
    kBothWays,
  };

  int hosts = 1000;  // with four ranks on each
  int lost = 1;
  bool adjacent = false;
  Duration spread{};  // of the filters' moments
  Filters filters = Filters::kOfTheLost;
  Duration first_contact{};  // a route that is first used after start-up holds its packets for up to this long
  Duration lag = 20ms;       // see Conditions
};

struct LargeLossOutcome {
  int healthy_ranks_lost = 0;
  // From when data first fails to pass to or from a lost host, until every healthy rank has been told of all its ranks.
  Duration slowest_answer{};
  // From when a lost host's own filter starts, until its ranks know that they are excluded.
  Duration slowest_exclusion{};
  std::vector<std::string> violations;

  bool is_flawless() const {
    return healthy_ranks_lost == 0 && std::max(slowest_answer, slowest_exclusion) <= 3s && violations.empty();
  }
};

// A job in which the hosts form a periodic grid, and each rank exchanges data with the rank in its own place on six
// other hosts.
class HaloJob {
 public:
  HaloJob(uint64_t seed, const LargeLoss& loss);

  World& world() { return trial_.world; }
  // Makes the cut, and runs until it has been answered.
  LargeLossOutcome suffer_loss();

 private:
  std::vector<HostIndex> neighbours_of(HostIndex host) const;
  Processes first_ranks_on(HostIndex host);
  Time cut_from(Machine from, Machine to) const;
  Time data_cut_from(HostIndex host) const;
  bool has_verdict(const Process& lost) const;
  void time_answers(LargeLossOutcome& outcome);

  LargeLoss loss_;
  Trial trial_;
  std::set<HostIndex> lost_hosts_;
  Time began_ = kNever;
  std::vector<Time> filter_starts_;  // by machine
  Processes ranks_;                  // by rank
};

}  // namespace halyard::sim
