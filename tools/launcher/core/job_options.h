// What a launcher is told by whoever starts it.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <functional>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "archive/inputs.h"
#include "base/time.h"
#include "launcher/core/blocks.h"

namespace halyard {

struct JobOptions {
  static constexpr unsigned kEndlessRestarts = std::numeric_limits<unsigned>::max();

  Rank ranks = 0;  // in the whole job
  HostIndex hosts = 1;
  HostIndex least_hosts = 0;  // these two are zero unless the job is to follow the machines that it has
  HostIndex most_hosts = 0;
  HostIndex host_index = 0;
  bool spare = false;           // it has no index, and stands by to take that of a host that is lost
  bool allows_missing = false;  // the job may begin though a minority of its hosts have not turned up
  std::string rendezvous;       // ADDR:PORT, or several with commas between
  unsigned restarts = 0;
  uint32_t tasks = 0;  // if there are any, `ranks` is the size of the pool
  Rank ranks_per_task = 0;
  Duration task_timeout{};                          // from each start of a task; none if zero
  std::vector<std::pair<uint32_t, uint32_t>> redo;  // tasks that are to start afresh: the first and last of each range
  uint64_t redone_at = 0;  // their checkpoints from before this archive::date_of_choice do not count
  unsigned most_guests = std::numeric_limits<unsigned>::max();  // other hosts' ranks that this one may run
  Duration notice = 30s;  // how long the machine lives after SIGTERM; no large cloud gives less
  int drained_status = 0;
  bool balance = false;  // the launchers may give the ranks other blocks, and the hosts other numbers of ranks
  bool bind = false;
  bool tag_output = false;          // start each line with its rank
  std::string event_log;            // a file to append to; none if empty
  std::string checkpoint_dir;       // for this host's store; none if empty
  std::string metrics;              // ADDR:PORT at which to serve them; none if empty
  bool tethered = false;            // started by --hostfile, whose orders come on the standard input
  bool front_has_terminal = false;  // that command's output is one
  // What the job is to do, in any words. Hosts that differ in this are not of one job, and do not meet.
  std::string work;
  uint64_t command = 0;               // with --mixed, a digest of this host's own program and arguments
  uint32_t declared_inputs = 0;       // how many, unless the hosts' commands may differ
  archive::Inputs surveyed_inputs{};  // with tasks, as this host has read them

  RankRange block_of(HostIndex host) const { return halyard::block_of(host, ranks, hosts); }
  Rank world_ranks() const { return tasks > 0 ? ranks_per_task : ranks; }
  // It does not depend on the placement, so that the rank has the same block of a grid wherever it runs.
  HostIndex home_in_task(Rank rank) const { return rank / block_of(0).count; }
};

enum class Stream { kOut = 1, kError = 2 };

// All are optional, are called on the thread that called `launch`, and must not block.
struct LaunchHooks {
  std::function<void(Rank, pid_t)> on_start;  // in every incarnation
  std::function<void(Rank, pid_t, int wait_status)> on_exit;
  // One line of a rank's output, without its newline. Returns true to keep it from being printed.
  std::function<bool(Rank, Stream, std::string_view)> on_line;
};

}  // namespace halyard
