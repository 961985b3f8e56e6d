// One incarnation of one peer, reached by frames: its link, its paths, and when to dial another.
#pragma once

#include "agent/batching.h"
#include "agent/mailbox.h"
#include "agent/path_set.h"
#include "agent/write_combiner.h"
#include "base/endpoint.h"
#include "memory/regions.h"
#include "path/handshake.h"

namespace halyard {

class Connection final : private Poller::Handler, private Target {
 public:
  enum class ConnectResult { kStarted, kRefused, kPostponed };

  // The network that it is part of.
  class Owner {
   public:
    virtual ConnectResult start_connect(const Connection& connection, uint16_t ordinal) = 0;
    virtual void needs_service(Connection& connection) = 0;

   protected:
    ~Owner() = default;
  };

  struct Shared {
    Owner& owner;
    PathShared& path_shared;
    LinkShared& link_shared;
    const Regions& regions;
    Mailbox& mailbox;
    const Settings& settings;
    Rank self;
    const Time& poll_began;
    Burst& burst;
  };

  // It keeps `wanted_paths` open while it is in use.
  Connection(const Shared& shared, Rank rank, const Endpoint& endpoint, size_t wanted_paths);

  Identity peer() const { return {rank_, endpoint_.incarnation}; }
  const Endpoint& endpoint() const { return endpoint_; }
  const Link& link() const { return link_; }
  size_t path_count() const { return paths_.count(); }

  OperationId issue(StreamId stream, const Operation& operation, Time now);
  // The same in two steps, between which a salvo may flush the paths. The source must be lent, and the lock be kept.
  void load(StreamId stream, const Operation& operation, Time now);
  void list_dirty(std::vector<Path*>& paths) { paths_.list_dirty(paths); }
  void flush(Time now);
  void start_flush(StreamId stream, Time now);
  bool detach(StreamId stream, OperationId end, SourceCopies& copies, FunctionRef<void(OwnerThread)> on_cancelled) {
    return link_.detach(stream, end, copies, on_cancelled);
  }
  // Dials although there is nothing to send yet.
  void open() { opening_ = true; }

  void on_path(const Hello& hello, Fd socket, bool tcp, Time now);
  void on_connect_failed(Time now);
  void close_paths();
  // Called periodically. Closes paths that have long been suspect and spare ones that have long been idle, and keeps
  // the others' TCP options in step with the loss estimate.
  void review_paths(Time now);

  // It has more to send than its sockets or its window have taken.
  bool backlogged() const { return link_.backlogged() || paths_.blocked(); }
  bool holds_batch() const { return held_since_ != kNever; }
  void service(Time now);
  Time due() const;

  Time last_heard() const { return paths_.last_heard(); }
  Time last_used() const { return std::max(last_issued_, last_heard()); }
  // Since when the peer has owed an answer and given none; kNever if it owes none.
  Time silent_since() const { return std::max(stuck_since(), last_heard()); }
  // The same for its oldest fragment, whatever else has come meanwhile.
  Time stuck_since() const { return link_.in_flight() ? owed_since_ : kNever; }
  // When its machine last answered on any path, which shows that the fault is not the network's.
  Time host_last_heard(Time now) const;
  // Whether the network has yet to deliver something that some path has had to send again.
  bool timing_out() const;
  // Whether some path leads through a long queue that drops packets.
  bool overflowing() const { return paths_.overflowing(); }
  // While it does, it offers that queue as little as it can. True if it needs service.
  bool throttle(bool on);

 private:
  void on_ready(int descriptor, uint32_t events) override;
  std::byte* locate(uint64_t address, uint64_t bytes) override {
    return shared_.regions.locate(Address(address), bytes);
  }
  void store(std::byte* to, ByteView from) override;
  uint64_t update(std::byte* word, const Header& header) override;
  bool has_room_for_message() const override { return shared_.mailbox.has_room(); }
  void deliver(uint64_t tag, ByteView body) override { shared_.mailbox.add(peer(), tag, body); }

  OperationId enter(StreamId stream, const Operation& operation, Time now);
  void flush_combined(Time now);
  bool wants_path(Time now) const;
  void start_connect(Time now);

  const Shared& shared_;
  Rank rank_;
  Endpoint endpoint_;
  size_t wanted_paths_;
  PathSet paths_;
  Link link_;
  Batching batching_;
  WriteCombiner combiner_;
  Time held_since_ = kNever;
  Time last_issued_{};
  Time owed_since_{};
  Sequence owed_ = 0;  // the oldest fragment in flight, when the link was last served

  bool opening_ = false;
  bool throttled_ = false;
  bool wants_path_ = false;
  size_t connecting_ = 0;
  uint16_t connects_ = 0;
  int failed_connects_ = 0;  // dials since the last that succeeded
  Time connect_at_{};
};

}  // namespace halyard
