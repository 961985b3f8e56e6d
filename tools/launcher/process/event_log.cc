#include "launcher/process/event_log.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/time.h"
#include "launcher/core/descriptors.h"

namespace halyard::launcher {
namespace {

// About 100 MB. Beyond it the oldest go, since the last say how the job ended.
constexpr size_t kMostUnwrittenLines = 1'000'000;

// A new rank gets a copy of each lower descriptor than its own, and to close one of a file can wait for its server.
Fd out_of_new_ranks_reach(Fd file) {
  const auto lowest = static_cast<int>(std::min<size_t>(descriptor_limit() - 1, 1 << 16));
  Fd moved(fcntl(file.get(), F_DUPFD_CLOEXEC, lowest));
  return moved ? std::move(moved) : std::move(file);
}

}  // namespace

EventLog::EventLog(const std::string& path) {
  if (path.empty()) return;
  file_ = out_of_new_ranks_reach(
      Fd::checked(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK | O_CLOEXEC, 0666),
                  fmt::format("open the event log {}", path).c_str()));
  writer_ = start_thread("halyard-events", [this] { write_lines(); });
}

EventLog::~EventLog() {
  const std::lock_guard lock(mutex_);
  closing_ = true;
  changed_.notify_one();
}

void EventLog::append(std::string_view event) {
  const std::lock_guard lock(mutex_);
  if (unwritten_.size() == kMostUnwrittenLines) {
    unwritten_.pop_front();
    has_lost_ = true;
  }
  unwritten_.push_back(fmt::format("{:.3f} {}\n", unix_now(), event));
  changed_.notify_one();
}

// A line that cannot be written is lost, since a full disk or pipe must not stop the job.
void EventLog::write_lines() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return closing_ || !unwritten_.empty(); });
    if (unwritten_.empty()) return;
    const std::string line = std::move(unwritten_.front());
    unwritten_.pop_front();
    lock.unlock();
    if (write(file_.get(), line.data(), line.size()) != std::ssize(line)) has_lost_ = true;
    lock.lock();
  }
}

}  // namespace halyard::launcher
