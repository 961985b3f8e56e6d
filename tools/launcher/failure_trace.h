// A launcher's hold on its ranks' pages, by which the first failure's trace includes even a rank that has crashed.
#pragma once

#include <map>

#include "base/threads.h"
#include "inspect/reader.h"

namespace halyard::launcher {

class FailureTrace {
 public:
  // Where there are several hosts, each puts its number into the name. With no path, it does nothing.
  FailureTrace(const std::string& path, HostIndex host, HostIndex hosts);

  void keep(const Fd& page);
  // Only the first call that finds any pages counts. It writes on a thread of its own.
  void on_failure();
  // Waits for that, and returns what to tell the user, if anything.
  std::optional<std::string> finish();

 private:
  std::string path_;
  std::map<Rank, inspect::Reader> readers_;
  std::optional<std::string> outcome_;
  std::jthread writer_;
};

}  // namespace halyard::launcher
