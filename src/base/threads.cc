#include "base/threads.h"

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

namespace halyard {

sigset_t block_signals() {
  sigset_t all;
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  return before;
}

void restore_signals(const sigset_t& mask) { pthread_sigmask(SIG_SETMASK, &mask, nullptr); }

std::jthread start_thread(const char* name, std::function<void()> body) {
  const SignalsBlocked blocked;  // a new thread inherits its creator's mask
  return std::jthread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    body();
  });
}

Duration thread_processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Since Linux 6.12 a thread that asks for shorter time slices is scheduled sooner. Its share of the core stays the
// same, so it needs no privilege. Older kernels ignore the request.
void ask_for_prompt_wakeups() {
  struct {  // the kernel's sched_attr, which the C library lacks
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t slice_ns, deadline, period;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 || attributes.policy != SCHED_OTHER) return;
  attributes.slice_ns = 100'000;  // the least allowed
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace halyard
