// One checkpoint object's part in `halyard run --rehearse`: it notes its state at each step, and stops where it is
// told.
#pragma once

#include "archive/rehearsal_notes.h"
#include "checkpoint/kept_memory.h"
#include "checkpoint/session.h"

namespace halyard::checkpoint {

class Rehearsal {
 public:
  // Every member must have made its own before any comes to the stop.
  Rehearsal(const Session& session, KeptMemory& memory, std::string object_name);

  // `look` reads the state, which nobody may be writing. `note` then writes down what it saw, unless that was spoilt.
  void look() { digests_ = memory_.digests(); }
  void note(archive::Moment moment, bool is_spoilt = false);

  bool stops_at(archive::Moment moment) const { return stop_ && stop_->moment == moment; }
  // Any thread calls this once the moment's save, if any, has ended. At a stop that kills, the first member dies here.
  void die_if_due(archive::Moment moment) const;
  // Holds the program at a stop, for a limited time since the save may need its next step. Throws when a member dies.
  void pause_if_due(archive::Moment moment) const;
  // As the program goes on from that moment, tells the launcher whether what it prints next is a result.
  void mark_output(archive::Moment moment);

 private:
  const Session& session_;
  KeptMemory& memory_;
  const archive::RehearsalFolder folder_;
  const std::optional<archive::Stop> stop_;
  const std::optional<uint64_t> last_step_;
  archive::NoteWriter notes_;
  std::vector<uint64_t> digests_;
  bool has_stepped_ = false;
};

}  // namespace halyard::checkpoint
