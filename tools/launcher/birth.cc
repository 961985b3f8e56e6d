#include "launcher/birth.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <memory>

#include "base/bytes.h"
#include "base/threads.h"

// glibc's clone under its other name. The sanitizers intercept `clone` and `vfork`, and take both for a fork.
extern "C" int __clone(int (*body)(void*), void* stack, int flags, void* argument, ...);

namespace halyard::launcher {
namespace {

struct Child {
  Birth* birth;
  pid_t parent;
  std::atomic<pid_t> borrowing;  // the kernel zeroes this when the child lets go of our memory
  alignas(16) char stack[16 * kKiB];
};

// Only raw system calls: the C library's and the sanitizers' state is the launcher's. So is errno, which keeps its
// meaning only because calls seldom fail. All signals arrive blocked, and stay so until the launcher's handlers are
// gone.
__attribute__((no_sanitize("address", "thread", "undefined"))) int become_rank(void* argument) {
  const Child& child = *static_cast<Child*>(argument);
  Birth& birth = *child.birth;
  // The first copies only the descriptors that it leaves open. Before Linux 5.9 they must all be copied.
  if (syscall(SYS_close_range, birth.first_unwanted, ~0U, CLOSE_RANGE_UNSHARE) != 0 &&
      syscall(SYS_unshare, CLONE_FILES) != 0) {
    birth.error = errno;
    return 1;
  }
  syscall(SYS_setpgid, 0, 0);
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (syscall(SYS_getppid) != child.parent) return 1;
  for (int target = 0; target < 3; ++target)
    if (birth.standard[target] != target) syscall(SYS_dup3, birth.standard[target], target, 0);
  for (const int descriptor : birth.inherited) syscall(SYS_fcntl, descriptor, F_SETFD, 0);
  if (birth.cores) syscall(SYS_sched_setaffinity, 0, sizeof(cpu_set_t), birth.cores);
  syscall(SYS_prlimit64, 0, RLIMIT_NOFILE, birth.descriptor_limit, nullptr);

  static constexpr uint64_t kZeros[4]{};  // both the default action and the empty set
  for (int signal = 1; signal < 32; ++signal)
    if (signal != SIGKILL && signal != SIGSTOP) syscall(SYS_rt_sigaction, signal, kZeros, nullptr, sizeof(uint64_t));
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, kZeros, nullptr, sizeof(uint64_t));
  syscall(SYS_execve, birth.program, birth.arguments, birth.environment);
  birth.error = errno;
  return 1;
}

}  // namespace

// Like vfork, but the children share the table of descriptors too, and the parent waits for them all together.
void give_birth(std::span<Birth> births) {
  const auto children = std::make_unique<Child[]>(births.size());
  const SignalsBlocked blocked;
  for (size_t i = 0; i < births.size(); ++i) {
    Child& child = children[i];
    child.birth = &births[i];
    child.parent = getpid();
    child.borrowing = 1;
    births[i].pid = __clone(become_rank, std::end(child.stack), CLONE_VM | CLONE_FILES | CLONE_CHILD_CLEARTID | SIGCHLD,
                            &child, nullptr, nullptr, &child.borrowing);
    if (births[i].pid < 0) births[i].error = errno;
  }
  for (size_t i = 0; i < births.size(); ++i) {
    while (births[i].pid > 0 && children[i].borrowing != 0)
      syscall(SYS_futex, &children[i].borrowing, FUTEX_WAIT, 1, nullptr);
    if (births[i].pid > 0 && births[i].error != 0) waitpid(births[i].pid, nullptr, 0);
  }
}

}  // namespace halyard::launcher
