// Threads that do nothing but wait, each depending on the team in another way. They stay in their calls while the main
// thread works and computes, so a failure must reach every one of them.
#pragma once

#include <future>
#include <vector>

#include "team.h"

namespace audit {

class WaitingThreads {
 public:
  WaitingThreads(const Team& team, Recorder& recorder) : team_(team), recorder_(recorder) {}

  void start();
  // Ends their waits with a signal, and returns once they are outside the library.
  void release();
  // After a failure, or once this process is out: their waits must have failed by themselves. Only the failure of a
  // member need end the wait that lists its ranks.
  void expect_failed(bool member_failed);

 private:
  enum Scope : uint8_t { Group, InnerGroup, Ranks, Count };

  // The member that the wait said had failed, if any, and its background data at that moment.
  struct Report {
    int member = -1;
    uint64_t background_data = 0;
  };

  Report wait_for_release(Scope scope, uint64_t releases, std::promise<void> ready) const;
  void expect_back(Scope scope, Promise promise, const char* what);
  uint64_t background_digest_of(int member) const;

  const Team& team_;
  Recorder& recorder_;
  std::vector<std::future<Report>> reports_;  // by scope
};

}  // namespace audit
