// One authenticated connection, TCP or Unix, that carries frames. It buffers, batches and seals bytes, and does not
// parse them.
#pragma once

#include <sys/uio.h>

#include <array>
#include <memory>

#include "base/handles.h"
#include "base/path_stats.h"
#include "path/impairer.h"
#include "path/sealed_stream.h"
#include "path/staging_buffer.h"

namespace halyard {

class Path {
 public:
  Path(Fd socket, bool tcp, const Settings& settings, uint64_t salt, const StagingBuffer& staging);

  // Before anything is sent or received: from now on the bytes travel in records. The pool must outlive the path.
  void seal_with(Seals seals, BlockPool& pool) { sealed_ = std::make_unique<SealedStream>(std::move(seals), pool); }
  void use_short_records(bool on) {
    if (sealed_) sealed_->use_short_records(on);
  }
  bool is_sealed() const { return sealed_ != nullptr; }

  const Fd& socket() const { return socket_; }
  bool is_tcp() const { return tcp_; }
  // The connection has failed or been closed. Frames given to it are dropped until its owner closes it.
  bool broken() const { return broken_; }
  // The socket is full, and nothing is written to it until it is reported writable.
  bool blocked() const { return blocked_; }
  // The path holds bytes that a flush would send.
  bool dirty() const { return !blocked_ && holds_bytes(); }
  // Shuts the connection down. Closing would not do if the program had forked, since the child's copy of the descriptor
  // would keep the connection open with nobody reading it.
  void hang_up() const;
  // The same, but TCP also discards what it has yet to deliver.
  void abort() const;

  // A small frame is buffered until the next flush. A large one is written at once, and whatever the socket does not
  // take is copied. If `borrowed`, a large frame waits for the flush too, and its body must stay unchanged until then.
  // `is_still` promises the same for the length of the call, which spares a sealed path a copy.
  void send(ByteView head, ByteView body, bool borrowed, bool is_still = false);
  void flush();
  // A flush in two steps, for a caller that makes the system call itself. `result` is a count of bytes, or minus an
  // errno.
  using Unsent = std::array<iovec, 2>;
  Unsent unsent();
  void on_sent(ssize_t result);
  // Writes the frames whose delay under HALYARD_IMPAIR has passed.
  void on_timer(Time now);
  Time due() const { return impairer_ ? impairer_->due() : kNever; }

  // For a sealed path: reads once, and hands on the content of each record that is now whole and has been checked.
  struct Reading {
    size_t bytes = 0;
    bool may_have_more = false;
    bool damaged = false;  // the path has broken for that reason
  };
  Reading receive_records(RecordReader::OnContent on_content);
  bool within_record() const { return sealed_ && sealed_->reader().within_record(); }

  // These two are for a path that is not sealed. Fills `first` and then `second`. Returns 0 if there is nothing to
  // read, or the path has broken.
  size_t receive(ByteSpan first, ByteSpan second = {});
  // Reads a header but leaves it in the socket. The next `receive`, which must follow, removes those bytes and does not
  // return them again. TCP may send a window update after each read, so one read for header and payload saves a packet.
  size_t peek(ByteSpan header);
  // How many bytes a read is sure to get.
  size_t readable() const;

  // For each strip of an exchange. Once TCP has had to acknowledge by its timer, it does so at every read, until data
  // happen to follow closely again. This tells it that they will.
  void keep_holding_acks(Time now);
  // Shortens TCP's retransmit timeout, and keeps the congestion window under random loss. This cannot be undone, since
  // a socket that has run BBR goes on pacing, so the owner replaces the path once the loss has ended.
  void tune_for_loss();
  bool tuned_for_loss() const { return tuned_for_loss_; }
  // For an overloaded network link: TCP slows down when it loses packets, and the path is blocked while the socket
  // holds unsent bytes.
  void throttle(bool on);
  PathStats stats() const;
  // How long the peer's kernel has sent no acknowledgement. It acknowledges even while the peer's process is not
  // running.
  Duration host_silence() const;
  bool timing_out() const;
  // For how long TCP has sent nothing, though it has data in flight. Zero if it has none.
  Duration waiting_for_ack() const;
  // How far TCP has got with the bytes that were written. All zero for a Unix socket.
  struct Delivery {
    uint64_t bytes_acked = 0;
    uint64_t bytes_in_flight = 0;
    uint64_t bytes_unsent = 0;
    bool awaits_reader = false;  // the peer's window is closed
    Duration round_trip{};
    uint32_t packets_confirmed = 0;  // also out of order
  };
  Delivery delivery() const;
  bool overflowing() const;

 private:
  size_t check_read(ssize_t result);
  bool holds_bytes() const {
    return sent_ < pending_.size() || !borrowed_.empty() || (sealed_ && sealed_->has_batch());
  }
  void put(ByteView head, ByteView body, bool borrowed, bool is_still);
  ByteView seal(ByteView head, ByteView body, bool is_still);
  void seal_batch();
  void write(ByteView head, ByteView body, bool borrowed);
  void push(ByteView head, ByteView body);
  void keep_rest(size_t taken, ByteView head, ByteView body);
  void block_until_drained();
  void stop_draining();

  Fd socket_;
  const StagingBuffer* staging_;
  bool tcp_;
  bool short_rto_;
  bool tuned_for_loss_ = false;
  bool throttled_ = false;
  bool draining_ = false;
  bool broken_ = false;
  bool blocked_ = false;
  Time last_strip_{};
  ByteSpan peeked_;
  Bytes pending_;                         // bytes that the socket has yet to take, from `sent_` on
  size_t sent_ = 0;                       // of `pending_`
  ByteView borrowed_;                     // a frame's body or some records, which follow `pending_`
  std::unique_ptr<SealedStream> sealed_;  // it has a batch only while `borrowed_` is empty
  std::unique_ptr<Impairer> impairer_;
};

}  // namespace halyard
