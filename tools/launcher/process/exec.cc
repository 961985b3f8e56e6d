#include "launcher/process/exec.h"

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
#include "launcher/process/family.h"

// glibc's clone under its other name. The sanitizers intercept `clone` and `vfork`, and take both for a fork.
extern "C" int __clone(int (*body)(void*), void* stack, int flags, void* argument, ...);

namespace halyard::launcher {
namespace {

struct Child {
  ExecRequest* request;
  pid_t parent;
  std::atomic<pid_t> borrowing;  // the kernel zeroes this when the child lets go of our memory
  alignas(16) char stack[16 * kKiB];
};

// Only raw system calls: the C library's and the sanitizers' state is the launcher's. So is errno, which keeps its
// meaning only because calls seldom fail. All signals arrive blocked, and stay so until the launcher's handlers are
// gone.
__attribute__((no_sanitize("address", "thread", "undefined"))) int become_rank(void* argument) {
  const Child& child = *static_cast<Child*>(argument);
  ExecRequest& request = *child.request;
  // close_range copies only the descriptors that it leaves open. Before Linux 5.9 they must all be copied.
  if (syscall(SYS_close_range, request.first_unwanted, ~0U, CLOSE_RANGE_UNSHARE) != 0 &&
      syscall(SYS_unshare, CLONE_FILES) != 0) {
    request.error = errno;
    return 1;
  }
  syscall(SYS_setpgid, 0, 0);
  syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
  if (syscall(SYS_getppid) != child.parent) return 1;
  for (int target = 0; target < 3; ++target)
    if (request.standard[target] != target) syscall(SYS_dup3, request.standard[target], target, 0);
  for (const int descriptor : request.inherited) syscall(SYS_fcntl, descriptor, F_SETFD, 0);
  if (request.cores) syscall(SYS_sched_setaffinity, 0, sizeof(cpu_set_t), request.cores);
  syscall(SYS_prlimit64, 0, RLIMIT_NOFILE, request.descriptor_limit, nullptr);
  const rlimit mark{request.mark, RLIM_INFINITY};
  if (request.mark != RLIM_INFINITY) syscall(SYS_prlimit64, 0, kMarkedLimit, &mark, nullptr);

  static constexpr uint64_t kZeros[4]{};  // both the default action and the empty set
  for (int signal = 1; signal < 32; ++signal)
    if (signal != SIGKILL && signal != SIGSTOP) syscall(SYS_rt_sigaction, signal, kZeros, nullptr, sizeof(uint64_t));
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, kZeros, nullptr, sizeof(uint64_t));
  syscall(SYS_execve, request.program, request.arguments, request.environment);
  request.error = errno;
  return 1;
}

}  // namespace

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& string : strings) pointers.push_back(string.data());
  pointers.push_back(nullptr);
  return pointers;
}

// Like vfork, but the children share the table of descriptors too, and the parent waits for them all together.
void exec_all(std::span<ExecRequest> requests) {
  const auto children = std::make_unique<Child[]>(requests.size());
  const SignalsBlocked blocked;
  for (size_t i = 0; i < requests.size(); ++i) {
    Child& child = children[i];
    child.request = &requests[i];
    child.parent = getpid();
    child.borrowing = 1;
    requests[i].pid =
        __clone(become_rank, std::end(child.stack), CLONE_VM | CLONE_FILES | CLONE_CHILD_CLEARTID | SIGCHLD, &child,
                nullptr, nullptr, &child.borrowing);
    if (requests[i].pid < 0) requests[i].error = errno;
  }
  for (size_t i = 0; i < requests.size(); ++i) {
    while (requests[i].pid > 0 && children[i].borrowing != 0)
      syscall(SYS_futex, &children[i].borrowing, FUTEX_WAIT, 1, nullptr);
    if (requests[i].pid > 0 && requests[i].error != 0) waitpid(requests[i].pid, nullptr, 0);
  }
}

}  // namespace halyard::launcher
