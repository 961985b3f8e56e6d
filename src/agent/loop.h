// The event loop, and which thread runs it.
//
// A thread that waits runs the loop itself, as its *leader*, so that what arrives needs no second wake-up. Other
// waiting threads are *followers*. A background thread runs the loop while the program computes, but takes over only
// when a hand-off delay has passed since the program last sent or waited. It also stands in for a leader that is stuck.
#pragma once

#include <atomic>
#include <mutex>

#include "agent/fair_lock.h"
#include "agent/handoff_delay.h"
#include "base/threads.h"
#include "path/doorbell.h"
#include "path/poller.h"

namespace halyard {

class Loop final : private Poller::Handler {
 public:
  class Work {
   public:
    // Handles the events and then the timers, with the lock held. Returns when a timer will next be due.
    virtual Time poll(std::span<const epoll_event> events) = 0;

   protected:
    ~Work() = default;
  };

  // Makes the calling thread the leader for as long as it lives. It is false if another thread leads already.
  class Leader {
   public:
    explicit Leader(Loop& loop);
    Leader(const Leader&) = delete;
    ~Leader();
    explicit operator bool() const { return leading_; }

    // Does whatever work there is, and says whether there was any. Unless told to `look` for events, which costs a
    // system call, it handles only those that ended the last sleep. After a long poll it lets the threads that are
    // waiting for the lock have it, but stops waiting for them once the caller is `in_a_hurry`.
    bool poll(Time now, bool look = true, FunctionRef<bool()> in_a_hurry = FairLock::kNoHurry);
    // Sleeps until there is work, the doorbell rings or the deadline passes. A poll must follow.
    void sleep(Time deadline);

   private:
    void count_turn() {
      loop_.leader_turns_.store(loop_.leader_turns_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
    }

    Loop& loop_;
    bool leading_ = false;
    Poller::Events storage_;
    std::span<const epoll_event> collected_;
  };

  // `secret` and `token` name this process's doorbell.
  Loop(Work& work, const Secret& secret, uint64_t token);
  ~Loop();
  void start();
  void stop();

  // Guards everything that Work::poll touches.
  FairLock& lock() { return lock_; }
  // Rises at least every kLeaderWatchPeriod, while its threads get to run. Any thread may ask.
  uint64_t turns() const { return leader_turns_.load() + background_turns_.load(); }
  Poller& poller() { return poller_; }
  const Doorbell& doorbell() const { return doorbell_; }

  // With the lock held: a program's thread has just sent something, and a timer is next `due` then.
  void attend(Time now, Time due);
  // With the lock held: a peer depends on this process reading promptly.
  void on_needed(Time now) { handoff_delay_.on_needed(now); }
  // A follower is about to sleep, and will depend on the background thread when the leader leaves.
  void on_follower();
  // Runs the timers and sends what is batched, without looking for events.
  void flush();

 private:
  void on_ready(int descriptor, uint32_t events) override;
  void run_in_background();
  bool stand_in_for_leader(Poller::Events& storage);
  void note_call(Time now);
  void hand_over();
  void listen(bool on);
  void set_alarm(Time when);

  Work& work_;
  uint64_t token_;
  FairLock lock_;
  Poller poller_;
  Doorbell doorbell_;
  // The background thread sleeps in this. It holds the alarm, and the poller while that thread is listening.
  Fd background_epoll_;
  Fd alarm_;

  HandoffDelay handoff_delay_;
  std::atomic<bool> has_leader_{false};  // written with the lock held
  bool listening_ = false;
  bool stopping_ = false;
  int program_core_ = -1;  // where a program that polls its memory made its last call
  Duration absence_{};     // from the end of the last leader's wait to the program's next call
  Time left_at_ = kNever;  // when the last leader left, until that call
  // These are written with the lock held. The leader reads them without it, and is woken if `due_` becomes earlier.
  std::atomic<Time> due_{kNever};
  std::atomic<Time> alarm_at_{kNever};
  std::atomic<uint64_t> leader_turns_{0};  // only the leader writes it
  std::atomic<uint64_t> background_turns_{0};
  uint64_t turns_seen_ = 0;  // by the background thread
  Thread background_;
};

}  // namespace halyard
