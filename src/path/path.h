// One proven connection, TCP or local, as a carrier of frames. It does not know what they mean.
#pragma once

#include <sys/uio.h>

#include <array>
#include <memory>

#include "base/handles.h"
#include "base/path_stats.h"
#include "path/impairer.h"
#include "path/staging_buffer.h"

namespace halyard {

class Path {
 public:
  Path(Fd socket, bool tcp, const Settings& settings, uint64_t salt, const StagingBuffer& staging);

  const Fd& socket() const { return socket_; }
  bool is_tcp() const { return tcp_; }
  // A broken path swallows what it is given, until its owner closes it.
  bool broken() const { return broken_; }
  // The socket is to be given nothing until it says that it has room.
  bool blocked() const { return blocked_; }
  // The path holds bytes that a flush would send.
  bool dirty() const { return !blocked_ && sent_ < pending_.size(); }
  // Closing would not be enough, if the program had forked: the far end would go on sending, and nobody would read it.
  void hang_up() const;

  // A small frame waits for the next flush; a large one goes at once. Whatever the socket does not take is copied.
  // If `borrowed`, a large one waits too, and its body must stay as it is until that flush.
  void send(ByteView head, ByteView body, bool borrowed);
  void flush();
  // A flush in two steps, for whoever makes the system call in between. Its result is a count, or minus an error.
  using Unsent = std::array<iovec, 2>;
  Unsent unsent() const;
  void on_sent(ssize_t result);
  // Releases the frames that impairment has held back.
  void on_timer(Time now);
  Time due() const { return impairer_ ? impairer_->due() : kNever; }

  // Fills `first` and then `second`. Returns 0 if there is nothing to read, or the path has broken.
  size_t receive(ByteSpan first, ByteSpan second = {});
  // Like receive, but the bytes leave the socket only with the next receive, which must follow and does not repeat
  // them. TCP answers each read that frees room with a packet, so a header is best taken out along with its payload.
  size_t peek(ByteSpan header);
  // How many bytes a read is sure to get.
  size_t readable() const;

  // Shortens TCP's retransmit timeout, and keeps the congestion window under random loss. This cannot be undone, since
  // a socket that has run BBR goes on pacing, so the owner replaces the path once the loss has ended.
  void tune_for_loss();
  bool tuned_for_loss() const { return tuned_for_loss_; }
  // For a link that is full: the path slows down when it loses packets, and is blocked until all that it has has left.
  void throttle(bool on);
  PathStats stats() const;
  // How long the far machine's kernel has sent nothing. It answers even for a process that gets no time to run.
  Duration host_silence() const;
  bool timing_out() const;
  bool overflowing() const;

 private:
  size_t outcome(ssize_t result);
  void write(ByteView head, ByteView body, bool borrowed);
  void push(ByteView head, ByteView body);
  void keep_rest(size_t taken, ByteView head, ByteView body);
  void hold_back();
  void let_go();

  Fd socket_;
  const StagingBuffer* staging_;
  bool tcp_;
  bool short_rto_;
  bool tuned_for_loss_ = false;
  bool throttled_ = false;
  bool held_back_ = false;
  bool broken_ = false;
  bool blocked_ = false;
  ByteSpan peeked_;
  Bytes pending_;
  size_t sent_ = 0;    // of pending_
  ByteView borrowed_;  // the body that follows pending_
  std::unique_ptr<Impairer> impairer_;
};

}  // namespace halyard
