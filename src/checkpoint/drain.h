// A checkpoint object's part in moving ranks off a host.
//
// The launcher asks the ranks that are to leave. The next poll carries that to the whole group, which saves at one step
// and then stands still. The launcher kills the leaving ranks once they have all consented (move_consent.h), and the
// group restores that step. If the leavers change meanwhile it saves the same step again, and if the move is called off
// it goes on.
#pragma once

#include <set>

#include "checkpoint/move_consent.h"

namespace halyard::checkpoint {

// One checkpoint object's progress through a drain.
//
// A thread that stood still in one object would never reach its others. So the object that first hears of a drain
// enlists those that the same thread steps for the same members. They save in the order in which the thread first
// stepped them, which puts all the saves in one round of the program's loop, and the last one stands still.
class Drain {
 public:
  struct Leavers {
    std::set<Rank> ranks;
    bool are_all_due = false;  // any other member is waiting for its turn to leave
  };

  // `save_again` spreads the latest snapshot anew, for the present `leaving`.
  Drain(MoveConsent& consent, std::function<void()> save_again)
      : consent_(consent), save_again_(std::move(save_again)) {}
  Drain(const Drain&) = delete;
  ~Drain() { reset(); }

  // At each step. `steps` counts them from the session's start.
  void on_step(const Session& session, uint64_t steps);
  // Forgets the drain, and that the object is being stepped.
  void reset();

  // Collective. Finds the members that are to leave, if there still are any, and enlists the thread's other objects.
  void begin(Session& session);
  bool has_begun() const { return !leaving_.empty(); }
  // By member.
  const std::vector<bool>& leaving() const { return leaving_; }
  // The whole group may then be ending, as when a scheduler signals every launcher.
  bool are_all_due() const { return are_all_due_; }
  // Call it once at each step. The thread waits for one round of its loop at most for an object that it does not step.
  enum class Action { kNone, kSave, kSaveAndStandStill };
  Action next_action();
  // Collective. Returns if the move is called off, and throws when the group breaks.
  void stand_still(Session& session);

 private:
  // The objects that one thread has stepped last. The lock is for a thread that takes one of them over.
  struct Siblings {
    std::mutex mutex;
    std::vector<Drain*> list;
  };

  void leave_siblings();
  void set_leavers(const Leavers& leavers);
  void call_off();
  std::vector<Drain*> enlisted_with_this() const;

  MoveConsent& consent_;
  const std::function<void()> save_again_;
  std::shared_ptr<Siblings> siblings_;  // this object among them
  const Members* members_ = nullptr;
  uint64_t position_ = 0;  // names the session and the step, and is the same at every member
  std::vector<bool> leaving_;
  const Drain* enlisted_by_ = nullptr;  // only compared
  bool has_waited_ = false;             // for the first object to save
  bool has_saved_ = false;
  bool are_all_due_ = false;
};

}  // namespace halyard::checkpoint
