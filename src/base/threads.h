// The threads that the library starts, and keeping signals away from them.
#pragma once

#include <csignal>
#include <functional>
#include <thread>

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

// Starts a thread that takes none of the program's signals.
std::jthread start_thread(const char* name, std::function<void()> body);
// Asks the kernel to let the calling thread, which works in short bursts, preempt a computing thread when it wakes.
void ask_for_prompt_wakeups();

// For how long the calling thread has run.
Duration thread_processor_time();

}  // namespace halyard
