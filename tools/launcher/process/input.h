// Rank 0's standard input. Every incarnation reads the same bytes, or fails. It never gets another input.
//
// In a job that can restart, a file is *sealed* at the launch: it is copied to a file in memory that cannot change. A
// pipe or a terminal is relayed, to each process from its beginning, and is sealed when it has ended. A terminal is
// relayed in any job, because a rank leads a process group of its own, and only the launcher's may read there.
//
// The launcher's input loses only the bytes that the rank has read, since a script's next command may want the rest.
#pragma once

#include "launcher/core/contact.h"
#include "launcher/core/job_options.h"
#include "launcher/core/loop.h"
#include "launcher/core/pipes.h"

namespace halyard::launcher {

class Input {
 public:
  Input(Loop& loop, const JobOptions& options);
  ~Input();

  InputKind kind() const { return kind_; }
  uint64_t digest_of_file() const;  // 0 unless it is one that could be sealed
  // The job's input is of that kind, and is this launcher's if `is_own`. Only the first call counts.
  void join(InputKind kind, bool is_own, bool can_restart);
  bool is_claimed() const { return is_claimed_; }
  // The descriptor for a process of rank 0 that is about to start. It stays the launcher's. `on_unavailable` is called
  // if the rank begins to read a stream that cannot be had here. For such a file it returns -1.
  int open_for_rank_0(Loop::Handler on_unavailable);

  // Whether the process that was given the latest descriptor has taken anything from it.
  bool has_rank_0_read() const;

  // Null unless this launcher has the job's whole input.
  const Fd* sealed() const { return sealed_ && (is_claimed_ || is_adopted_) ? &sealed_ : nullptr; }
  void seal_if_ended();
  // A memory file with the job's input, from another launcher.
  void adopt(Fd copy);
  // The input is not sealed, and is more than a pipe or terminal on which nothing has come.
  bool is_bound_here() const;

 private:
  void seal_file();
  void seal(Fd copy);
  bool has_been_read() const;
  int open_anew(int file, off_t offset);
  int open_relay();
  int set_trap(const Pipe& pipe);
  void feed();
  void read_more();
  ssize_t peek(ByteSpan space);
  void consume_what_was_taken();
  static void consume(size_t taken);

  Loop& loop_;
  Loop::Handler on_unavailable_;
  const bool is_terminal_ = isatty(STDIN_FILENO);
  std::optional<off_t> file_offset_;  // where the input stood at the launch, if it is a file or a disk
  uint64_t file_mark_ = 0;            // of its size and time of modification then
  InputKind kind_ = InputKind::kStream;
  std::optional<InputKind> jobs_kind_;
  bool is_claimed_ = false;
  bool is_adopted_ = false;
  bool is_relayed_ = false;
  Fd sealed_;
  std::optional<off_t> opened_at_;  // if that is what rank 0 has now
  Fd opened_;                       // anew for each process, so that no earlier one can move its offset

  int socket_error_ = 0;
  Bytes relayed_;
  size_t sealed_bytes_ = SIZE_MAX;  // it grows no further
  size_t fed_ = 0;                  // how much of it is in the pipe
  size_t peeked_ = 0;               // how much of its end is still in the launcher's own input
  bool dropped_ = false;            // it no longer starts at the beginning
  bool ended_ = false;              // it is all that there is
  bool was_read_ = false;           // by an earlier incarnation
  bool was_given_ = false;          // likewise
  std::optional<Pipe> pipe_;
  std::optional<Pipe> window_;  // through which a pipe is peeked at
  std::optional<FdWatch> watch_;
  Timer pause_{loop_};
};

}  // namespace halyard::launcher
