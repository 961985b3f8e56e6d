#define _GNU_SOURCE
#include <unistd.h>

#if !__GLIBC_PREREQ(2, 34)
#define _Fork fork /* it has no such call */
#endif

__attribute__((visibility("default"))) pid_t fork_in_library(void) { return _Fork(); }
