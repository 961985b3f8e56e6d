// Agrees on the calls at which the members save unasked: when the time has come, and for a move.
//
// A *call* is one of halyard_checkpoint_step or halyard_checkpoint_save, and every member makes the same ones. A few
// times a second the members' background threads poll each other. If there is something to do, each allows its own
// member only a few more calls, they find the most that any is allowed, and the order is for the call after that. The
// threads need nothing from the program, so no call waits for another member's.
#pragma once

#include <map>

#include "checkpoint/schedule.h"
#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

class Pacer {
 public:
  // What a member brings to a poll. It is asked on the background thread.
  struct Wishes {
    bool may_save = false;        // whenever the schedule says so
    bool leads = false;           // the object is not one that another will enlist for a move
    uint64_t calls_per_turn = 0;  // if not zero, an order is for a call that follows a multiple of so many
    bool counts_steps = false;    // each call is one, so an order prefers a call at which unseen levels are in turn too
  };
  // To save at this call.
  struct Order {
    uint64_t move = 0;  // if not zero, the members then stand still for that move
  };

  // Every member makes one at the same point.
  Pacer(Session& session, const Hazard& hazard, const Timings& earlier, std::function<Wishes()> wishes);
  ~Pacer() { leave(); }

  std::optional<Order> count_call();
  bool has_order_for_next_call() const;
  // The save for a move has not been made, so it is to be ordered again.
  void retry_move();

  void on_save_began();
  // With the processor time that it took, if it has succeeded.
  void on_save_ended(std::optional<Duration> processor_time);
  Schedule schedule() const;

  // This member has made its loop's last call. If another makes more, the session fails here.
  void end_calls() { end(Ending::kFinished); }
  // Ends the polls at every member, which needs only their threads. One that makes more calls than this one fails.
  void leave();

 private:
  enum class Ending : uint8_t { kNone, kFinished, kLeft };
  // A member that makes no more calls. The least of these is the one that has made the fewest.
  struct Limit;
  struct Poll;

  void run();
  Poll own_poll(uint64_t calls_at_poll);
  // Meanwhile this member may make `slack` more calls.
  void give_order(uint64_t move, uint64_t slack, uint64_t calls_per_turn);
  static uint64_t turn_of(const Poll& poll, Duration longest_wait);
  void check_limit(const Poll& poll);
  [[noreturn]] void fail_past(const Limit& limit) const;
  void end(Ending ending);

  Messenger messenger_;
  const std::function<Wishes()> wishes_;
  mutable std::mutex mutex_;  // guards the rest
  std::condition_variable changed_;
  const Time began_ = now();
  Schedule schedule_;
  uint64_t calls_ = 0;
  std::map<uint64_t, Order> orders_;  // by the call
  uint64_t ordered_move_ = 0;
  uint64_t limit_ = UINT64_MAX;       // a packed Limit, once a member has left
  uint64_t held_after_ = UINT64_MAX;  // calls, while an order is being agreed
  bool is_saving_ = false;
  Ending ending_ = Ending::kNone;
  BackgroundTask task_;  // last, since it starts the thread
};

}  // namespace halyard::checkpoint
