// From a failed call until the process leaves its incarnation: what it was told, and what it found when it tried
// things.
#pragma once

#include <map>

#include "abandoned_puts.h"
#include "epoch.h"

namespace audit {

class FailureChecks {
 public:
  FailureChecks(const Team& team, Recorder& recorder, BackgroundWriter& writer, WaitingThreads& waiters);

  // Call it straight after the failed call. `epoch` is null if none had begun. Ends the process if that is out.
  void examine(Epoch* epoch);

 private:
  struct Fenced {
    halyard_error error;
    uint64_t digest;
  };

  void freeze(const halyard_error& error);
  void find_the_failed();
  void try_calls(int member);
  void take_back_sources(Epoch* epoch);
  void check_frozen();
  void exit_if_out();

  const Team& team_;
  Recorder& recorder_;
  BackgroundWriter& writer_;
  WaitingThreads& waiters_;
  std::map<int, Fenced> fenced_;  // by member
};

}  // namespace audit
