// What this process has been told about the others. Its lock is taken last, after any other.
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

// What this process knows of a rank.
struct PeerStatus {
  Incarnation incarnation = 0;     // the newest heard of
  bool alive = true;               // of that incarnation
  std::optional<Verdict> failure;  // the latest, until it is forgiven
};

class MembershipView {
 public:
  explicit MembershipView(std::span<const Endpoint> first_endpoints) : first_endpoints_(first_endpoints) {}

  // Rises after each change. It is zero in a job where nothing has happened, which lets most calls skip the rest.
  uint64_t generation() const { return generation_.load(); }

  Endpoint endpoint(Rank rank) const;
  PeerStatus peer_status(Rank rank) const;
  bool is_current(Identity process) const;
  std::vector<Verdict> verdicts() const;
  // Throws if this process has stopped for a reason that is no verdict, such as a lack of descriptors.
  std::optional<Verdict> out() const;
  std::optional<EpochBroadcast> notice(uint64_t topic) const;

  // Throws if this process has stopped, or if `chosen` picks a rank whose failure is unforgiven: the earliest such.
  void check(FunctionRef<bool(Rank)> chosen) const;
  // Throws if `chosen` picks a rank that has failed since `generation` was read, even if that has been forgiven.
  void check_since(uint64_t generation, FunctionRef<bool(Rank)> chosen) const;
  // Throws if this process has stopped, or if that incarnation is not the living one.
  void check(Identity process) const;

  void record(const Verdict& verdict);
  void record(Rank rank, const Endpoint& replacement);
  void record(const EpochBroadcast& notice);
  // From now on every check throws `reason`: this process is out, or cannot go on.
  void stop(const Error& reason);
  // False if that incarnation has failed too.
  bool acknowledge_failure(Identity replacement);

 private:
  struct Change {
    Endpoint endpoint;
    std::optional<Verdict> latest;
    uint64_t failed_at = 0;  // the news that `latest` made
    bool unacknowledged =
        false;  // whether `latest` is; a recovery asks this of hundreds of ranks at each piece of news
  };

  PeerStatus peer_status_locked(Rank rank) const;
  Change& change(Rank rank);

  std::span<const Endpoint> first_endpoints_;
  std::atomic<uint64_t> generation_{0};
  mutable std::mutex lock_;
  std::map<Rank, Change> changes_;
  std::vector<Verdict> verdicts_;
  std::vector<Verdict> unacknowledged_;
  std::map<uint64_t, EpochBroadcast> notices_;
  std::optional<Error> stopped_;
};

}  // namespace halyard
