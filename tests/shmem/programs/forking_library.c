#define _GNU_SOURCE
#include <unistd.h>

__attribute__((visibility("default"))) pid_t fork_in_library(void) { return _Fork(); }
