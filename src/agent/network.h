// Every connection of this process: their timers, their share of its descriptors, and what the watch must hear of them.
// The loop's lock guards all of it.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "agent/connection.h"
#include "agent/membership_view.h"
#include "memory/guard_table.h"
#include "path/connection_manager.h"
#include "path/send_batch.h"
#include "status/recorder.h"

namespace halyard {

class Network final : private Connection::Owner, private ConnectionManager::Client {
 public:
  // A heap on this host has been handed over.
  using Granted = std::function<void(Identity owner, const Fd& heap, uint32_t writer_guard)>;

  struct Setup {
    const Settings& settings;
    const Job& job;
    Identity self;
    Listeners& listeners;
    const Fd& heap;
    const Regions& regions;
    const MembershipView& view;
    GuardTable& guard_table;
    Mailbox& mailbox;
    FailureDetector& watch;
    Poller& poller;
    Counters& counters;
    Recorder& recorder;
    Granted granted;
  };

  explicit Network(Setup setup);

  Connection* find(Rank rank) const { return entries_[rank] ? &entries_[rank]->connection : nullptr; }
  // With the rank's living incarnation. Until `patient_until`, a peer that has never answered is not reported.
  Connection& connection(Rank rank, Time patient_until = {});
  // To be called after each use of a connection from outside a turn.
  void used(Connection& connection);
  // An operation that is loaded waits for `submit`, which must follow before the lock is let go, and stands for `used`.
  void load(Rank rank, StreamId stream, const Operation& operation, Time now);
  void submit(Time now);
  void drop(Rank rank);

  // Those that have been used lately, which include all with anything unfinished.
  template <typename Visit>
  void for_each_active(const Visit& visit) {
    for (size_t index = 0; index < active_.size(); ++index) visit(active_[index]->connection);
  }

  // Asks a process on this host for its heap, unless that is under way.
  void attach(Identity owner);
  bool attaching(Rank rank) const { return attaching_.contains(rank); }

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
    bool queued = false;  // for service at the end of the turn
    Time patient_until{};
    Time engaged_at{};
    bool connect_timing_out = false;
  };

  Connection::ConnectResult start_connect(const Connection& connection, uint16_t ordinal) override;
  void needs_service(Connection& connection) override;
  void on_path(const Hello& hello, Fd& socket, bool tcp) override;
  std::optional<uint32_t> on_attach(Identity writer, pid_t pid) override;
  void on_granted(Identity owner, const Fd& heap, uint32_t writer_guard) override;
  void on_connect_failed(const Hello& hello) override;
  void on_out_of_descriptors() override;

  bool is_local(const Endpoint& endpoint) const;
  Entry& activate(Connection& connection);
  Fd open_socket(const Endpoint& endpoint, size_t address);
  bool close_least_used(const Connection* except, bool even_if_busy);
  void review(Time now);
  void report(Entry& entry, std::vector<Backlog>& backlogs, Time now);
  void relieve_overload(Time now);
  void show_arrears(Time now);

  Setup setup_;
  size_t max_paths_;
  Time poll_began_{};
  Burst burst_;
  LinkShared link_shared_;
  PathShared path_shared_;
  Connection::Shared shared_;
  ConnectionManager connection_manager_;
  bool had_backlogs_ = false;  // in the last report to the failure detector
  SendBatch send_batch_;

  std::vector<std::unique_ptr<Entry>> entries_;  // by rank
  std::vector<Entry*> active_;
  std::vector<Entry*> queued_;
  std::vector<Connection*> batched_;
  std::vector<Path*> dirty_;  // theirs, during `submit`
  std::set<Rank> attaching_;
  Time due_ = kNever;  // no active connection is due sooner
  Time review_at_ = kNever;
  Time overloaded_until_{};
  Time short_since_ = kNever;      // of descriptors
  std::optional<Error> shortage_;  // one that has lasted too long, for the next turn to throw
  std::atomic<bool> holds_batch_{false};
  std::atomic<Time> last_traffic_{};
};

}  // namespace halyard
