// Writes the trace that HALYARD_TRACE asks for, at the first failure. The launcher keeps every rank's status page
// mapped, so that the trace includes even a rank that has crashed.
#pragma once

#include <map>

#include "base/threads.h"
#include "inspect/reader.h"
#include "launcher/self.h"

namespace halyard::launcher {

class FailureTrace {
 public:
  // On several hosts, each puts its index into the file's name. Without HALYARD_TRACE, it does nothing.
  explicit FailureTrace(const Self& self) : self_(self), path_(self.settings.trace_file) {}

  void keep(const Fd& page);
  // Starts writing the trace, on a thread of its own. Only the first call that finds any pages does so.
  void on_failure();
  // Waits until the trace is written, and returns what to tell the user, if anything.
  std::optional<std::string> finish();

 private:
  const Self& self_;
  std::string path_;
  std::map<Rank, inspect::Reader> readers_;
  std::optional<std::string> outcome_;
  std::jthread writer_;
};

}  // namespace halyard::launcher
