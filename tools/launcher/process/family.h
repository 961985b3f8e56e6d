// All that a rank has started. Its process group does not hold that: `timeout` and `setsid` make groups of their own.
// So each rank has a *mark*, which its descendants inherit whatever they do to their environment and descriptors.
#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <map>
#include <optional>
#include <vector>

namespace halyard::launcher {

// The mark is the soft value of this limit, which Linux does not enforce.
constexpr auto kMarkedLimit = RLIMIT_LOCKS;
rlim_t new_mark();

struct Family {
  pid_t group = 0;  // the rank's own; zero once its id may be another's
  rlim_t mark = RLIM_INFINITY;
};

// One reading of /proc, which is made when it is first needed, and serves for any number of ranks.
class ProcessTree {
 public:
  // Sends it to every process of the family, and perhaps twice.
  void signal(const Family& family, int number);
  // Sends it once to `top`, and to those of its descendants that are in its process group.
  void signal_from(pid_t top, const Family& family, int number);
  // Sends it once to each process of the group that has a handler, and as above to `member`, or if there is none to
  // their descendants. Returns false if that is nobody.
  bool notify(pid_t member, const Family& family, int number);
  bool is_group_running(const Family& family);
  const std::vector<pid_t>& processes_of(const Family& family);
  void forget() { marked_.reset(); }

 private:
  std::vector<pid_t> tree_from(pid_t top, const Family& family);

  std::optional<std::map<rlim_t, std::vector<pid_t>>> marked_;
};

// Stops the program's threads for good, and returns true if the library's run on, so that the other ranks find no
// failure. A process that may not be traced, or has a debugger, is stopped whole.
bool freeze_program(pid_t process);

}  // namespace halyard::launcher
