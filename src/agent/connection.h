// The connection to one incarnation of one peer: it joins a Link to its sockets, and decides when to open and close
// paths.
#pragma once

#include "agent/batching.h"
#include "agent/damage_run.h"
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

  // Implemented by the Network that holds this connection.
  class Owner {
   public:
    virtual ConnectResult start_connect(const Connection& connection, uint16_t ordinal) = 0;
    // Returns whether it has started a call. It need not, as when there is no relay or the peer is only busy.
    virtual bool start_relayed_connect(const Connection& /*connection*/, uint16_t /*ordinal*/) { return false; }
    // Of both kinds. The connection is told of no outcome.
    virtual void cancel_connects(const Connection& /*connection*/) {}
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
  // `issue` in two steps, between which a SendBatch may flush the paths. The source must stay valid, and the lock be
  // held, until `flush` has returned.
  void add_to_batch(StreamId stream, const Operation& operation, Time now);
  void list_dirty(std::vector<Path*>& paths) { paths_.list_dirty(paths); }
  void flush(Time now);
  void on_quiet(StreamId stream, Time now);
  bool detach(StreamId stream, OperationId end, SourceCopies& copies, OnCancelled on_cancelled) {
    return link_.detach(stream, end, copies, on_cancelled);
  }
  // Opens a path although there is nothing to send yet.
  void open() { opening_ = true; }
  // The same, but a peer that does not answer is reported to the failure detector, as for any unacknowledged write.
  // The wait may have begun earlier.
  void require_answer(Time now, Time owed_since = kNever);
  // Does that if the peer keeps asking, and TCP cannot deliver the acknowledgements. Returns whether it did.
  bool follow_lost_answers(Time now);

  void on_path(const Hello& hello, Fd socket, bool tcp, std::optional<Seals> seals, Time now);
  void on_connect_failed(const Hello& hello, bool refused, Time now);
  // The failure detector has shown that. It is no congestion then, however crowded either end is.
  void on_large_packets_cut(Time now);
  void close_paths();
  // Called periodically. Closes paths that have long been suspect and spare ones that have long been idle, and keeps
  // the others' TCP options in step with the loss estimate.
  void review_paths(Time now);

  // Whether it has more to send than its sockets or its window have taken.
  bool backlogged() const { return link_.backlogged() || paths_.blocked(); }
  bool holds_batch() const { return held_since_ != kNever; }
  void service(Time now);
  Time due() const;

  Time last_heard() const { return paths_.last_heard(); }
  Time last_used() const { return std::max(last_issued_, last_heard()); }
  // Since when an acknowledgement has been outstanding with no frame from the peer; kNever if none is outstanding.
  Time silent_since() const { return std::max(stuck_since(), last_heard()); }
  // Since when the oldest fragment has been unacknowledged, whatever else the peer has sent meanwhile.
  Time stuck_since() const { return link_.in_flight() ? unacked_since_ : kNever; }
  // Since when the peer has confirmed no further byte of that fragment.
  Time stalled_since() const { return std::max(stuck_since(), progressed_at_); }
  Time delivered_directly_at() const { return paths_.delivered_directly_at(); }
  // When full-size packets last passed to the peer's machine, and from it.
  struct LargePackets {
    Time delivered_at{};
    Time arrived_at{};
  };
  // Adds what this connection knows to `of_host`, and tells the peer of the rest.
  void share_large_packets(LargePackets& of_host);
  bool is_congested(Time now) const { return link_.congestion().holds(now); }
  // Its next service sends a frame, which tells the peer that this process is crowded.
  void report_crowding() { link_.owe_ack(); }
  const DamageRun& damage() const { return damage_; }
  // When data last moved to or from a relay, which explains why an acknowledgement is late.
  Time relay_busy_at() const { return relay_busy_at_; }
  // The same, for longer than a free link takes to fill the buffers of a relay that passes nothing on.
  Time relay_slow_at() const { return relay_slow_at_; }
  // When the peer or its kernel was last heard directly, which shows that the network works. Through a relay only
  // progress counts, since nothing shows why it fails to come.
  Time host_last_heard(Time now) const;
  // Whether TCP's retransmit timer has fired on some path, and the retransmission is still unacknowledged.
  bool timing_out() const;
  // Whether TCP has waited that long for an acknowledgement on some path. Behind a long queue its timer takes seconds.
  // The paths may be replaced sooner than that, so a wait for large packets goes on from one to the next.
  bool has_waited_for_ack(Duration span, Time now) const;
  // Whether some path leads through a long queue that drops packets.
  bool overflowing() const { return paths_.overflowing(); }
  // While throttled, it offers that queue as little as it can. Returns true if the connection needs service.
  bool throttle(bool on);

 private:
  void on_ready(int descriptor, uint32_t events) override;
  std::byte* locate(uint64_t address, uint64_t bytes) override {
    return shared_.regions.locate(Address(address), bytes);
  }
  void store(std::byte* to, ByteView from) override;
  void scatter(std::byte* to, size_t stride, ByteView from, size_t block_bytes) override;
  void gather(ByteSpan to, const std::byte* from, size_t stride, size_t block_bytes) override;
  uint64_t update(std::byte* word, const Header& header) override;
  bool has_room_for_message() const override { return shared_.mailbox.has_room(); }
  void deliver(uint64_t tag, ByteView body) override { shared_.mailbox.add(peer(), tag, body); }

  OperationId give_to_link(StreamId stream, const Operation& operation, Time now);
  void flush_combined(Time now);
  void end_combining(Time now);
  void replace_tuned_paths();
  void follow_relays(Time now);
  void leave_relays(Time now);
  PathMask direct_paths() const;
  bool lacks_path() const;
  bool new_paths_are_in_vain(Time now) const;
  void note_progress(Time now);
  Duration silence_of_a_cut_on_a_full_link() const;
  void note_detour(Time now);
  void end_needless_calls(Time now);
  void note_damage(Time now);
  bool is_cut_by_damage(Time now) const { return damage_.blocks_since(stalled_since(), now) != kNever; }
  bool wants_path(Time now) const;
  void note_replacement(Time now);
  Time next_connect_at() const;
  void start_connect(Time now);
  void start_relayed_connect(Time now);
  void call_relay();
  bool is_unanswered_behind_a_queue(Time now) const;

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
  Time unacked_since_{};
  Sequence oldest_unacked_ = 0;  // the oldest fragment in flight, as of the last `service`
  uint64_t progress_ = 0;        // Link::progress, likewise
  Time progressed_at_{};

  DamageRun damage_;
  bool opening_ = false;
  bool throttled_ = false;
  bool wants_path_ = false;
  bool wants_untuned_path_ = false;  // loss has ended, and every usable path is still tuned for it

  // Direct calls.
  size_t connecting_ = 0;
  uint16_t connects_ = 0;
  int failed_connects_ = 0;  // since the last that succeeded
  int replacements_ = 0;     // that had not helped, before the latest
  Time connect_at_{};

  // Calls through relays.
  size_t relay_connecting_ = 0;
  uint16_t relay_connects_ = 0;
  Time relay_connect_at_ = kNever;
  Time relay_opened_at_ = kLongAgo;  // the latest such path
  Time replaced_at_ = kLongAgo;      // when a direct path last opened because none delivered
  uint64_t relayed_at_review_ = 0;   // PathSet::bytes_read_from_relays
  uint64_t relayed_when_stuck_ = 0;
  Time reviewed_at_ = kLongAgo;
  int busy_reviews_ = 0;  // in a row
  Time relay_busy_at_ = kLongAgo;
  Time relay_slow_at_ = kLongAgo;
  Time cut_until_{};  // see `on_large_packets_cut`
};

}  // namespace halyard
