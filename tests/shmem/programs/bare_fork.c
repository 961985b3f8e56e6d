/* A child that is made without fork's handlers has its own static variables. */
#define _GNU_SOURCE
#include <signal.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include "shmem/check.h"

#if !__GLIBC_PREREQ(2, 34)
#define _Fork fork /* it has no such call */
#endif

static volatile int inherited = 1;

pid_t fork_in_library(void);

static pid_t make_child(void) {
#if defined(IN_LIBRARY)
  return fork_in_library();
#elif defined(BY_SYSTEM_CALL)
  return syscall(SYS_clone, SIGCHLD, 0, 0, 0, 0);
#elif defined(BY_INSTRUCTION)
  long result = SYS_fork;
  __asm__ volatile("syscall" : "+a"(result) : : "rcx", "r11", "memory");
  return result;
#else
  return _Fork();
#endif
}

int main(void) {
  int status = -1;
  shmem_init();
  const pid_t child = make_child();
  if (child == 0) _exit(inherited++ - 1);
  CHECK(waitpid(child, &status, 0) == child && status == 0 && inherited == 1);
  shmem_finalize();
}
