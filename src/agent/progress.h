// Keeps the network moving, and lets threads wait for what it brings about.
//
// One lock guards the network and whatever the network calls back into: the mailbox, the contexts and the table of
// routes. The network can be reached only through a `Locked`, and a function that takes one needs the lock held.
#pragma once

#include <functional>
#include <optional>

#include "agent/core.h"
#include "agent/waiter.h"

namespace halyard {

class Progress final : private Loop::Work {
 public:
  // Proof that the calling thread holds the lock.
  class Locked {
   public:
    Locked(const Locked&) = delete;

    // False only during start-up, when a verdict may come before the network has been made.
    bool has_network() const { return progress_.network_.has_value(); }
    Network& network() const { return *progress_.network_; }
    // Call one of these after using the network, so that its timers run and the replies are read. The second also
    // shortens the hand-off delay if a peer is waiting for this process.
    void schedule(Time now) const { progress_.loop_.attend(now, network().due()); }
    void after_sending(Time now) const;

    // This process leaves the job, and drops all its operations. Every call fails with `reason` from now on.
    void resign(const Error& reason) { progress_.on_fatal_error_(*this, reason); }
    // Runs `change`, which leaves a link or the membership view half changed if it throws: a socket may have taken part
    // of a frame, for example. So this process then resigns, before the lock is released and the exception passed on.
    template <typename Change>
    void complete_or_resign(const Change& change) {
      try {
        change();
      } catch (const Error& error) {
        resign(error);
        throw;
      } catch (const std::bad_alloc&) {
        resign(out_of_memory_error());
        throw;
      }
    }

   private:
    friend class Progress;
    explicit Locked(Progress& progress) : progress_(progress) {}

    Progress& progress_;
  };

  // Holds the lock until it is destroyed or unlocked.
  class Guard : public Locked {
   public:
    explicit Guard(Progress& progress) : Locked(progress), lock_(progress.loop_.lock()) {}
    void unlock() { lock_.unlock(); }
    void lock() { lock_.lock(); }

   private:
    std::unique_lock<FairLock> lock_;
  };

  // Called at an error that this process cannot survive. It must not need memory.
  using OnFatalError = std::function<void(Locked&, const Error&)>;

  Progress(Core& core, const MembershipView& view, OnFatalError on_fatal_error);

  Poller& poller() { return loop_.poller(); }
  // Creates the network and starts the background thread.
  void start(Network::Setup setup);
  void stop() { loop_.stop(); }

  // Calls `step` until it returns true, and lets other threads have the lock after each `slice`.
  void run_in_slices(Duration slice, FunctionRef<bool(Locked&)> step);

  // These wait for `done`, which is tried after each poll of the network and each change to the membership view. They
  // return false at the deadline. The first calls `done` with the lock held, and the second without.
  bool await(const WaitReason& reason, FunctionRef<bool(Locked&)> done, Time deadline = kNever,
             AbortCheck abort_check = kNoAbortCheck);
  bool await_unlocked(const WaitReason& reason, FunctionRef<bool()> done, Time deadline, AbortCheck abort_check);
  // Makes every waiting thread of this process look at the membership view again.
  void wake_everyone();

  // The rest need no lock.
  // For a call that is about to succeed, after its last access to shared memory, and with the lock not held. It throws
  // if this process was out of the job by then, though its failure detector may not have run since.
  void confirm_membership() const {
    waiter_->confirm_membership([this] { view_.check_not_evicted(); });
  }
  // For a call that shows that the program is polling its own memory: lets this thread apply what has arrived.
  [[gnu::noinline]] void assist();
  LockHold lock_hold() { return loop_.lock().hold(); }
  uint64_t loop_turns() const { return loop_.turns(); }
  Waiter& waiter() { return *waiter_; }
  const Doorbell& doorbell() const { return loop_.doorbell(); }
  // A sequence lock: it is odd while the kernel is reading a payload from a socket straight into a region.
  uint64_t direct_reads() const { return network_->direct_reads().load(); }

 private:
  Time poll(std::span<const epoll_event> events) override;
  void leave_closed_incarnation();

  Core& core_;
  const MembershipView& view_;
  std::atomic<uint64_t> changes_{0};  // rises whenever something that `await` waits for may have changed
  OnFatalError on_fatal_error_;
  Loop loop_;
  std::optional<Network> network_;
  std::optional<Waiter> waiter_;
};

}  // namespace halyard
