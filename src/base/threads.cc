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
  const SignalsBlocked blocked;  // a new thread inherits its maker's mask
  return std::jthread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    body();
  });
}

// Since Linux 6.12 a thread that asks for shorter turns gets them sooner. Its share stays the same, so it needs no
// privilege. Older kernels ignore the request.
void ask_for_prompt_wakeups() {
  struct {  // the kernel's sched_attr, which the C library lacks
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t turn_ns, deadline, period;
  } manner{};
  if (syscall(SYS_sched_getattr, 0, &manner, sizeof manner, 0) != 0 || manner.policy != SCHED_OTHER) return;
  manner.turn_ns = 100'000;  // the least allowed
  syscall(SYS_sched_setattr, 0, &manner, 0);
}

}  // namespace halyard
