// What one process knows of the job: which incarnation holds each rank and where, which have failed, and the latest
// epoch broadcasts.
//
// Updates only accumulate, and give the same view in any order, so a duplicate or late update is harmless.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <unordered_map>
#include <variant>
#include <vector>

#include "wire/datagram.h"

namespace halyard {

using Update = std::variant<Verdict, Admission, EpochBroadcast>;

class View {
 public:
  // Starts with incarnation 0 of every rank alive. The endpoints must outlive the view.
  View(std::span<const Endpoint> endpoints, Rank own_rank);

  Rank size() const { return static_cast<Rank>(endpoints_.size()); }
  HostIndex host_count() const { return living_on_.size(); }
  // A living rank is on its holder's host. A failed rank counts under its home (see Endpoint::home), since views that
  // agree on who is alive may disagree on where the last holder ran.
  HostIndex host_of(Rank rank) const;
  std::span<const Rank> ranks_on(HostIndex host) const;  // ascending

  bool living(Rank rank) const { return living_[rank]; }
  bool living(Identity process) const { return living(process.rank) && holder(process.rank) == process; }
  Rank living_count() const { return living_count_; }
  Rank living_on(HostIndex host) const { return living_on_[host]; }
  // How many living ranks a sign of life from `host` counts for in a quorum. While a spare and the machine that it
  // replaces both have living ranks, a partition could come between them, so only the smaller share counts.
  Rank votes_of(HostIndex host) const;
  // How many of the host's processes have been evicted to end a partial partition.
  uint32_t evictions_on(HostIndex host) const { return evictions_.contains(host) ? evictions_.at(host) : 0; }
  bool on_one_machine(HostIndex host) const { return votes_of(host) == living_on(host); }
  // The newest incarnation, alive or not.
  Identity holder(Rank rank) const { return {rank, replaced_[rank] ? records_.at(rank).endpoint.incarnation : 0}; }
  const Endpoint& endpoint(Rank rank) const;
  const Endpoint& first_endpoint(Rank rank) const {
    return endpoints_[rank];
  }  // as this process was given it at its start
  std::optional<Verdict> verdict_on(Identity process) const;
  std::optional<Verdict> latest_verdict(Rank rank) const;
  // The highest round that has been broadcast on the topic, or zero.
  uint64_t round_of(uint64_t topic) const;
  // Equal in two views if they agree on every rank's holder, and on whether it is alive.
  uint64_t digest() const { return digest_; }

  void add(const Verdict& verdict);
  void add(const Admission& admission);
  void add(const EpochBroadcast& broadcast);
  void add_updates_of(const Datagram& datagram);

  // The log lists the updates in the order in which this process learnt of them.
  uint32_t log_size() const { return log_.size(); }
  // Copies as many entries from `first` on as fit, skipping superseded ones, and returns the next entry's index.
  uint32_t copy_log(uint32_t first, Datagram& datagram) const;
  void copy_update_about(Rank rank, Datagram& datagram) const;

  // The oldest update that the owner has yet to act on. Updates about this process's own rank are left out. A verdict
  // comes before its replacement's admission.
  std::optional<Update> take_change();
  bool has_changes() const { return !changes_.empty(); }

 private:
  struct Record {
    Endpoint endpoint;    // its incarnation is the holder's; the rest is stale if the holder has failed
    halyard_cause cause;  // of the holder's failure, or else of its predecessor's
    uint32_t entry;       // its index in the log
  };
  struct Topic {
    EpochBroadcast broadcast;
    uint32_t entry;
  };
  struct Entry {
    bool is_topic;
    uint64_t key;  // a topic or a rank
  };

  void record(Rank rank, const Endpoint& endpoint, halyard_cause cause, bool living);
  void relocate(Rank rank, HostIndex from, HostIndex to);
  void count_votes(HostIndex host);
  uint64_t digest_of(Rank rank) const;

  std::span<const Endpoint> endpoints_;
  Rank own_rank_;
  std::vector<Rank> by_home_;
  std::vector<uint32_t> home_starts_;  // into by_home_
  // The exceptions are kept apart, so that a job of 1,000 hosts in which nothing has moved pays nothing for them.
  std::unordered_map<Rank, HostIndex> away_from_home_;
  std::unordered_map<HostIndex, std::vector<Rank>> changed_hosts_;  // those that a rank has moved to or from
  std::unordered_map<HostIndex, Rank> split_host_votes_;            // of hosts whose ranks are on several machines

  std::unordered_map<HostIndex, uint32_t> evictions_;
  std::vector<bool> living_;
  std::vector<bool> replaced_;  // by rank; it saves a look-up in `records_` for each report that is gossiped
  std::vector<Rank> living_on_;
  Rank living_count_;
  std::unordered_map<Rank, Record> records_;  // only of ranks that have ever failed
  std::unordered_map<uint64_t, Topic> topics_;
  uint64_t digest_ = 0;
  std::vector<Entry> log_;
  std::deque<Update> changes_;
};

}  // namespace halyard
