// The file that --event-log names: one line for each event in the life of this host and its ranks, with the time of
// day, so that the logs of all hosts can be merged. docs/debugging.md lists the events.
#pragma once

#include <fmt/core.h>

#include <string>

#include "base/handles.h"

namespace halyard::launcher {

class EventLog {
 public:
  // With an empty path, nothing is recorded. Throws if the file cannot be opened.
  explicit EventLog(const std::string& path);

  template <typename... Arguments>
  void record(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (file_) append(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  void append(std::string_view event);

  Fd file_;
};

}  // namespace halyard::launcher
