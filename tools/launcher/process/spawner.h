// Starts the ranks' processes, each with its streams, its sockets to the launcher and its variables.
#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/handles.h"
#include "base/settings.h"
#include "launcher/core/job_options.h"
#include "launcher/process/pmix_server.h"
#include "launcher/process/slots.h"
#include "path/interfaces.h"

namespace halyard::launcher {

// The launcher's ends of a new process.
struct Spawned {
  Rank rank = kNoRank;
  pid_t pid = 0;
  Fd out;
  Fd error;
  Fd control;
  Fd pmi;
  rlim_t mark = RLIM_INFINITY;  // as in Family
  std::string failure;          // why there is no process, if there is none
};

class Spawner {
 public:
  static constexpr Rank kBatch = 24;  // their eight descriptors each fit below the kept ones

  // Finds the program, and raises this process's limit on descriptors. The ranks get the old limit.
  Spawner(const JobOptions& options, const Settings& settings, std::vector<std::string> command);

  const std::string& program() const { return program_; }  // as it was found
  void set_variable(std::string_view name, std::string_view value);
  // Of the world whose ranks are to be started.
  void set_size(Rank ranks);
  // With --bind, shares the cores among these ranks, or slots. Any other rank may use them all.
  void bind_cores(RankRange ranks);
  // Each of these ranks, and no other, gets the same port in all its processes, unless ports or descriptors are short.
  void reserve_ports(std::span<const Rank> ranks, PortRange ports);
  // No more than `kBatch` ranks, which start in parallel. `input` is for rank 0, unless it is of a task.
  std::vector<Spawned> spawn(std::span<const Rank> ranks, int input, const std::optional<LocalTask>& task,
                             const PmixServer& pmix);

 private:
  bool bind_;
  bool has_several_ranks_ = false;
  RankRange bound_;
  std::vector<std::string> command_;
  std::string program_;
  std::vector<std::string> environment_;
  std::vector<cpu_set_t> cores_;  // for each rank of `bound_`
  std::map<Rank, BoundSocket> reserved_;
  rlimit ranks_limit_{};
  Fd nothing_;
  bool terminals_ = false;
};

}  // namespace halyard::launcher
