// What one process knows of the job: which incarnation holds each rank and where, which have failed, and the latest
// epoch broadcasts.
//
// Updates only accumulate, and give the same view in any order, so a duplicate or late update is harmless.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>
#include <utility>
#include <variant>
#include <vector>

#include "base/function_ref.h"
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

  // The ranks whose holders have failed, but may still be running. See lease.h.
  const std::set<Rank>& unstopped() const { return unstopped_; }
  bool has_stopped(Identity process) const;
  // Where such a holder ran, unless its admission was never seen here.
  std::optional<HostIndex> last_host(Rank rank) const;
  // The host's processes that have not stopped. All count against a process that does not hear from it.
  Rank counted_on(HostIndex host) const { return counted_on_[host]; }
  // How they count for one that does. The failed count on neither side, nor does a replacement until it has joined.
  // While a spare and the machine that it replaces both have some, a partition could come between the two, so only the
  // smaller share is taken to have been heard.
  struct Votes {
    Rank in_favour = 0;
    Rank against = 0;
  };
  Votes votes_of(HostIndex host) const;
  // The host whose side loses an exact tie, if there is one. An eviction may have taken the healthy end of a pair, and
  // a cut that then takes the other end too must not cost a bare majority its job.
  //
  // Two sides can both count a tie only if both leave the same ranks out of the count. So each asks the lowest of
  // those. Its last voter alone named a rival, and did so once. A side that has not heard of that loses.
  std::optional<HostIndex> tie_breaker(FunctionRef<bool(HostIndex)> is_heard) const;
  // Whether every failure so far was an exit.
  bool only_exits() const { return only_exits_; }
  // The hosts of the voters that have exited since the last call, once for each.
  std::vector<HostIndex> take_exits() { return std::exchange(exits_, {}); }
  // The same for the replacements that have been admitted.
  std::vector<HostIndex> take_admissions() { return std::exchange(admissions_, {}); }

  // How many of the host's processes have been evicted to end a partial partition.
  uint32_t evictions_on(HostIndex host) const { return evictions_.contains(host) ? evictions_.at(host) : 0; }
  bool on_one_machine(HostIndex host) const {
    return !split_hosts_.contains(host) || !split_hosts_.at(host).living_apart;
  }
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
  void add(const Standing& standing);
  void add_updates_of(const Datagram& datagram);

  // The log lists the updates in the order in which this process learnt of them.
  uint32_t log_size() const { return log_.size(); }
  // The entries from this one on can wait for the next heartbeat.
  uint32_t urgent_log_size() const { return urgent_log_size_; }
  // Copies as many entries from `first` on as fit, skipping superseded ones, and returns the next entry's index.
  uint32_t copy_log(uint32_t first, Datagram& datagram) const;
  void copy_update_about(Rank rank, Datagram& datagram) const;

  // The oldest update that the owner has yet to act on. Updates about this process's own rank are left out. A verdict
  // comes before its replacement's admission.
  std::optional<Update> take_change();
  const Update& next_change() const { return changes_.front(); }
  bool has_changes() const { return !changes_.empty(); }

 private:
  struct Record {
    Endpoint endpoint;    // its incarnation is the holder's
    halyard_cause cause;  // of the holder's failure, or else of its predecessor's
    uint32_t entry;       // its index in the log
    std::optional<Standing::Kind> standing;
    HostIndex rival = Standing::kNoRival;
    bool voted;    // the holder has or had a vote
    bool located;  // the endpoint is the holder's own
  };
  struct SplitHost {
    Votes votes;
    bool living_apart;  // its living ranks alone are on several machines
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
  void add_standing(const Standing& standing);
  std::optional<Identity> last_to_stop(Rank rank) const;
  void log_record(Rank rank);
  bool is_voter(Rank rank) const;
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
  std::unordered_map<HostIndex, SplitHost> split_hosts_;            // those whose processes are on several machines

  std::unordered_map<HostIndex, uint32_t> evictions_;
  std::vector<bool> living_;
  std::vector<bool> replaced_;  // by rank; it saves a look-up in `records_` for each report that is gossiped
  std::vector<Rank> living_on_;
  std::vector<Rank> voters_on_;
  std::vector<Rank> counted_on_;
  std::set<Rank> unstopped_;
  std::vector<HostIndex> exits_;
  std::vector<HostIndex> admissions_;
  bool only_exits_ = true;
  Rank living_count_;
  std::unordered_map<Rank, Record> records_;  // only of ranks that have ever failed
  std::unordered_map<uint64_t, Topic> topics_;
  uint64_t digest_ = 0;
  std::vector<Entry> log_;
  uint32_t urgent_log_size_ = 0;
  std::deque<Update> changes_;
};

}  // namespace halyard
