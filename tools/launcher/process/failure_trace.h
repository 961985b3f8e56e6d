// Writes the trace that HALYARD_TRACE asks for, at the first failure. The launcher keeps every rank's status page
// mapped, so that the trace includes even a rank that has crashed.
#pragma once

#include <map>

#include "base/threads.h"
#include "inspect/reader.h"

namespace halyard::launcher {

class FailureTrace {
 public:
  // With an empty path it does nothing.
  explicit FailureTrace(std::string path) : path_(std::move(path)) {}

  void keep(const Fd& page);
  // Starts writing the trace, on a thread of its own. Only the first call that finds any pages does so.
  // In a job on several hosts, `host` goes into the file's name.
  void on_failure(std::optional<HostIndex> host);
  // Waits until the trace is written, and returns what to tell the user, if anything.
  std::optional<std::string> finish();

 private:
  std::string path_;
  std::map<Rank, inspect::Reader> readers_;
  std::optional<std::string> outcome_;
  Thread writer_;
};

}  // namespace halyard::launcher
