#include "checkpoint/other_writers.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <ctime>
#include <thread>

#include "base/callers.h"
#include "base/program_threads.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {
namespace {

// The thread's own clock, as Linux numbers it, is exact. /proc is up to a tick behind.
Duration time_run_by(pid_t thread) {
  timespec time{};
  clock_gettime(static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3 | 6), &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

std::string bytes_written_by(pid_t thread) {
  const std::string text = read_proc_file(thread, ("task/" + std::to_string(thread) + "/io").c_str());
  const size_t at = std::min(text.find("wchar"), text.size());
  return text.substr(at, text.find('\n', at) - at);
}

}  // namespace

bool do_other_threads_rest() {
  // The library's own threads come and go.
  for (int look = 0; look < 10 && !program_threads(); ++look) std::this_thread::yield();
  if (has_one_program_thread()) return true;
  const auto look = [] {
    std::map<pid_t, uint64_t> parked;
    for (const pid_t thread : program_threads().value_or(std::vector<pid_t>())) {
      const std::optional<uint64_t> switches = thread == gettid() ? 0 : switches_if_parked(thread);
      // The library's threads may wake one that is inside a call.
      if (!switches || (thread != gettid() && is_inside_a_call(thread))) return decltype(parked)();
      parked[thread] = *switches;
    }
    return parked;
  };
  const auto first = look();
  return !first.empty() && look() == first;
}

// A thread that has had no core may be one of the library's that is yet to be named, or be about to park.
bool do_other_threads_come_to_rest() {
  static std::atomic<Time> next_wait;
  if (do_other_threads_rest()) return true;
  const Time start = now();
  const bool waits = start >= next_wait.load();
  PossibleWriters others(std::set{-1});  // one that is blocked in a write has had a core
  for (bool is_last_look = false; !is_last_look;) {
    std::this_thread::sleep_for(kLongestBufferedWrite);
    is_last_look =
        now() - start >= 5 * kFlushTimeout || ((!waits || now() - start >= kWaitForRest) && others.are_ruled_out());
    if (do_other_threads_rest()) return true;
  }
  if (waits) next_wait = now() + 100 * kWaitForRest;
  return false;
}

PossibleWriters::PossibleWriters(std::set<int> descriptors) : descriptors_(std::move(descriptors)) {
  for (const pid_t thread : program_threads_among(getpid(), threads_of(getpid()))) {
    if (thread == gettid()) continue;
    written_at_first_[thread] = bytes_written_by(thread);
    ran_at_first_[thread] = time_run_by(thread);
  }
}

bool PossibleWriters::has_any_written() const {
  return std::ranges::any_of(written_at_first_,
                             [](const auto& each) { return bytes_written_by(each.first) != each.second; });
}

bool PossibleWriters::are_ruled_out() {
  std::erase_if(ran_at_first_, [this](const auto& each) { return is_ruled_out(each.first, each.second); });
  return ran_at_first_.empty();
}

// The file has the number of the call in which the thread is blocked, and then its arguments. It has -1 in a page
// fault, and for a first thread that has ended.
bool PossibleWriters::is_ruled_out(pid_t thread, Duration ran_before) {
  const std::string call = read_proc_file(thread, "syscall");
  if (call.starts_with("running")) return time_run_by(thread) - ran_before >= kLongestBufferedWrite;
  char* arguments = nullptr;
  const long number = std::strtol(call.c_str(), &arguments, 10);
  if (number < 0) return read_proc_file(thread, "status").find("\nState:\tZ") != std::string::npos;
  if (number != SYS_write && number != SYS_writev) return true;
  const auto descriptor = static_cast<int>(std::strtol(arguments, &arguments, 0));
  being_written_.insert(std::strtoull(arguments, nullptr, 0));
  return !descriptors_.empty() && !descriptors_.contains(descriptor);
}

}  // namespace halyard::checkpoint
