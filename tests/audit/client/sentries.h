// Threads that do nothing but wait, each depending on the team in another way. They stay in their calls while the main
// thread works, computes and recovers, so a failure or a recovery must reach every one of them.
#pragma once

#include <future>
#include <vector>

#include "team.h"

namespace audit {

class Sentries {
 public:
  Sentries(const Team& team, Ledger& ledger) : team_(team), ledger_(ledger) {}

  void post();
  // Ends their waits with a signal, and returns once they are outside the library.
  void relieve();
  // After a recovery, or once this process is out: their waits must have failed by themselves. Only the failure of a
  // member need end the wait that lists its ranks.
  void debrief(bool member_failed);

 private:
  enum Duty : uint8_t { Group, InnerGroup, Ranks, Count };

  // The member that the wait said had failed, if any, and its drum at that moment.
  struct Report {
    int member = -1;
    uint64_t drum = 0;
  };

  Report stand(Duty duty, uint64_t reliefs, std::promise<void> ready) const;
  void expect_back(Duty duty, Promise promise, const char* what);
  uint64_t drum_of(int member) const;

  const Team& team_;
  Ledger& ledger_;
  std::vector<std::future<Report>> reports_;  // by duty
};

}  // namespace audit
