// The programs of a rank's script that have not loaded the library, as Python has not until `import halyard`. In
// `./a x; ./a y`, one that is killed by then would leave its place among the other ranks' first runs to its second.
// Only the script is told of that, so the launcher looks for them from time to time.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

#include "base/handles.h"

namespace halyard::launcher {

class UnannouncedPrograms {
 public:
  // `wrapper` is the launcher's child, and no program of the rank is in a job.
  void look(pid_t wrapper);
  // `member` is joining. A script may kill any other program, but an earlier run of this one has been lost.
  bool was_earlier_run_killed(pid_t member);

 private:
  struct Program {
    Fd pidfd;
    std::string name;
  };

  void look_below(pid_t parent, const std::string& its_name, int depth);
  void judge_the_ended();

  std::map<pid_t, Program> programs_;
  std::set<std::string> killed_;
};

}  // namespace halyard::launcher
