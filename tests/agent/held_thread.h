#pragma once

#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <csignal>

#include "agent/forked_job.h"

namespace halyard::test {

// Stops one thread of another process for as long as it lives, as if that thread got no processor time. It is false if
// tracing is not allowed.
class HeldThread {
 public:
  explicit HeldThread(pid_t thread)
      : thread_(thread),
        held_(ptrace(PTRACE_SEIZE, thread, 0, 0) == 0 && ptrace(PTRACE_INTERRUPT, thread, 0, 0) == 0 &&
              waitpid(thread, nullptr, __WALL) == thread) {}
  HeldThread(pid_t process, const std::string& name) : HeldThread(thread_named(process, name)) {}
  HeldThread(const HeldThread&) = delete;
  // If the process has exited meanwhile, its parent can wait for it only once the tracer has waited for this thread.
  ~HeldThread() {
    if (held_ && ptrace(PTRACE_DETACH, thread_, 0, 0) != 0) waitpid(thread_, nullptr, __WALL);
  }
  explicit operator bool() const { return held_; }

  // In a rank whose threads another rank will hold.
  static void allow() { prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY); }
  static bool is_possible() {
    const pid_t child = fork();
    if (child == 0) pause(), _exit(0);
    const bool possible = static_cast<bool>(HeldThread(child));
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    return possible;
  }

 private:
  // A new thread may not have its name yet.
  static pid_t thread_named(pid_t process, const std::string& wanted) {
    for (;; std::this_thread::sleep_for(1ms)) {
      for (const auto& thread : std::filesystem::directory_iterator("/proc/" + std::to_string(process) + "/task")) {
        std::string name;
        if (std::ifstream(thread.path() / "comm") >> name; name == wanted) return std::stoi(thread.path().filename());
      }
    }
  }

  pid_t thread_;
  bool held_;
};

}  // namespace halyard::test
