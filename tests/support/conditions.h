// Waiting for a condition, in place of a fixed sleep. None of these has a deadline: the test's own ends a hang.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <fstream>
#include <functional>
#include <string>
#include <thread>

namespace halyard::test {

inline void await_that(const std::function<bool()>& holds) {
  while (!holds()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

// Whether the kernel's letter for the thread's state is one of `states`, or the thread has exited.
inline bool is_in_state(const std::filesystem::path& thread, std::string states) {
  std::string line;
  std::getline(std::ifstream(thread / "stat"), line);
  return line.empty() || (states + "ZX").find(line.at(line.rfind(')') + 2)) != std::string::npos;
}

// Returns when a signal has stopped every thread of the process.
inline void await_stopped(pid_t process) {
  await_that([&] {
    std::error_code exited;
    for (std::filesystem::directory_iterator thread("/proc/" + std::to_string(process) + "/task", exited), end;
         !exited && thread != end; thread.increment(exited))
      if (!is_in_state(*thread, "T")) return false;
    return true;
  });
}

// Returns when the thread is asleep. A process's id names its main thread. The caller must know which call the thread
// can be asleep in.
inline void await_asleep(pid_t thread) {
  await_that([&] { return is_in_state("/proc/" + std::to_string(thread) + "/task/" + std::to_string(thread), "S"); });
}

}  // namespace halyard::test
