// Marks the time in which a save or a restore needs nothing more of any rank's program. The launcher does not count it
// against HALYARD_STEP_TIMEOUT, so a wait for another member's call must never be inside it.
#pragma once

#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

class OwnWork {
 public:
  explicit OwnWork(const Session& session) : count_(session.agent().counters().checkpoint_work) { count_.change(1); }
  OwnWork(const OwnWork&) = delete;
  ~OwnWork() { count_.change(-1); }

 private:
  Counter& count_;
};

}  // namespace halyard::checkpoint
