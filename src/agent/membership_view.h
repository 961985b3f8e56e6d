// What the failure detector has told this process about the ranks: verdicts, replacements and epoch broadcasts. Fencing
// writes it, and any thread may read it. Its lock is taken last, after any other.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/function_ref.h"
#include "detector/failure_detector.h"

namespace halyard {

struct PeerStatus {
  Incarnation incarnation = 0;     // the newest that is known
  bool alive = true;               // whether that incarnation is alive
  std::optional<Verdict> failure;  // the rank's latest, until the program has acknowledged it
};

// This process has *stopped* once it has been evicted, or has met an error that it cannot survive.
class MembershipView {
 public:
  explicit MembershipView(std::span<const Endpoint> first_endpoints) : first_endpoints_(first_endpoints) {}

  // Rises after each change, and takes no lock. While it is zero, no check can throw.
  uint64_t generation() const { return generation_.load(); }

  Endpoint endpoint(Rank rank) const;
  PeerStatus peer_status(Rank rank) const;
  // The earliest that this process has known. In a replacement it need not be 0.
  Incarnation first_incarnation(Rank rank) const { return first_endpoints_[rank].incarnation; }
  // Whether this is its rank's live incarnation, and this process has not stopped. The rank may be out of range.
  bool is_current(Identity process) const;
  // Every verdict so far, acknowledged or not, earliest first.
  std::vector<Verdict> verdicts() const;
  // Why this process was evicted, if it was. Throws if it has stopped for another reason, such as a lack of
  // descriptors.
  std::optional<Verdict> own_eviction() const;
  // The broadcast with the highest round on that topic.
  std::optional<EpochBroadcast> latest_epoch(uint64_t topic) const;

  // Throws if this process has stopped, or else the earliest unacknowledged failure of a rank that `chosen` picks.
  void check(FunctionRef<bool(Rank)> chosen) const;
  void check_rank(Rank rank) const {
    check([rank](Rank failed) { return failed == rank; });
  }
  void check_not_evicted() const { check_rank(kNoRank); }
  // Throws if a rank that `chosen` picks has failed since the view had that generation, even if the failure has been
  // acknowledged. A thread can sleep through both a failure and another thread's recovery.
  void check_since(uint64_t generation, FunctionRef<bool(Rank)> chosen) const;
  // Throws unless `is_current(process)`.
  void check(Identity process) const;

  // The peer-failed error for a verdict. Its message also names the process's pid and host, if they are known.
  Error error_for(const Verdict& verdict) const;

  void record(const Verdict& verdict);
  // From now on errors give this cause, in place of HALYARD_CAUSE_UNCONFIRMED. Nothing else changes.
  void confirm(const Verdict& verdict);
  void record(Rank rank, const Endpoint& replacement);
  void record(const EpochBroadcast& broadcast);
  // From now on every check throws `reason`.
  void stop(const Error& reason);
  // Acknowledges the failures of the replacement's predecessors. False if the replacement has failed too.
  bool acknowledge_failure(Identity replacement);

 private:
  // Kept for each rank that has failed or been replaced.
  struct Change {
    Endpoint endpoint;
    std::optional<Verdict> latest;
    uint64_t failed_at = 0;       // the generation that `latest` began
    bool unacknowledged = false;  // true until `latest` is acknowledged; it spares a recovery a search
  };

  PeerStatus peer_status_locked(Rank rank) const;
  Error error_for_locked(const Verdict& verdict) const;
  Change& change(Rank rank);

  std::span<const Endpoint> first_endpoints_;
  std::atomic<uint64_t> generation_{0};
  mutable std::mutex lock_;
  std::map<Rank, Change> changes_;
  std::map<Identity, Endpoint> replaced_;  // only for error messages
  std::vector<Verdict> verdicts_;
  std::vector<Verdict> unacknowledged_;
  std::map<uint64_t, EpochBroadcast> epochs_;
  std::optional<Error> stopped_;
};

}  // namespace halyard
