// The processes of a wrapper through which a program's standard output passes, as in `./solve | grep -v DEBUG`. What
// one of them holds back is lost with its machine, though the step that printed it has been saved.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "launcher/process/family.h"

namespace halyard::launcher {

class OutputFilters {
 public:
  // For a member that is joining. `end` is the pipe that the launcher reads.
  OutputFilters(ProcessTree& tree, const Family& family, pid_t member, ino_t end);

  // The name of one that has been given output since then, and is not known to pass each line on at once.
  std::optional<std::string> holder() const;
  void begin_round();
  // Whether the others have passed on what the program had printed before that.
  bool have_passed_on();

 private:
  struct Filter {
    pid_t pid = 0;
    uint64_t read_at_joining = 0;
    uint64_t read_at_round = 0;
  };

  std::vector<Filter> filters_;  // in the order of the flow
  size_t passed_ = 0;            // in this round
};

}  // namespace halyard::launcher
