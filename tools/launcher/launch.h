// Launching this host's part of a job.
#pragma once

#include <sys/types.h>

#include <functional>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace halyard {

// Consecutive ranks.
struct RankRange {
  Rank first = 0;
  Rank count = 0;

  Rank end() const { return first + count; }
  bool holds(Rank rank) const { return rank >= first && rank < end(); }
};

struct JobOptions {
  static constexpr unsigned kEndlessRestarts = std::numeric_limits<unsigned>::max();

  Rank ranks = 0;  // in the whole job
  HostIndex hosts = 1;
  HostIndex host_index = 0;
  bool spare = false;      // it has no index, and stands by to take that of a host that is lost
  std::string rendezvous;  // ADDR:PORT, or several with commas between
  unsigned restarts = 0;
  unsigned most_guests = std::numeric_limits<unsigned>::max();  // other hosts' ranks that this one may run
  bool bind = false;
  bool tag_output = false;  // start each line with its rank
  std::string event_log;    // a file to append to; none if empty
  // What the job is to do, in any words. Hosts that differ in this are not of one job, and do not meet.
  std::string work;
  uint64_t command = 0;  // with --mixed, a digest of this host's own program and arguments

  // Where the ranks do not divide evenly, the first hosts take one more each.
  RankRange block_of(HostIndex host) const;
  HostIndex host_of(Rank rank) const;  // when the job starts
};

enum class Stream { kOut = 1, kError = 2 };

// All are optional, are called on the thread that called `launch`, and must not block.
struct LaunchHooks {
  std::function<void(Rank, pid_t)> on_start;  // of a replacement too
  std::function<void(Rank, pid_t, int wait_status)> on_exit;
  // One line of a rank's output, without its newline. Returns true to keep it from being printed.
  std::function<bool(Rank, Stream, std::string_view)> on_line;
};

// Runs `command` as each of this host's ranks, and returns the job's exit status once nothing is left of them. Throws
// if the options or the settings are wrong. While it runs it owns the process's signals and reaps the calling thread's
// children, so a process may have only one launch at a time.
int launch(const JobOptions& options, const std::vector<std::string>& command, const LaunchHooks& hooks = {});

}  // namespace halyard
