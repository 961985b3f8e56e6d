// One checkpoint object's part in `halyard run --rehearse`: it notes its state at each step, and stops where it is
// told.
#pragma once

#include "archive/rehearsal_notes.h"
#include "base/function_ref.h"
#include "checkpoint/session/session.h"
#include "checkpoint/state/kept_memory.h"

namespace halyard::checkpoint {

class Rehearsal {
 public:
  // Every member must have made its own before any comes to the stop.
  Rehearsal(const Session& session, KeptMemory& memory, std::string object_name);

  // `look` reads the state, which nobody may be writing. `note` then writes down what it saw, unless that was spoilt.
  void look() { digests_ = memory_.digests(); }
  void note(archive::Moment moment, bool is_spoilt = false);

  bool stops_at(archive::Moment moment) const { return stop_ && stop_->moment == moment; }
  // These come before and after the moment's save begins, if it has one. In either the program may be held, and the
  // first member may die, once `finish_save` has returned. They throw when another member dies.
  void before(archive::Moment moment, bool will_save, FunctionRef<void()> finish_save);
  void after(archive::Moment moment, FunctionRef<void()> finish_save);

 private:
  void kill(FunctionRef<void()> finish_save);
  void pause() const;
  void mark_output(archive::Moment moment);

  const Session& session_;
  KeptMemory& memory_;
  const archive::RehearsalFolder folder_;
  const std::optional<archive::Stop> stop_;
  const std::optional<uint64_t> last_step_;
  archive::NoteWriter notes_;
  std::vector<uint64_t> digests_;
  bool has_stepped_ = false;
  bool owes_kill_ = false;
};

}  // namespace halyard::checkpoint
