// All the connections of this process. It runs their timers, shares the process's descriptors among them, and reports
// their progress to the failure detector. The event loop's lock guards all of it.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "agent/connection.h"
#include "agent/membership_view.h"
#include "agent/sparse_array.h"
#include "agent/warnings.h"
#include "membership/view.h"
#include "memory/guard_table.h"
#include "path/connection_manager.h"
#include "path/interfaces.h"
#include "path/send_batch.h"
#include "status/recorder.h"

namespace halyard {

// Until when a peer that has never answered may stay silent.
struct ContactDeadlines {
  Time whatever_the_cause{};
  Time on_a_slow_route{};  // unless the failure detector finds the route open

  Time latest() const { return std::max(whatever_the_cause, on_a_slow_route); }
};

class Network final : private Connection::Owner, private ConnectionManager::Client {
 public:
  // Called when a process on this host has handed over its heap.
  using Granted = std::function<void(Identity owner, const Fd& heap, uint32_t writer_guard)>;

  struct Setup {
    const Settings& settings;
    const Job& job;
    Identity self;
    Listeners& listeners;
    const Fd& heap;
    const Fd& mapping_handle;
    const Regions& regions;
    const MembershipView& view;
    GuardTable& guard_table;
    Mailbox& mailbox;
    FailureDetector& detector;
    Poller& poller;
    Counters& counters;
    Recorder& recorder;
    Granted granted;
  };

  explicit Network(Setup setup);

  Connection* find(Rank rank) const { return entries_[rank] ? &entries_[rank]->connection : nullptr; }
  // The connection to the rank's current incarnation, which is made if need be.
  Connection& connection(Rank rank, ContactDeadlines deadlines = {});
  // A call is waiting for the connection's first path, with nothing to send. It says so again while it waits.
  void await_path(Connection& connection, Time now);
  // Must be called after each use of a connection outside `poll`, so that its timers run.
  void used(Connection& connection);
  // Operations that are added to the batch are sent by `submit`, which must be called before the lock is released. It
  // calls `used` for them.
  void add_to_batch(Connection& target, StreamId stream, const Operation& operation, Time now);
  void submit(Time now);
  void drop(Rank rank);
  void end_start_up() { is_starting_up_ = false; }

  // Visits the connections that have been used lately. They include all that have anything unfinished.
  template <typename Visit>
  void for_each_active(const Visit& visit) {
    for (size_t index = 0; index < active_.size(); ++index) visit(active_[index]->connection);
  }

  // Asks a process on this host for its heap, unless that is under way.
  void attach(Identity owner);
  bool attaching(Rank rank) const { return attaching_.contains(rank); }

  // Handles the events, and then the timers. While some thread has priority for the lock, it handles one of each, and
  // leaves the rest to the next poll.
  void poll(std::span<const epoll_event> events);
  // Whether, since this was last asked, a peer has had to wait for this process to read or to send.
  bool take_urgent() { return std::exchange(link_shared_.urgent, false); }
  Time due() const { return std::min({due_, review_at_, connection_manager_.due()}); }

  // These need no lock.
  void end_burst() { burst_.on_wait(); }
  bool holds_batch() const { return holds_batch_.load(std::memory_order_relaxed); }
  Time last_traffic() const { return last_traffic_.load(std::memory_order_relaxed); }
  const std::atomic<uint64_t>& direct_reads() const { return path_shared_.direct_reads; }

 private:
  struct Entry {
    Entry(const Connection::Shared& shared, Rank rank, const Endpoint& endpoint, size_t paths)
        : connection(shared, rank, endpoint, paths) {}

    Connection connection;
    bool active = false;
    bool queued = false;  // for service at the end of this poll
    ContactDeadlines first_contact;
    Time path_awaited_since{};
    Time path_awaited_until{};
    Time monitoring_renewed_at{};
    Time congested_at = kLongAgo;
    bool connect_timing_out = false;
  };

  Connection::ConnectResult start_connect(const Connection& connection, uint16_t ordinal) override;
  bool start_relayed_connect(const Connection& connection, uint16_t ordinal) override;
  void cancel_connects(const Connection& connection) override {
    connection_manager_.cancel_connects(connection.peer().rank);
  }
  void needs_service(Connection& connection) override;
  void on_path(const Hello& hello, Fd& socket, bool tcp, std::optional<Seals> seals) override;
  std::optional<uint32_t> on_attach(Identity writer, pid_t pid) override;
  void on_mapping_handle(Identity writer, Fd handle) override;
  void on_granted(Identity owner, const Fd& heap, uint32_t writer_guard) override;
  void on_connect_failed(const Hello& hello, bool refused) override;
  void on_out_of_descriptors() override;

  bool is_local(const Endpoint& endpoint) const;
  Sealing sealing_for(const Endpoint& endpoint) const;
  void warn_of_damage(const Connection& connection);
  Entry& activate(Connection& connection);
  Fd open_socket(const Endpoint& endpoint, size_t address);
  bool note_shortage();
  bool close_least_used(const Connection* except, bool even_if_busy);
  void review(Time now);
  void report(Entry& entry, std::vector<Backlog>& backlogs, Time now);
  void call_back_unanswered(Time now);
  void find_crowding(Time now);
  void throttle_if_overloaded(Time now);
  void record_overdue_acks(Time now);

  Setup setup_;
  const std::vector<Interface> own_interfaces_ = list_interfaces();
  size_t max_paths_;
  Time poll_began_{};
  Burst burst_;
  LinkShared link_shared_;
  PathShared path_shared_;
  Connection::Shared shared_;
  ConnectionManager connection_manager_;
  bool is_starting_up_ = true;
  bool had_backlogs_ = false;  // in the last report to the failure detector
  SendBatch send_batch_;
  std::optional<View> placement_;  // once a relay has been needed

  SparseArray<std::unique_ptr<Entry>> entries_;  // by rank
  std::vector<Entry*> active_;
  std::vector<Entry*> queued_;
  std::vector<Connection*> batched_;
  std::vector<Path*> dirty_;  // the paths of `batched_`, during `submit`
  std::set<Rank> attaching_;
  std::map<HostIndex, Connection::LargePackets> large_packets_;
  std::set<HostIndex> warned_of_damage_;
  Warnings warnings_;
  Time due_ = kNever;    // no active connection is due sooner
  Time due_found_at_{};  // when that was last exact
  Time review_at_ = kNever;
  Time crowded_at_ = kLongAgo;
  Time overloaded_until_{};
  Time shortage_since_ = kNever;  // of descriptors
  Time shortage_met_at_ = kLongAgo;
  std::optional<Error> shortage_;  // a shortage that has lasted too long, which the next poll throws
  std::atomic<bool> holds_batch_{false};
  std::atomic<Time> last_traffic_{};
};

}  // namespace halyard
