// Which threads are inside a call. A process may end while one is, as with a daemon thread in Python, and
// halyard_finalize must then not free what that thread is using.
#pragma once

#include <sys/types.h>

#include <atomic>

#include "base/time.h"

namespace halyard {

// A thread's entry in the list of those that have made a call.
struct Caller {
  std::atomic<int> depth{0};                    // only its own thread writes it
  std::atomic<bool> may_be_in_old_call{false};  // see await_calls_under_way
  bool is_listed = false;
  pid_t thread = 0;
  unsigned number = 0;  // in the order of their first calls
  Caller* next = nullptr;
};
[[gnu::tls_model("initial-exec")]] inline constinit thread_local Caller this_caller;

void list_this_caller();

class InsideCall {
 public:
  InsideCall() {
    if (!this_caller.is_listed) [[unlikely]]
      list_this_caller();
    this_caller.depth.store(depth_ + 1, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // pairs with the barrier in is_another_thread_inside_a_call
  }
  InsideCall(const InsideCall&) = delete;
  ~InsideCall() { this_caller.depth.store(depth_, std::memory_order_release); }  // pairs with the load there

 private:
  const int depth_ = this_caller.depth.load(std::memory_order_relaxed);
};

// If it returns false, any later call on another thread sees what this thread has stored so far.
bool is_another_thread_inside_a_call();

// Waits until each other thread has left the call that it is in now, and returns whether all have.
bool await_calls_under_way(Time deadline);
// A thread that polls is hardly ever seen outside a call. So one whose call has failed, and is unwound, says so.
inline void note_failed_call() {
  if (this_caller.depth.load(std::memory_order_relaxed) == 1) this_caller.may_be_in_old_call = false;
}

// For a thread that is asleep.
bool is_inside_a_call(pid_t thread);

// A child of fork has none of the other threads.
void forget_other_callers();

}  // namespace halyard
