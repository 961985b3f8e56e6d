// Rank 0's standard input. A replacement of rank 0 reads what its predecessor read, or fails. It never gets another
// input.
//
// A file is read from the same place again, unless it has changed. A terminal is relayed, because a rank leads a
// process group of its own, and only the launcher's may read there. So is a pipe in a job that replaces ranks, and what
// was relayed is kept. So that all this also works on another machine, every launcher gets a copy of an input that is
// small and has ended. The copy of a file is made again if that is changed before rank 0 begins to read it.
//
// A pipe loses only the bytes that the rank has read, since the next command of a script may want the rest.
#pragma once

#include "launcher/first_read.h"
#include "launcher/launch.h"
#include "launcher/loop.h"
#include "launcher/pipes.h"
#include "launcher/rendezvous/peer_message.h"

namespace halyard::launcher {

using rendezvous::InputCopy;

class Input {
 public:
  struct Handlers {
    Loop::Handler on_copied;       // `copy` has become whole, or has been made again
    Loop::Handler on_unavailable;  // rank 0 has begun to read an input that cannot be had here
  };

  Input(Loop& loop, const JobOptions& options, Handlers handlers);
  ~Input() { consume_what_was_taken(); }

  // The descriptor for a process of rank 0 that is about to start. It stays the launcher's.
  int open_for_rank_0();

  // This launcher starts the job as host 0, so its input is the job's. Returns what the others can be told of it now.
  const InputCopy& make_copy();
  // On the other hosts, the copy stands in for this launcher's own input.
  void keep_copy(InputCopy copy);
  const InputCopy& copy() const { return copy_; }
  // Of this launcher's own input, if that is a file which is compared and not copied. Otherwise zero.
  uint64_t digest_if_large() const;
  // Zero if rank 0 has read nothing here, or any launcher could give it the same. Otherwise the `digest_if_large` of
  // one that could.
  uint64_t needed_elsewhere() const;

 private:
  void copy_file();
  void copy_file_again();
  bool is_as_first_read();
  bool has_been_read() const;
  int open_file();
  int open_copy();
  int open_relay();
  int open_trap();
  int set_trap(const Pipe& pipe);
  size_t file_bytes() const;  // from the offset on
  std::optional<uint64_t> digest_of_file() const;
  bool is_small(size_t bytes) const;
  void feed();
  void read_more();
  ssize_t peek(ByteSpan space);
  void consume_what_was_taken();
  static void consume(size_t taken);
  void offer_copy(ByteView rest);

  Loop& loop_;
  const JobOptions& options_;
  Handlers handlers_;
  bool is_original_;
  std::optional<off_t> file_offset_;    // where the input stood at the start, if it is a file
  std::optional<uint64_t> first_mark_;  // of that file, when rank 0 first got it
  uint64_t first_written_at_ = 0;
  const bool is_terminal_ = isatty(STDIN_FILENO);
  bool is_relayed_ = false;
  InputCopy copy_;
  Fd copy_file_;
  std::optional<FirstRead> first_read_;

  Bytes relayed_;
  size_t fed_ = 0;        // how much of it is in the pipe
  size_t peeked_ = 0;     // how much of its end is still in the launcher's own input
  bool dropped_ = false;  // it no longer starts at the beginning
  bool ended_ = false;
  std::optional<Pipe> pipe_;
  std::optional<Pipe> window_;  // through which a pipe is peeked at
  std::optional<FdWatch> watch_;
  Timer pause_;
};

}  // namespace halyard::launcher
