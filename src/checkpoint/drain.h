// A checkpoint object's part in moving ranks off a host.
//
// The launcher asks the ranks that are to leave. The next poll carries that to the whole group, which saves at one step
// and then stands still. The launcher kills the leaving ranks once they have all reported that they are ready, and the
// group restores that step.
#pragma once

#include "checkpoint/session.h"

namespace halyard::checkpoint {

// Tells the launcher whether any of this process's checkpoint objects is saving, as one of them starts or stops.
void count_checkpointing(Bootstrap& bootstrap, bool starts);

// One checkpoint object's progress through a drain.
//
// A thread that stood still in one object would never reach its others. So the object that first hears of a drain
// enlists those that the same thread steps for the same members. They save in the order in which the thread first
// stepped them, which puts all the saves in one round of the program's loop, and the last one stands still.
class Drain {
 public:
  Drain() = default;
  Drain(const Drain&) = delete;
  ~Drain() { reset(); }

  // At each step. `steps` counts them from the session's start.
  void on_step(const Session& session, uint64_t steps);
  // Forgets the drain, and that the object is being stepped.
  void reset();

  // Collective. Finds the members whose launchers have asked them to move, and enlists the thread's other objects.
  void begin(Session& session);
  bool has_begun() const { return !leaving_.empty(); }
  // By member.
  const std::vector<bool>& leaving() const { return leaving_; }
  // Call it once at each step. The thread waits for one round of its loop at most for an object that it does not step.
  enum class Action { kNone, kSave, kSaveAndStandStill };
  Action next_action();

 private:
  // The objects that one thread has stepped last. The lock is for a thread that takes one of them over.
  struct Siblings {
    std::mutex mutex;
    std::vector<Drain*> list;
  };

  void leave_siblings();

  std::shared_ptr<Siblings> siblings_;  // this object among them
  const Members* members_ = nullptr;
  uint64_t position_ = 0;  // names the session and the step, and is the same at every member
  std::vector<bool> leaving_;
  bool has_waited_ = false;  // for the first object to save
  bool has_saved_ = false;
};

// Tells the launcher that this member may be killed, if it is one of the leavers. Throws when the group breaks.
[[noreturn]] void wait_for_leavers(Session& session, bool is_leaving);

}  // namespace halyard::checkpoint
