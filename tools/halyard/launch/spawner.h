// Starts the ranks' processes. Each leads a process group of its own, and dies if the launcher does.
#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <string>
#include <vector>

#include "base/handles.h"
#include "base/settings.h"
#include "launch/launch.h"

namespace halyard::launcher {

// The launcher's ends of a new process.
struct Spawned {
  pid_t pid = 0;
  Fd out;
  Fd error;
  Fd control;
  Fd pmi;
};

class Spawner {
 public:
  // Finds the program, and raises this process's limit on descriptors. The ranks get the old limit.
  Spawner(const JobOptions& options, const Settings& settings, std::vector<std::string> command);

  void set_variable(std::string_view name, std::string_view value);
  // `input` becomes the standard input; with -1 there is none.
  Spawned spawn(Rank rank, int input);

 private:
  Block block_;
  std::vector<std::string> command_;
  std::string program_;
  std::vector<std::string> environment_;
  std::vector<cpu_set_t> cores_;  // for each rank of the block, if they are bound
  rlimit ranks_limit_{};
  Fd nothing_;
  bool terminals_ = false;
};

}  // namespace halyard::launcher
