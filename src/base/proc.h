// What /proc says about a process, and about this machine.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace halyard {

struct KernelStatus {
  std::string name;
  char state = 0;  // of the main thread, as ps gives it
  pid_t parent = 0;
  Duration cpu{};
  uint64_t start_ticks = 0;  // when it started, in clock ticks since boot
  bool has_terminal = false;
  Duration reaped_cpu{};  // of the descendants that have been waited for
};

// The start of /proc/PID/NAME. Empty if the process has gone, or the file cannot be read.
std::string read_proc_file(pid_t pid, const char* name);

// From /proc/PID/stat, which a process has until it has been reaped. Nothing if that cannot be read.
std::optional<KernelStatus> kernel_status_of(pid_t pid);

// The entries of a folder of /proc whose names are numbers: processes, threads or descriptors.
std::vector<int> numbers_in_folder(const char* path);

std::string host_name();

// The id of the mount that holds the path. Throws std::system_error if it cannot be had.
uint64_t mount_id_of(const char* path);

// Empty if the process has gone.
std::vector<pid_t> threads_of(pid_t pid);
// Those of its `threads` that are not the library's, nor the kernel's.
std::vector<pid_t> program_threads_among(pid_t pid, std::vector<pid_t> threads);
// ThreadSanitizer starts a thread of its own, which passes for one of the program's.
#ifdef __SANITIZE_THREAD__
constexpr size_t kSanitizerThreads = 1;
#else
constexpr size_t kSanitizerThreads = 0;
#endif
// It can be wrong while threads come and go. program_threads.h has what is certain.
size_t count_program_threads(pid_t pid);

struct ThreadTimes {
  Duration ran{};
  Duration waited{};  // for a core
};
// Nothing if the thread has gone, or the kernel keeps no such statistics.
std::optional<ThreadTimes> times_of(pid_t thread);

std::vector<pid_t> children_of(pid_t pid);
// The processor time of all that the process has started, whether they still run or have been waited for.
Duration cpu_of_descendants(pid_t pid);

// The signal that has killed the process, while the kernel is writing its core dump. Otherwise 0.
int signal_being_dumped(pid_t pid);

// The bytes that this process and its children could still take before the kernel killed one of them.
uint64_t free_memory();

// Whether this process runs under Valgrind, whose older versions print a warning for each system call that they lack.
bool is_under_valgrind();

}  // namespace halyard
