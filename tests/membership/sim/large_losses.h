#pragma once

#include "membership/sim/trial.h"

namespace halyard::sim {

struct LargeLoss {
  int side = 10;  // the job has this many hosts cubed, with four ranks on each
  int hosts = 1;  // that are cut off
  bool adjacent = false;
  Duration spread{};  // each machine starts to drop packets at its own moment within this time
  // Every machine stops sending across the cut, as when a firewall rule is rolled out. Otherwise each of the lost
  // machines drops both directions.
  bool made_by_every_host = false;
};

struct LargeLossOutcome {
  Duration all_joined;  // from the start of the cut until every replacement has been admitted and is ready
  int healthy_ranks_lost = 0;
  std::vector<std::string> violations;
};

LargeLossOutcome run_large_loss(uint64_t seed, const LargeLoss& loss);

}  // namespace halyard::sim
