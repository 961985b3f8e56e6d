// Forwards the ranks' output by whole lines. A slow reader slows the ranks that print, but never the launcher.
#pragma once

#include <string>

#include "launcher/event_log.h"
#include "launcher/launch.h"
#include "launcher/loop.h"
#include "launcher/writer.h"

namespace halyard::launcher {

class Output {
 public:
  // `on_reader_left` is called when there is output and nobody to take it, as after `| head`.
  Output(Loop& loop, const LaunchHooks& hooks, const JobOptions& options, Loop::Handler on_reader_left);

  void open(Rank rank, Stream stream, Fd pipe);
  // Forwards what is left in the pipes of a rank that has exited.
  void close(Rank rank);
  // A line from the launcher itself. It goes into the event log too.
  void say(std::string_view text);
  EventLog& events() { return events_; }

  bool flushed() { return writer_.backlog() == 0; }
  // Some rank has printed the error by which an Open MPI program is recognised.
  bool saw_open_mpi() const { return saw_open_mpi_; }
  int error() { return writer_.error(); }

 private:
  struct Source {
    Fd pipe;
    std::optional<FdWatch> watch;
    std::string unfinished;
  };
  using Key = std::pair<Rank, Stream>;

  bool full();
  void pump();
  size_t read(Key key);
  void finish(Key key);
  void forward(Key key, std::string_view text);
  void write(Key key, std::string_view text);

  const LaunchHooks& hooks_;
  bool tag_lines_;
  Loop::Handler on_reader_left_;
  EventLog events_;
  Writer writer_;
  Loop pipes_;  // inside the launcher's loop, so that all can be paused at once
  FdWatch watch_;
  Timer pause_;
  bool saw_open_mpi_ = false;
  std::map<Key, Source> sources_;
  std::map<Stream, Rank> mid_line_;  // whose line each stream has been left in the middle of
};

}  // namespace halyard::launcher
