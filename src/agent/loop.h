// The event loop, and who runs it.
//
// A thread that waits runs the loop itself, so that a strip does not pay for a hand-over. A background thread runs it
// while the program computes. In between, a thread that has just sent or waited holds a short lease: it will probably
// be back, so the background thread is not woken for what arrives. If the lease runs out, the background thread takes
// over.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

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
    // Handles the events, then whatever is due, with the lock held. Returns when something will next be due.
    virtual Time poll(std::span<const epoll_event> events) = 0;

   protected:
    ~Work() = default;
  };

  // A waiting thread's time at the loop. Only one thread has it; for the others this is false.
  class Leader {
   public:
    explicit Leader(Loop& loop);
    Leader(const Leader&) = delete;
    ~Leader();
    explicit operator bool() const { return driving_; }

    // Takes a turn if there is anything to do, and says whether there was. Unless told to `look`, it knows only of the
    // events that ended the last sleep.
    bool poll(Time now, bool look = true);
    // Sleeps until there is something to do, the doorbell rings or the deadline passes. A poll must follow.
    void sleep(Time deadline);

   private:
    Loop& loop_;
    bool driving_ = false;
    Poller::Events storage_;
    std::span<const epoll_event> collected_;
  };

  Loop(Work& work, uint64_t token);
  ~Loop();
  void start();
  void stop();

  // Guards everything that a turn touches.
  FairLock& lock() { return lock_; }
  Poller& poller() { return poller_; }
  const Doorbell& doorbell() const { return doorbell_; }

  // With the lock held, by a thread that has just sent something: takes the lease, and says when work is next due.
  void attend(Time now, Time due);
  // A thread sleeps while another drives, and will depend on the background thread when that one leaves.
  void on_follower() {
    const std::lock_guard guard(lock_);
    handoff_delay_.on_needed(now());
    if (!has_leader_) hand_over();
  }
  // With the lock held: a peer depends on this process reading promptly.
  void on_needed(Time now) { handoff_delay_.on_needed(now); }
  // Takes a turn now, without looking for events.
  void flush();

 private:
  void on_ready(int descriptor, uint32_t events) override;
  void run_in_background();
  void note_return(Time now);
  void hand_over();
  void listen(bool on);
  void set_alarm(Time when);

  Work& work_;
  uint64_t token_;
  FairLock lock_;
  Poller poller_;
  Doorbell doorbell_;
  Fd background_epoll_;  // holds the alarm, and the poller while the background thread listens
  Fd alarm_;

  HandoffDelay handoff_delay_;
  bool has_leader_ = false;
  bool listening_ = false;
  bool stopping_ = false;
  Duration absence_{};     // how long the program took to come back last time
  Time left_at_ = kNever;  // when the last drive ended, until the program is next seen
  // Written with the lock held, and read without it by the driver, which is woken if `due_` comes forward.
  std::atomic<Time> due_{kNever};
  std::atomic<Time> alarm_at_{kNever};
  std::jthread background_;
};

}  // namespace halyard
