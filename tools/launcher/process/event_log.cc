#include "launcher/process/event_log.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include "base/private_files.h"
#include "base/time.h"
#include "bootstrap/sources.h"
#include "launcher/core/descriptors.h"
#include "launcher/process/thresholds.h"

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

Fd open_event_log(const std::string& path) try {
  return open_by_own_links(path, O_WRONLY | O_CREAT | O_APPEND | O_NONBLOCK);
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot open the event log {}: {}", path, error.what());
}

}  // namespace

EventLog::EventLog(const std::string& path) {
  if (path.empty()) return;
  file_ = out_of_new_ranks_reach(open_event_log(path));
  writer_ = start_thread("halyard-events", [this] { write_lines(); });
}

void EventLog::close() {
  std::unique_lock lock(mutex_);
  closing_ = true;
  changed_.notify_one();
  lock.unlock();
  if (writer_.joinable()) writer_.join();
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

// A slow reader is waited for, but holds up the launcher's exit only while it reads.
bool EventLog::write_line(std::string_view line) {
  while (!line.empty() && !has_no_reader_) {
    const ssize_t count = write(file_.get(), line.data(), line.size());
    if (count > 0) {
      line.remove_prefix(count);
      is_torn_ = !line.empty();
    } else if (count == 0 || errno != EAGAIN) {
      return false;
    } else {
      const bool is_last_try = closing_;
      has_no_reader_ = !await_socket(file_.get(), POLLOUT, now() + kTimeForLastOutput) && is_last_try;
    }
  }
  return line.empty();
}

// A line that cannot be written is lost, since a full disk must not stop the job.
void EventLog::write_lines() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return closing_ || !unwritten_.empty(); });
    if (unwritten_.empty()) return;
    const std::string line = std::move(unwritten_.front());
    unwritten_.pop_front();
    lock.unlock();
    if ((is_torn_ && !write_line("\n")) || !write_line(line)) has_lost_ = true;
    lock.lock();
  }
}

}  // namespace halyard::launcher
