#include "checkpoint/other_writers.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <ctime>
#include <map>
#include <thread>

#include "base/callers.h"
#include "base/program_threads.h"
#include "checkpoint/loaded_code.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {
namespace {

// The thread's own clock, as Linux numbers it, is exact. /proc is up to a tick behind.
Duration time_run_by(pid_t thread) {
  timespec time{};
  clock_gettime(static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3 | 6), &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Such a thread waits for the network, and runs none of the program's code.
bool serves_mpi(pid_t thread) {
  constexpr std::array kLibraries{"libopen-pal.", "libopen-rte.", "libpmix.", "libucs.", "libfabric."};
  const std::string library = library_in_which_began(thread);
  return std::ranges::any_of(kLibraries, [&](const char* name) { return library.starts_with(name); });
}

bool do_other_threads_rest() {
  // The library's own threads come and go.
  for (int look = 0; look < 10 && !program_threads(); ++look) std::this_thread::yield();
  if (has_one_program_thread()) return true;
  const auto look = [] {
    std::map<pid_t, uint64_t> parked;
    for (const pid_t thread : program_threads().value_or(std::vector<pid_t>())) {
      const std::optional<uint64_t> switches = thread == gettid() ? 0 : switches_if_parked(thread);
      if (!switches && serves_mpi(thread)) continue;
      // The library's threads may wake one that is inside a call.
      if (!switches || (thread != gettid() && is_inside_a_call(thread))) return decltype(parked)();
      parked[thread] = *switches;
    }
    return parked;
  };
  const auto first = look();
  return !first.empty() && look() == first;
}

// One that has had no core may be the library's and yet to be named, or be about to park. Fortran's parks once its
// asynchronous writes are done. The file has -1 in a page fault, and for a first thread that has ended.
bool may_soon_rest(pid_t thread, Duration ran_before) {
  if (library_in_which_began(thread).starts_with("libgfortran")) return !switches_if_parked(thread);
  const std::string call = read_proc_file(thread, "syscall");
  if (call.starts_with("running")) return time_run_by(thread) - ran_before < kTimeToPark;
  return call.starts_with("-1") && read_proc_file(thread, "status").find("\nState:\tZ") == std::string::npos;
}

}  // namespace

bool do_other_threads_come_to_rest() {
  static std::atomic<Time> next_wait;
  if (do_other_threads_rest()) return true;
  const Time start = now();
  const bool waits = start >= next_wait.load();
  std::map<pid_t, Duration> awaited;
  for (const pid_t thread : program_threads_among(getpid(), threads_of(getpid())))
    if (thread != gettid()) awaited[thread] = time_run_by(thread);
  for (bool is_last_look = false; !is_last_look;) {
    std::this_thread::sleep_for(kTimeToPark);
    if (!waits || now() - start >= kWaitForRest) {
      std::erase_if(awaited, [](const auto& each) { return !may_soon_rest(each.first, each.second); });
      is_last_look = awaited.empty() || now() - start >= 5 * kFlushTimeout;
    }
    if (do_other_threads_rest()) return true;
  }
  if (waits) next_wait = now() + 100 * kWaitForRest;
  return false;
}

}  // namespace halyard::checkpoint
