// A launcher's hold on its ranks' pages, by which the first failure's trace includes even a rank that has crashed.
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
  // Only the first call that finds any pages counts. It writes on a thread of its own.
  void on_failure();
  // Waits for that, and returns what to tell the user, if anything.
  std::optional<std::string> finish();

 private:
  const Self& self_;
  std::string path_;
  std::map<Rank, inspect::Reader> readers_;
  std::optional<std::string> outcome_;
  std::jthread writer_;
};

}  // namespace halyard::launcher
