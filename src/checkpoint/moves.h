// A process's part in a move: its objects save, and its threads stand still until the launchers close the incarnation.
//
// A thread that stood still in one object would never reach its others. So of the objects that a thread steps in turn
// for the same members, its *siblings*, only the first takes an order to move. It enlists the rest, which save in the
// same round of the program's loop, and the last of them stands still. If one is not called in that round, the first
// saves again, and so begins another. Who saves at which call depends only on what the members have compared.
//
// A loop cannot save within its step. So if one around the object has steps to lose, and its steps are short, the
// object saves and goes on, and that loop saves and stands still at its next call.
#pragma once

#include <list>

#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

class Moves {
  struct Object {
    const Session* session;
    const std::atomic<bool>* is_saving;
    std::thread::id caller;
    uint64_t calls = 0;
    uint64_t previous_call = 0;  // these three are readings of `ticks_`
    uint64_t latest_call = 0;
    uint64_t first_call = UINT64_MAX;
    bool is_stepped = false;    // a move waits for its caller
    uint64_t enlisted_for = 0;  // these three are moves
    uint64_t saved_for = 0;
    uint64_t stands_for = 0;
    bool is_follower = false;                 // a sibling has enlisted it, and not the object itself
    bool is_awaited = false;                  // in the present round
    std::optional<uint64_t> saved_by_hand{};  // the step of its latest call, if that was a save
    bool is_loop = false;                     // of halyard_checkpoint_loop, so its end is known
    bool has_unsaved_steps = false;
    uint64_t made_at = 0;  // a tick
    Time called_at{};
    Duration step_time{};  // the latest
  };

 public:
  // One object's place among them.
  class Seat {
   public:
    Seat(Moves& moves, const Session& session, const std::atomic<bool>& is_saving, bool is_loop);
    Seat(const Seat&) = delete;
    ~Seat();

    // At each call, as the Pacer counts them. Returns the move for which the object has been enlisted, or 0.
    uint64_t count_call(uint64_t step, bool is_step);
    void note_save();
    // Any thread may ask.
    bool leads() const;
    // Siblings may be enlisted only if this is the same at every member.
    uint64_t digest_of_siblings(uint64_t move) const;
    void on_saved(uint64_t move, bool enlists_siblings);
    // Stands still if the object has saved for a move, and the thread has no other to save first. It returns if the
    // move is called off, and throws when the incarnation ends.
    void stand_if_due(FunctionRef<bool(uint64_t move)> have_others_written);

   private:
    bool is_beside(const Object& other) const;  // with the same thread and members
    bool is_sibling(const Object& other) const;
    bool is_to_follow(const Object& other, uint64_t move) const;
    bool is_worth_awaiting(const Object& outer) const;
    bool awaits_a_save() const;

    Moves& moves_;
    std::list<Object>::iterator self_;
    std::optional<uint64_t> step_;  // of the latest call
    bool is_new_step_ = false;      // the call before it gave another
    uint64_t follows_in_ = 0;       // the move for which a sibling has made that call save
    int rounds_ = 0;                // the saves that it has made for `saved_for`
    bool is_due_ = false;
    bool have_same_siblings_ = false;
    bool has_yielded_ = false;  // it has let the thread go on once since that save
  };

  // Runs `wait`, in which the process has no work left. If that lasts, a move need not wait for this process.
  void while_finalizing(Agent& agent, FunctionRef<void()> wait) const;

 private:
  bool are_all_standing(uint64_t move) const;

  mutable std::mutex mutex_;
  std::list<Object> objects_;
  uint64_t ticks_ = 0;  // counts the seats and their calls
};

}  // namespace halyard::checkpoint
