// Runs the membership protocol for this process. It has its own thread and UDP socket, so that a heartbeat never queues
// behind data or waits for the agent's lock.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/counters.h"
#include "base/endpoint.h"
#include "base/error.h"
#include "base/handles.h"
#include "base/lock_hold.h"
#include "base/settings.h"
#include "base/threads.h"
#include "base/ticks.h"
#include "bootstrap/bootstrap.h"
#include "detector/backlog.h"
#include "detector/thresholds.h"
#include "wire/datagram.h"

namespace halyard {

class FailureDetector {
 public:
  // Called on the detector's thread, one call at a time, with no lock held.
  class Listener {
   public:
    // Another process has failed or left. If the cause is HALYARD_CAUSE_UNCONFIRMED it is to be fenced all the same,
    // and either its true verdict or `on_excluded` follows.
    virtual void on_verdict(const Verdict& verdict) = 0;
    // Follows each run of verdicts, before any other call and before the detector sleeps. Returns once nothing more
    // from those processes can land here: a fraction of a second at worst.
    virtual void after_verdicts() = 0;
    // This process is no longer in the job. `reason` is what its calls report from now on. No call follows this one.
    virtual void on_excluded(const Verdict& reason) = 0;
    virtual void on_epoch_broadcast(const EpochBroadcast& broadcast) = 0;
    // This process has ended a partial partition by evicting one of its ends. The verdict follows.
    virtual void on_eviction(const Eviction& eviction) = 0;
    // Some link of the job is full. This is repeated every kCongestionReportPeriod while that lasts.
    virtual void on_congestion() {}
    // Small packets reach that peer, and large ones do not. Only the first such peer is named.
    virtual void on_mtu_mismatch(Rank /*peer*/) {}
    // The detector has stopped for lack of memory, so the job will evict this process. No call follows this one.
    virtual void on_out_of_memory() = 0;
    // Who has the lock that the calls above need. While that thread is blocked, they are put off.
    virtual LockHold lock_hold() { return {}; }
    // Of the loop that answers the peers. Once that has begun, it rises at least every thresholds::kLongestLoopSleep.
    virtual uint64_t loop_turns() { return 0; }

   protected:
    ~Listener() = default;
  };

  // `socket` is bound to `mine.datagram_port`. The references must outlive the detector.
  FailureDetector(const Settings& settings, const Job& job, const Endpoint& mine, Fd socket, Counters& counters,
                  Listener& listener);
  ~FailureDetector();

  // Returns once this process's observers have answered. In a large job, half are enough after 10 s.
  void join(Time deadline);

  // Whether the lease has run out and the listener has not yet been told what that means, as just after a long pause.
  // The process may be out of the job, so meanwhile it must apply no frame. It costs no system call.
  bool lease_in_question() const { return !holds_lease() && !told_of_exclusion_.load(); }
  // Waits until the lease is not in question. Returns false if the listener has been told of this process's exclusion.
  bool confirm_lease() const { return has_just_held_lease() || await_lease(); }

  // For the listener, while one of its calls has to wait: keeps the protocol going, and tells it nothing meanwhile.
  // It acts on the detector whose thread calls it, since the owner may already be destroying that.
  static void carry_on() noexcept;

  // The functions below never block for long, and may be called with the agent's lock held.

  // Monitors a peer that this process exchanges data with: for a few seconds, or for good if `lasting`. If the peer has
  // never been heard from, its silence does not count before `grace_until`.
  void monitor_data_peer(Identity peer, bool lasting, Time grace_until);
  // Stops treating a rank as a data peer, until it is next named as a lasting one. A cut between the two then evicts
  // one of them only if it stalls data.
  void release(Rank rank);
  // A frame came from `peer` at `when`, which is a sign of life.
  void heard(Identity peer, Time when);
  // Every peer that has owed an acknowledgement for longer than `thresholds::ping_after`. Each list replaces the last.
  // The detector finds out whether data can reach them, and treats a peer that it cannot reach as partitioned even if
  // heartbeats get through.
  void report_backlogs(std::vector<Backlog> backlogs);
  // Those of them whose route it has shown to drop packets for their size, and not for a full queue.
  std::vector<Rank> losing_large_packets();
  // The data path has found a congested link. The whole job is to assume congestion until `until`.
  void found_congestion(Time until);
  void broadcast_epoch(const EpochBroadcast& broadcast);
  // This process cannot go on, though it may take long to exit. The job is told that it has exited.
  void resign();

  // This process has completed its writes and entered the final barrier. If a partition between two hosts blocks that
  // barrier, the ranks gossip their arrivals instead, and the listener then receives a LEFT verdict.
  void enter_finalize();
  // Tells the job that this process has passed the final barrier, and waits briefly for its observers to acknowledge.
  void leave();

 private:
  struct Inbox;
  class Running;
  // A thread's latest look at the clocks, if it found at least kLeaseToSpare left.
  struct LastLook {
    Time may_act_until;
    uint64_t ticks;
  };
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local LastLook last_look{kNever, 0};

  // Any pause that the clocks would show has moved the ticks too, and a sleep has moved them or set them back.
  bool has_just_held_lease() const {
    const Time until = may_act_until_.load();
    return until == kNever ||
           (until == last_look.may_act_until && read_ticks() - last_look.ticks < thresholds::kTicksBetweenLooks);
  }
  bool holds_lease(Duration to_spare = {}) const {
    const Duration known_lead = calendar_lead_.load();  // first, since it is stored last
    const Time until = may_act_until_.load();
    if (until == kNever) return true;
    // After a virtual machine's pause, the coarse clock is behind by all of it until the next scheduler tick.
    return now() + to_spare < until && !thresholds::is_clock_jump(calendar_lead(coarse_now()) - known_lead);
  }
  [[gnu::noinline]] bool await_lease() const;

  const bool has_ticks_ = clock_follows_ticks();
  std::atomic<Time> may_act_until_{kNever};
  std::atomic<Duration> calendar_lead_{calendar_lead(coarse_now())};  // when `may_act_until_` was worked out
  std::atomic<bool> told_of_exclusion_{false};
  std::unique_ptr<Running> running_;
};

}  // namespace halyard
