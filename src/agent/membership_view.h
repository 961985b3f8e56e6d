// What the failure detector has told this process: verdicts and epoch broadcasts. Nothing is ever taken back. Fencing
// writes it, and any thread may read it. Its lock is taken last, after any other.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "base/function_ref.h"
#include "detector/failure_detector.h"

namespace halyard {

// This process has *stopped* once it has been evicted, or has met an error that it cannot survive.
class MembershipView {
 public:
  explicit MembershipView(std::span<const Endpoint> endpoints) : endpoints_(endpoints) {}

  // Rises after each change, and takes no lock. While it is zero, no check can throw.
  uint64_t generation() const { return generation_.load(); }

  const Endpoint& endpoint(Rank rank) const { return endpoints_[rank]; }
  // Whether that is a living process of the job, and this one has not stopped. The rank may be out of range.
  bool is_current(Identity process) const;
  // Every verdict so far, earliest first.
  std::vector<Verdict> verdicts() const;
  // Why this process was evicted, if it was. Throws if it has stopped for another reason, such as a lack of
  // descriptors.
  std::optional<Verdict> own_eviction() const;
  // The broadcast with the highest round on that topic.
  std::optional<EpochBroadcast> latest_epoch(uint64_t topic) const;

  // Whether this process has stopped, or a rank that `chosen` picks has failed.
  bool has_lost(FunctionRef<bool(Rank)> chosen) const;
  // If so, throws the reason for stopping, or else the earliest of those failures. If that is an exit, the
  // message names an earlier failure too.
  void check(FunctionRef<bool(Rank)> chosen) const;
  void check_rank(Rank rank) const {
    check([rank](Rank failed) { return failed == rank; });
  }
  void check_not_evicted() const { check_rank(kNoRank); }

  // The peer-failed error for a verdict. Its message also names the process's pid and host, if they are known.
  Error error_for(const Verdict& verdict) const;

  void record(const Verdict& verdict);
  // From now on errors give this cause, in place of HALYARD_CAUSE_UNCONFIRMED. Nothing else changes.
  void confirm(const Verdict& verdict);
  void record(const EpochBroadcast& broadcast);
  // If the first verdict is that old, a check that picks its rank still throws it after `stop`.
  void keep_cause_from_before(Time limit);
  // From now on every check throws `reason`.
  void stop(const Error& reason);

 private:
  bool is_rank(Rank rank) const { return rank >= 0 && rank < std::ssize(endpoints_); }
  Error error_with_cause(const Verdict& verdict) const;

  const std::span<const Endpoint> endpoints_;
  std::atomic<uint64_t> generation_{0};
  mutable std::mutex lock_;
  std::vector<Verdict> verdicts_;
  Time first_verdict_at_ = kNever;
  bool first_cause_stands_ = false;
  std::set<Rank> failed_;
  std::map<uint64_t, EpochBroadcast> epochs_;
  std::optional<Error> stopped_;
};

}  // namespace halyard
