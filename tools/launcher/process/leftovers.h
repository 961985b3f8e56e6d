// The processes that a rank has left when it exits with 0. Some are still at its work, as a compressor is that reads
// its output. Others are servers or monitors, which never end. So the rank is not over while any is working, or while
// a *filter*, which has a pipe as its standard input, may yet do so. journal/what-counts-as-done.md has the reasons.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

#include "base/time.h"
#include "launcher/process/family.h"

namespace halyard::launcher {

class Leftovers {
 public:
  struct Terms {
    Duration grace{};     // for others that are working, and for a filter that is idle
    Duration patience{};  // for a filter that is not
    ino_t own_input = 0;  // the rank's, which makes no filter of those that have inherited it
  };
  enum class State : uint8_t { kAwaited, kOver, kUnfinished };

  // With `awaits_daemons`, those in other sessions count too, since one may be the rank's program. They are never
  // killed, and nor is any that has left the rank's group, unless it keeps a filter's input from ending.
  Leftovers(const Family& family, const Terms& terms, bool awaits_daemons, Time now)
      : family_(family),
        terms_(terms),
        awaits_daemons_(awaits_daemons),
        began_(now),
        worked_at_(now),
        looked_at_(now) {}

  // Unless it returns kAwaited, the caller is to kill the group.
  State look(ProcessTree& tree, Time now);
  Duration time_to_next_look() const;
  bool is_any_in_group() const { return is_any_in_group_; }  // at the latest look
  // Of one that is killed, or of the filter that is unfinished. It is empty if all have ended by themselves.
  const std::string& name() const { return name_; }

 private:
  struct Sighting {
    pid_t pid = 0;
    std::string name;
    bool is_in_group = false;
    bool is_daemon = false;
    ino_t input = 0;  // the pipes, if they are such
    ino_t output = 0;
    bool is_filter = false;
    bool is_working = false;
    bool has_unread_input = false;
  };

  std::vector<Sighting> sight(ProcessTree& tree, Time now);
  bool is_working(pid_t pid, bool is_filter, Duration since_last_look);
  State await_filters(const std::vector<Sighting>& all, Time now);

  const Family family_;
  const Terms terms_;
  const bool awaits_daemons_;
  const Time began_;
  Time worked_at_;
  Time looked_at_;
  bool are_only_filters_awaited_ = false;
  bool is_any_in_group_ = false;
  std::map<pid_t, Duration> times_used_;
  std::set<pid_t> filters_;  // with their descendants
  std::string name_;
};

}  // namespace halyard::launcher
