// Forwards the ranks' output by whole lines. A slow reader slows the ranks that print, but never the launcher.
#pragma once

#include <set>
#include <string>

#include "launcher/core/job_options.h"
#include "launcher/core/loop.h"
#include "launcher/process/event_log.h"
#include "launcher/process/writer.h"

namespace halyard::launcher {

class Output {
 public:
  struct Key {
    Rank rank = kNoRank;
    Stream stream{};
    pid_t pid = 0;  // since each world has its own ranks

    auto operator<=>(const Key&) const = default;
  };

  Output(Loop& loop, const LaunchHooks& hooks, const JobOptions& options);

  // Each line of a task says which it is from.
  void open(Key key, Fd pipe, std::optional<uint32_t> task);
  // Forwards what is left in the pipes of a rank that has exited.
  void close(Rank rank, pid_t pid);
  // As LoneRanks::take, after that.
  bool take_lone_rank(pid_t pid) { return lone_ranks_.erase(pid) > 0; }
  // Whether its standard error has had Open MPI 5's warning that it starts each rank alone. It is said once.
  bool take_lone_mpi(pid_t pid) { return lone_mpis_.erase(pid) > 0; }
  // A line from the launcher itself. It goes into the event log too.
  void say(std::string_view text);
  // Unless it has already spoken of that topic.
  void say_once(const std::string& topic, std::string_view text) {
    if (topics_.insert(topic).second) say(text);
  }
  // The same with no prefix, and only to the standard error.
  void write_line(const std::string& line);
  EventLog& events() { return events_; }
  void warn_of_lost_events();  // once, if there are any

  bool full();  // so the ranks' pipes are not read
  bool flushed() { return writer_.backlog() == 0; }
  // Other tasks may print without a pause, so one waits only for the bytes that were queued before its end.
  uint64_t bytes_queued() const { return bytes_queued_; }
  uint64_t bytes_written() { return bytes_queued_ - writer_.backlog(); }
  // All that has been queued so far.
  struct Mark {
    uint64_t queued = 0;
    uint64_t results = 0;  // those for the standard output
    bool is_secured = false;
  };
  Mark mark() const { return {bytes_queued_, results_queued_}; }
  // The same, and the standard output up to there is to outlive this machine and a power cut.
  Mark secure();
  uint64_t results_to_secure() const { return results_to_secure_; }
  bool has_delivered(const Mark& mark);
  // Once this has been called, writing is not enough: the reader says how much of the standard output it has got.
  // With an errno, it has failed to write some of that. It also says how much it has secured.
  void confirm_results(uint64_t bytes, uint64_t secured, int error);
  // How much has come from a source, whole lines or not. It is zero once that has ended.
  uint64_t bytes_from(Key key) const;
  uint64_t bytes_unread(Key key) const;
  ino_t pipe_of_source(Key key) const;  // 0 if it has ended, or is a terminal
  uint64_t bytes_given(Key key) const;  // those two together, until its rank exits
  // Whether some of the source's first `bytes` are being held back, since their line has no end yet.
  bool awaits_end_of_line(Key key, uint64_t bytes) const;
  bool has_begun_line(Key key) const { return sources_.at(key).is_begun; }
  // Forwards that line as far as it goes, which splits one that another has begun. The others' standard output is then
  // held for a while, until it ends. A task holds up no other.
  void begin_line(Key key);
  bool holds_lines() const { return !held_.empty(); }
  // Of the latest write that failed. It is EPIPE when there is nobody to take the output, as after `| head`.
  int error() { return writer_.error(); }
  // Any other error in words, or else nothing.
  std::string loss();
  bool has_lost_since(uint64_t bytes_queued) {
    return has_lost_since(bytes_queued, Stream::kOut) || has_lost_since(bytes_queued, Stream::kError);
  }
  bool has_lost_since(uint64_t bytes_queued, Stream stream) {
    return std::max(writer_.lost_until(stream), reader_lost_until_) > bytes_queued;
  }
  // Whether some that a task has printed may be among the lost.
  bool has_lost_lines_of(uint32_t task);
  void forget_task(uint32_t task) { first_lines_.erase(task); }

 private:
  struct Author {
    Rank rank = kNoRank;
    std::optional<uint32_t> task;
    pid_t pid = 0;

    bool operator==(const Author&) const = default;
  };
  struct Source {
    Author author;
    Fd pipe;
    std::optional<FdWatch> watch;
    std::string unfinished;
    bool is_begun = false;  // the start of that line has been forwarded
    uint64_t bytes_read = 0;
  };

  void pump();
  size_t read(Key key);
  void finish(Key key);
  void forward(const Author& author, Stream stream, std::string_view text);
  void release_lines();
  void write(const Author& author, Stream stream, std::string_view text);
  std::string tag_of(const Author& author) const;

  const LaunchHooks& hooks_;
  bool tag_lines_;
  EventLog events_;
  Writer writer_;
  Loop pipes_;  // inside the launcher's loop, so that all can be paused at once
  FdWatch watch_;
  Timer pause_;
  Timer release_;
  std::optional<Author> begun_by_;
  std::vector<std::pair<Author, std::string>> held_;
  size_t bytes_held_ = 0;
  uint64_t bytes_queued_ = 0;
  uint64_t results_queued_ = 0;
  uint64_t results_confirmed_ = UINT64_MAX;
  uint64_t results_to_secure_ = 0;
  uint64_t results_secured_ = UINT64_MAX;
  uint64_t reader_lost_until_ = 0;
  int reader_error_ = 0;
  std::map<Key, Source> sources_;
  std::map<Key, uint64_t> closed_early_;  // the bytes from each source that has ended before its rank
  std::map<uint32_t, std::map<Stream, uint64_t>> first_lines_;  // of each task, by `bytes_queued_`
  std::set<std::string> topics_;
  std::set<pid_t> lone_ranks_;
  std::set<pid_t> lone_mpis_;
  std::map<Stream, Author> mid_line_;  // whose line each stream has been left in the middle of
};

}  // namespace halyard::launcher
