// Writes to this process's own streams, in order, on a thread that may block.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/threads.h"
#include "launcher/core/job_options.h"

namespace halyard::launcher {

class Writer {
 public:
  Writer();
  ~Writer();  // drops what has not been written

  void write(Stream stream, std::string_view text);
  // Has all that was given so far put on the disk, where the standard output is a file. Many calls may share one sync.
  void sync();
  uint64_t synced_until();  // how many bytes had been given, up to the end of the latest sync
  size_t backlog();
  int error();                         // the errno of the latest write that failed
  uint64_t lost_until(Stream stream);  // how many bytes had been given, up to the end of the latest such to it

 private:
  // The thread shares it, since one that is stuck in a write is left behind.
  struct State {
    std::mutex mutex;
    std::condition_variable changed;
    std::deque<std::pair<Stream, std::string>> queue;
    size_t queued_bytes = 0;
    uint64_t taken = 0;
    uint64_t to_sync = 0;
    uint64_t synced = 0;
    bool has_unsynced_results = false;
    bool closing = false;
    int error = 0;
    std::map<Stream, uint64_t> lost_until;

    void note(Stream stream, int failure) {
      if (failure != 0) error = failure, lost_until[stream] = taken;
    }
  };

  static void run(State& state);

  std::shared_ptr<State> state_ = std::make_shared<State>();
  Thread thread_;
};

}  // namespace halyard::launcher
