// The file that --event-log names: one line for each event in the life of this host and its ranks, with the time of
// day, so that the logs of all hosts can be merged. bench/README.md lists the events. A thread writes them, since the
// launcher's loop must not wait for a disk.
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>

#include "base/handles.h"
#include "base/threads.h"

namespace halyard::launcher {

class EventLog {
 public:
  // With an empty path, nothing is recorded. Throws if the file cannot be opened.
  explicit EventLog(const std::string& path);
  ~EventLog() { close(); }
  // Waits until every line is written, or lost. Later ones are not recorded.
  void close();

  template <typename... Arguments>
  void record(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (file_) append(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // True once, after the first line that was lost.
  bool take_first_loss() { return has_lost_ && !std::exchange(has_told_of_loss_, true); }

 private:
  void append(std::string_view event);
  void write_lines();
  bool write_line(std::string_view line);

  Fd file_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> unwritten_;
  std::atomic<bool> closing_ = false;
  bool is_torn_ = false;  // the latest line was written in part
  bool has_no_reader_ = false;
  std::atomic<bool> has_lost_ = false;
  bool has_told_of_loss_ = false;
  Thread writer_;
};

}  // namespace halyard::launcher
