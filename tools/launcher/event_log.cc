#include "launcher/event_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <tuple>

#include "base/time.h"

namespace halyard::launcher {

EventLog::EventLog(const std::string& path) {
  if (path.empty()) return;
  file_ = Fd::checked(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC, 0666),
                      fmt::format("open the event log {}", path).c_str());
}

// A line that cannot be written is lost, since a full disk or pipe must not stop the job.
void EventLog::append(std::string_view event) {
  const std::string line = fmt::format("{:.3f} {}\n", unix_now(), event);
  std::ignore = write(file_.get(), line.data(), line.size());
}

}  // namespace halyard::launcher
