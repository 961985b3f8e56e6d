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

// Marks the part of that which waits for the program's files or functions. Those have no deadline of their own, so the
// launcher excuses it only while it gets on.
class ProgramsWork {
 public:
  explicit ProgramsWork(const Session& session) : session_(session) { counters().programs_work.change(1); }
  ProgramsWork(const ProgramsWork&) = delete;
  ~ProgramsWork() {
    counters().programs_work_done.change(1);
    counters().programs_work.change(-1);
  }

  // After each piece of it. Throws if the session has broken.
  void note_progress() const {
    counters().programs_work_done.change(1);
    session_.check();
  }

 private:
  Counters& counters() const { return session_.agent().counters(); }

  const Session& session_;
};

}  // namespace halyard::checkpoint
