// Flushes the program's streams once some PE has called shmem_global_exit. The launcher kills a PE that has not exited
// a second later, and that PE may be computing, or making only calls that still succeed.
#pragma once

#include <pthread.h>

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>

namespace halyard::shmem {

// The name must start with "halyard-", by which the library tells its threads from the program's.
pthread_t start_own_thread(const char* name, const std::function<void()>& body);

class Flusher {
 public:
  // `notice` is a symmetric word, which stays 0 until then. The word after it is the flusher's own.
  void start(uint64_t* notice);
  void stop();

 private:
  void run(uint64_t* notice);

  std::mutex thread_mutex_;
  std::optional<pthread_t> thread_;
  std::mutex mutex_;
  std::condition_variable stopped_;
  bool is_stopped_ = false;
};

}  // namespace halyard::shmem
