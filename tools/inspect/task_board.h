// How far a job of tasks has come. Each of its launchers keeps this in a file in memory, for `halyard top`.
#pragma once

#include <array>
#include <string>

#include "base/ids.h"
#include "base/time.h"

namespace halyard::inspect {

struct Options;

struct TaskProgress {
  uint32_t done = 0;
  uint32_t running = 0;
  uint32_t waiting = 0;
  uint32_t failed = 0;
  Duration left = Duration::max();  // until a task has been seen from its start to its end

  std::string text() const;
};

// A reader may see parts of two updates.
struct TaskBoard {
  static constexpr const char* kFileName = "halyard-tasks-1";
  // A task that has ranks on the launcher's host.
  struct Row {
    JobId job = 0;
    Duration age{};
    uint32_t task = 0;
    uint32_t failures = 0;
    HostIndex host = 0;
    Rank ranks = 0;
  };

  JobId job = 0;  // zero until the launcher is a member
  uint64_t version = 0;
  uint64_t secret_digest = 0;
  TaskProgress progress;
  uint32_t row_count = 0;
  std::array<Row, 1024> rows;
};

// `halyard top` for a job of tasks. Returns false, and does nothing, unless that is what the options choose.
bool show_tasks(const Options& options);

}  // namespace halyard::inspect
