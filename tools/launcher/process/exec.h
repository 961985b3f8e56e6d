// Starting many processes at once, at a cost that does not grow with the launcher's memory or its descriptors.
#pragma once

#include <sched.h>
#include <sys/resource.h>

#include <span>
#include <string>
#include <vector>

namespace halyard::launcher {

// Everything that a child needs, worked out beforehand, since it borrows the launcher's memory until it execs. The
// child leads a process group of its own, and dies if the calling thread does.
struct ExecRequest {
  const char* program = nullptr;
  char* const* arguments = nullptr;
  char* const* environment = nullptr;
  int standard[3]{};
  int inherited[2]{};
  int first_unwanted = 0;            // the child closes every descriptor from this one up
  const cpu_set_t* cores = nullptr;  // null for all
  const rlimit* descriptor_limit = nullptr;
  rlim_t mark = RLIM_INFINITY;  // of its Family, if it is to have one

  // The result.
  pid_t pid = 0;
  int error = 0;  // an errno; the process is then gone
};

// As execve takes them, with a null at the end.
std::vector<char*> pointers_to(std::vector<std::string>& strings);

// Returns once each child has execed or failed.
void exec_all(std::span<ExecRequest> requests);

}  // namespace halyard::launcher
