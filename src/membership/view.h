// What one process knows of the job: where each rank runs, which have failed, and the latest epoch broadcasts.
//
// Updates only accumulate, and give the same view in any order, so a duplicate or late update is harmless.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>
#include <utility>
#include <variant>
#include <vector>

#include "membership/thresholds.h"
#include "wire/datagram.h"

namespace halyard {

using Update = std::variant<Verdict, EpochBroadcast>;

class View {
 public:
  // Starts with every rank alive. The endpoints must outlive the view.
  View(std::span<const Endpoint> endpoints, Rank own_rank, size_t most_voters = thresholds::kMostVoters);

  Rank size() const { return static_cast<Rank>(endpoints_.size()); }
  // A host whose ranks are guests elsewhere keeps its index, and has no ranks.
  HostIndex host_count() const { return living_on_.size(); }
  const Endpoint& endpoint(Rank rank) const { return endpoints_[rank]; }
  HostIndex host_of(Rank rank) const { return endpoints_[rank].host; }
  std::span<const Rank> ranks_on(HostIndex host) const;  // ascending

  // The hosts whose ranks count towards a majority, ascending: all of a small job's, and a sample of a large one's.
  std::span<const HostIndex> voters() const { return voters_; }
  bool all_vote() const { return voters_.size() == host_count(); }
  bool votes(HostIndex host) const { return place_of_[host] != kNoPlace; }
  // No rank of the sample is left, so no side can show a majority, and none can give a verdict.
  bool has_no_voters() const {
    return !all_vote() && std::ranges::none_of(voters_, [&](HostIndex host) { return living_on(host) > 0; });
  }
  size_t place_of(HostIndex voter) const { return place_of_[voter]; }

  bool living(Rank rank) const { return living_[rank]; }
  bool living(Identity process) const { return living(process.rank); }
  Rank living_count() const { return size() - static_cast<Rank>(failures_.size()); }
  Rank living_on(HostIndex host) const { return living_on_[host]; }

  // The ranks that have failed, but may still be running. See lease.h.
  const std::set<Rank>& unstopped() const { return unstopped_; }
  bool has_stopped(Identity process) const { return !living(process) && !unstopped_.contains(process.rank); }
  // The host's processes that have not stopped. All count against a process that does not hear from it. For one that
  // does, the living count in its favour, and the failed on neither side.
  Rank counted_on(HostIndex host) const { return counted_on_[host]; }
  // The host whose side loses an exact tie, if there is one. An eviction may have taken the healthy end of a pair, and
  // a cut that then takes the other end too must not cost a bare majority its job.
  //
  // Two sides can both count a tie only if both leave the same voters' ranks out of the count. So each asks the lowest
  // of those. That rank alone named a rival, and did so once. A side that has not heard of that loses.
  std::optional<HostIndex> tie_breaker() const;
  const std::optional<Verdict>& first_verdict() const { return first_verdict_; }
  // Whether every failure so far was an exit.
  bool only_exits() const { return only_exits_; }
  // The voters whose ranks have exited since the last call, once for each rank.
  std::vector<HostIndex> take_exits() { return std::exchange(exits_, {}); }

  // How many of the host's processes have been evicted to end a partial partition.
  uint32_t evictions_on(HostIndex host) const { return evictions_.contains(host) ? evictions_.at(host) : 0; }
  std::optional<Verdict> verdict_on(Identity process) const;
  // The highest round that has been broadcast on the topic, or zero.
  uint64_t round_of(uint64_t topic) const;
  // Equal in two views if they agree on which ranks are alive, and zero while all are.
  uint64_t digest() const { return digest_; }

  void add(const Verdict& verdict);
  void add(const EpochBroadcast& broadcast);
  void add(const Standing& standing);
  void add_updates_of(const Datagram& datagram);

  // The log lists the updates in the order in which this process learnt of them.
  uint32_t log_size() const { return log_.size(); }
  // Copies as many entries from `first` on as fit, skipping superseded ones, and returns the next entry's index. The
  // first verdict goes ahead of them, so that no loss of a datagram puts an exit before its cause.
  uint32_t copy_log(uint32_t first, Datagram& datagram) const;

  // The oldest update that the owner has yet to act on. The verdict on this process itself is left out.
  std::optional<Update> take_change();
  const Update& next_change() const { return changes_.front(); }
  bool has_changes() const { return !changes_.empty(); }

 private:
  static constexpr uint8_t kNoPlace = UINT8_MAX;

  struct Failure {
    halyard_cause cause;
    uint32_t entry;  // its index in the log
    std::optional<Standing::Kind> standing;
    HostIndex rival = Standing::kNoRival;
  };
  struct Topic {
    EpochBroadcast broadcast;
    uint32_t entry;
  };
  struct Entry {
    bool is_topic;
    uint64_t key;  // a topic or a rank
  };

  void log_failure(Rank rank);
  void copy_failure(Rank rank, Datagram& datagram) const;

  std::span<const Endpoint> endpoints_;
  Rank own_rank_;
  std::vector<Rank> by_host_;
  std::vector<uint32_t> host_starts_;  // into by_host_
  std::vector<HostIndex> voters_;
  std::vector<uint8_t> place_of_;  // in voters_, by host

  std::unordered_map<HostIndex, uint32_t> evictions_;
  std::vector<bool> living_;
  std::vector<Rank> living_on_;
  std::vector<Rank> counted_on_;
  std::set<Rank> unstopped_;
  std::vector<HostIndex> exits_;
  std::optional<Verdict> first_verdict_;
  bool only_exits_ = true;
  std::map<Rank, Failure> failures_;
  std::unordered_map<uint64_t, Topic> topics_;
  uint64_t digest_ = 0;
  std::vector<Entry> log_;
  std::deque<Update> changes_;
};

}  // namespace halyard
