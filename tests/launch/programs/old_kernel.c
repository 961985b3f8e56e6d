// usage: launch_old_kernel COMMAND...
// Runs a command, and all that it starts, with the calls that Linux 4.18 lacks refused as they are there.
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { kFirstNewCall = 424, kFirstNewAdvice = 20, kAddSeals = 1033, kSealFutureWrite = 0x10 };

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define UNLESS(test, value, skipped) BPF_JUMP(BPF_JMP | (test) | BPF_K, value, 0, skipped)
#define REFUSE(error) BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | (error))
#define ALLOW BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)

int main(int count, char** arguments) {
  // clang-format off
  struct sock_filter rules[] = {
      LOAD(nr),
      UNLESS(BPF_JGE, kFirstNewCall, 1), REFUSE(ENOSYS),
      UNLESS(BPF_JEQ, SYS_userfaultfd, 1), REFUSE(EINVAL),  // for the flag that makes it need no privilege
      UNLESS(BPF_JEQ, SYS_madvise, 4), LOAD(args[2]), UNLESS(BPF_JGE, kFirstNewAdvice, 1), REFUSE(EINVAL), ALLOW,
      UNLESS(BPF_JEQ, SYS_fcntl, 5), LOAD(args[1]), UNLESS(BPF_JEQ, kAddSeals, 3),
          LOAD(args[2]), UNLESS(BPF_JSET, kSealFutureWrite, 1), REFUSE(EINVAL),
      ALLOW};
  // clang-format on
  const struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
  if (count > 1 && prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0)
    execvp(arguments[1], arguments + 1);
  perror("launch_old_kernel");
  return 2;
}
