#include "launcher/writer.h"

#include <poll.h>
#include <unistd.h>

#include <cerrno>

namespace halyard::launcher {
namespace {

// Returns zero or an errno.
int write_all(int descriptor, std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = ::write(descriptor, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (errno == EAGAIN) {
      pollfd writable{.fd = descriptor, .events = POLLOUT};
      poll(&writable, 1, -1);
    } else if (errno != EINTR) {
      return errno;
    }
  }
  return 0;
}

}  // namespace

Writer::Writer() : thread_(start_thread("halyard-output", [this] { run(); })) {}

Writer::~Writer() {
  const std::lock_guard lock(mutex_);
  closing_ = true;
  changed_.notify_one();
}

void Writer::write(Stream stream, std::string_view text) {
  const std::lock_guard lock(mutex_);
  if (queue_.empty() || queue_.back().first != stream) queue_.emplace_back(stream, "");
  queue_.back().second += text;
  queued_bytes_ += text.size();
  changed_.notify_one();
}

size_t Writer::backlog() {
  const std::lock_guard lock(mutex_);
  return queued_bytes_;
}

int Writer::error() {
  const std::lock_guard lock(mutex_);
  return error_;
}

void Writer::run() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [&] { return closing_ || !queue_.empty(); });
    if (queue_.empty()) return;
    const auto [stream, text] = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    const int error = write_all(static_cast<int>(stream), text);
    lock.lock();
    queued_bytes_ -= text.size();
    if (error != 0) error_ = error;
  }
}

}  // namespace halyard::launcher
