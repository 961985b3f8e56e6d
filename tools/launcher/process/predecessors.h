// The programs of a rank's script that have loaded the library since its last member, and have not joined through this
// launcher. If one is killed, the next to join would take its place beside the other ranks' copies of it. And if none
// follows, the script may hide its failure.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "base/handles.h"

namespace halyard::launcher {

class Predecessors {
 public:
  struct Failure {
    std::optional<int> exit_status;  // empty if it was killed
  };

  void on_loaded(pid_t pid, Fd pidfd, bool is_in_a_pipeline);
  void on_entering_init(pid_t pid);
  void on_exiting(pid_t pid, int exit_status);
  void forget(pid_t pid);
  // `member` is joining. Those that still run beside it are its helpers, and are forgotten.
  bool was_any_killed_before(pid_t member);

  // For a script that has exited with 0. A program that never came to halyard_init may be a mere tool, whose status is
  // the script's affair, and so is its end by `timeout` once the rank's own program has come there. But such a status
  // counts if a pipeline has dropped it, or if it is the last of a script in which no program came there.
  std::optional<Failure> failure();
  bool has_failed_for_good() { return judge_the_ended(), failure_.has_value(); }  // whatever the script runs next
  bool is_any_left_running();

 private:
  struct Program {
    pid_t pid;
    Fd pidfd;
    bool is_in_a_pipeline = false;
    bool has_entered_init = false;
    std::optional<int> exit_status{};  // by its own word
  };

  void judge_the_ended();
  void judge(const Program& program);

  std::vector<Program> programs_;
  bool was_any_killed_ = false;
  bool has_any_entered_init_ = false;
  std::optional<Failure> failure_;  // the first that counts, whatever follows
  int latest_status_ = 0;
};

}  // namespace halyard::launcher
