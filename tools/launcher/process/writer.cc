#include "launcher/process/writer.h"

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

Writer::Writer() : thread_(start_thread("halyard-output", [state = state_] { run(*state); })) {}

Writer::~Writer() {
  const std::lock_guard lock(state_->mutex);
  state_->closing = true;
  state_->changed.notify_one();
  if (state_->queued_bytes > 0) thread_.detach();
}

void Writer::write(Stream stream, std::string_view text) {
  const std::lock_guard lock(state_->mutex);
  auto& queue = state_->queue;
  if (queue.empty() || queue.back().first != stream) queue.emplace_back(stream, "");
  queue.back().second += text;
  state_->queued_bytes += text.size();
  state_->changed.notify_one();
}

size_t Writer::backlog() {
  const std::lock_guard lock(state_->mutex);
  return state_->queued_bytes;
}

int Writer::error() {
  const std::lock_guard lock(state_->mutex);
  return state_->error;
}

uint64_t Writer::lost_until() {
  const std::lock_guard lock(state_->mutex);
  return state_->lost_until;
}

void Writer::run(State& state) {
  uint64_t taken = 0;
  std::unique_lock lock(state.mutex);
  while (true) {
    state.changed.wait(lock, [&] { return state.closing || !state.queue.empty(); });
    if (state.closing) return;
    const auto [stream, text] = std::move(state.queue.front());
    state.queue.pop_front();
    lock.unlock();
    const int error = write_all(static_cast<int>(stream), text);
    lock.lock();
    state.queued_bytes -= text.size();
    taken += text.size();
    if (error == 0) continue;
    state.error = error;
    state.lost_until = taken;
  }
}

}  // namespace halyard::launcher
