// The threads that the library starts, and keeping signals away from them.
#pragma once

#include <pthread.h>

#include <csignal>
#include <functional>
#include <optional>
#include <thread>
#include <utility>

#include "base/time.h"

namespace halyard {

// Blocks all of this thread's signals, and returns the mask that it had.
sigset_t block_signals();
void restore_signals(const sigset_t& mask);

// While it lives, this thread takes no signals.
class SignalsBlocked {
 public:
  SignalsBlocked() = default;
  SignalsBlocked(const SignalsBlocked&) = delete;
  ~SignalsBlocked() { restore_signals(before_); }

 private:
  sigset_t before_ = block_signals();
};

// As std::jthread, which cannot choose the size of its stack: destruction and assignment wait for the thread's end.
class Thread {
 public:
  Thread() = default;
  explicit Thread(pthread_t handle) : handle_(handle) {}
  Thread(Thread&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Thread& operator=(Thread&& other) noexcept;
  ~Thread();

  bool joinable() const { return handle_.has_value(); }
  void join() { pthread_join(release(), nullptr); }
  void detach() { pthread_detach(release()); }
  // The caller must join or detach it.
  pthread_t release();

 private:
  std::optional<pthread_t> handle_;
};

// Starts a thread that takes none of the program's signals, and whose stack has room however much thread-local data the
// program has. Throws std::system_error if it cannot.
Thread start_thread(const char* name, std::function<void()> body);
// Asks the kernel to let the calling thread, which works in short bursts, preempt a computing thread when it wakes.
void ask_for_prompt_wakeups();

// For how long the calling thread has run.
Duration thread_processor_time();

}  // namespace halyard
