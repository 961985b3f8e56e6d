// The protocol between this process and one incarnation of one peer: reliable, exactly-once delivery of fragments over
// several paths. It does no I/O and reads no clock. Bytes and the time come in through these calls, frames go out
// through a Transport, and writes go to a Target.
#pragma once

#include <array>
#include <optional>

#include "link/large_packet_news.h"
#include "link/loss_recovery.h"
#include "link/path_selector.h"
#include "link/receiver.h"
#include "link/send_queue.h"

namespace halyard {

class Link final : private Receiver::Replies {
 public:
  // Both ends number their fragments from `first`.
  Link(Transport& transport, Target& target, LinkShared& shared, Sequence first = 0);
  Link(const Link&) = delete;

  // Sends as much of the operation as it can at once. `send_queue()` reports its progress under the returned id.
  OperationId issue(StreamId stream, Operation operation, Time now);
  // A quiet has begun on `stream`, so the peer is asked to acknowledge at once.
  void on_quiet(StreamId stream, Time now);

  // For a quiet that has failed: releases the caller's buffers from the stream's operations before `end`. Sources are
  // copied and replies are discarded. It does a bounded amount of work in each call, and returns false until it is
  // done.
  bool detach(StreamId stream, OperationId end, SourceCopies& copies, OnCancelled on_cancelled);

  void on_path_up(PathId path, uint32_t order, bool reliable);
  void on_path_down(PathId path);
  // The payload of a full packet to the peer; or zero, if it is not worth a second system call to save a packet.
  void set_packet_bytes(size_t bytes) { packet_bytes_ = bytes; }

  // Takes in bytes that were read from a path, split anywhere. If it throws MalformedFrame, the path must be closed.
  void on_bytes(PathId path, ByteView bytes, Time now);
  // Direct placement saves a copy. If much payload is to come, the caller may ask where the next `available` bytes
  // belong, read them there, and report how many it read.
  size_t payload_to_come(PathId path) const;
  ByteSpan direct_target(PathId path, size_t available);
  void on_placed(PathId path, size_t count);

  // Only the sender of a damaged record can tell whether that keeps it from all progress, so it is told on the next
  // path.
  void on_damaged_record() { owes_damage_notice_ = true; }
  // Whether the peer has said so since this was last asked.
  bool take_damage_notice() { return std::exchange(has_damage_notice_, false); }

  // The next `service` sends an acknowledgement, for the sake of the news that every frame carries.
  void owe_ack() { ack_due_ = Time(); }

  // Sends whatever has become due. Call it after a batch of the calls above, when a path drains, and at `due()`.
  void service(Time now);
  Time due() const { return send_queue_.paused() ? Time() : std::min(ack_due_, recovery_.due()); }

  // Whether the peer has yet to acknowledge something.
  bool in_flight() const { return !window_.empty(); }
  Sequence oldest() const { return window_.begin(); }  // the oldest fragment in flight
  uint64_t progress() const { return window_.progress(); }
  bool has_sent_on(PathId path) const { return window_.sent_on(path) != 0; }
  bool backlogged() const { return window_.due() != 0 || send_queue_.has_queue(); }
  // The window can be empty while operations are queued: from an acknowledgement until the next `service`.
  bool unfinished() const { return in_flight() || !requests_.empty() || send_queue_.has_queue(); }
  const SendQueue& send_queue() const { return send_queue_; }
  const PathSelector& paths() const { return selector_; }
  const LossRecovery& recovery() const { return recovery_; }
  LargePacketNews& large_packets() { return large_packets_; }
  Congestion& congestion() { return congestion_; }
  const Congestion& congestion() const { return congestion_; }

 private:
  // How far one path has got through its present frame.
  struct FrameParser {
    Header header;
    size_t header_bytes = 0;
    size_t payload_bytes = 0;
    Bytes bitmap;        // of an acknowledgement that a read has split
    uint64_t probe = 0;  // the operand of the latest probe, which its acknowledgement returns
  };

  ByteView read_header(PathId path, ByteView bytes, Time now);
  ByteView read_payload(PathId path, ByteView bytes, Time now);
  void measure_round_trip(const Header& header, Time now);
  void on_ack(PathId path, const Header& header, ByteView bitmap, Time now);

  void reply(Token token, ByteView payload, bool copy) override;
  void reply_word(Token token, uint64_t value, size_t width) override;

  bool is_worth_halving(const Operation& operation) const;
  size_t flight_room() const;
  void note_ack_progress(Time now);
  void send_frame(PathId path, Header& header, ByteView payload, Time now);
  bool transmit(Fragment& fragment, Time now);
  bool awaits_report();
  bool ask_about(Fragment& fragment, PathMask& asked, Time now);
  void transmit_due(Time now);
  void send_probe(PathId path, Time now);
  void send_ack(PathId path, std::optional<uint64_t> probe, Time now);
  void send_acks(Time now);

  Transport& transport_;
  LinkShared& shared_;
  SendWindow window_;
  Requests requests_;
  SendQueue send_queue_;
  PathSelector selector_;
  Congestion congestion_;
  LossRecovery recovery_;
  Receiver receiver_;
  LargePacketNews large_packets_;
  PathMask probed_;  // paths with a probe that has yet to be answered
  PathId last_read_path_ = 0;
  bool owes_damage_notice_ = false;
  bool has_damage_notice_ = false;
  size_t packet_bytes_ = 0;
  Sequence ack_ = 0;        // the cumulative acknowledgement that frames carry
  Time ack_advanced_at_{};  // when it took that value
  Time ack_due_ = kNever;
  std::optional<Sequence> restarted_at_;  // the oldest fragment, when a busy path last broke
  std::array<FrameParser, kMaxPaths> parsers_;
};

}  // namespace halyard
