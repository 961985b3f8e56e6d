// Writes to this process's own streams, in order, on a thread that may block.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>

#include "base/threads.h"
#include "launcher/launch.h"

namespace halyard::launcher {

class Writer {
 public:
  Writer();
  ~Writer();  // waits until everything is written

  void write(Stream stream, std::string_view text);
  size_t backlog();
  int error();  // the errno of the latest write that failed

 private:
  void run();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::pair<Stream, std::string>> queue_;
  size_t queued_bytes_ = 0;
  bool closing_ = false;
  int error_ = 0;
  std::jthread thread_;
};

}  // namespace halyard::launcher
