#include "launcher/process/writer.h"

#include <poll.h>
#include <sys/stat.h>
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

// Likewise. Some file systems have no sync to give.
int sync_standard_output() {
  struct stat facts {};
  if (fstat(STDOUT_FILENO, &facts) != 0 || !S_ISREG(facts.st_mode)) return 0;
  return fdatasync(STDOUT_FILENO) == 0 || errno == EINVAL ? 0 : errno;
}

}  // namespace

Writer::Writer() : thread_(start_thread("halyard-output", [state = state_] { run(*state); })) {}

Writer::~Writer() {
  const std::lock_guard lock(state_->mutex);
  state_->closing = true;
  state_->changed.notify_one();
  if (state_->queued_bytes > 0 || state_->synced < state_->to_sync) thread_.detach();
}

void Writer::write(Stream stream, std::string_view text) {
  const std::lock_guard lock(state_->mutex);
  auto& queue = state_->queue;
  if (queue.empty() || queue.back().first != stream) queue.emplace_back(stream, "");
  queue.back().second += text;
  state_->queued_bytes += text.size();
  state_->changed.notify_one();
}

void Writer::sync() {
  const std::lock_guard lock(state_->mutex);
  state_->to_sync = state_->taken + state_->queued_bytes;
  state_->changed.notify_one();
}

uint64_t Writer::synced_until() {
  const std::lock_guard lock(state_->mutex);
  return state_->synced;
}

size_t Writer::backlog() {
  const std::lock_guard lock(state_->mutex);
  return state_->queued_bytes;
}

int Writer::error() {
  const std::lock_guard lock(state_->mutex);
  return state_->error;
}

uint64_t Writer::lost_until(Stream stream) {
  const std::lock_guard lock(state_->mutex);
  return state_->lost_until[stream];
}

// Each pass writes what was queued when it began, so that output which never pauses puts off no sync.
void Writer::run(State& state) {
  std::unique_lock lock(state.mutex);
  const auto unlocked = [&](const auto& work) {
    lock.unlock();
    const int error = work();
    lock.lock();
    return error;
  };
  while (true) {
    state.changed.wait(lock, [&] { return state.closing || !state.queue.empty() || state.synced < state.to_sync; });
    for (const auto& piece : std::exchange(state.queue, {})) {
      if (state.closing) return;
      const int error = unlocked([&] { return write_all(static_cast<int>(piece.first), piece.second); });
      state.queued_bytes -= piece.second.size();
      state.taken += piece.second.size();
      state.has_unsynced_results |= piece.first == Stream::kOut;
      state.note(piece.first, error);
    }
    if (state.closing) return;
    if (state.synced >= state.to_sync) continue;
    if (std::exchange(state.has_unsynced_results, false)) state.note(Stream::kOut, unlocked(sync_standard_output));
    state.synced = state.taken;
  }
}

}  // namespace halyard::launcher
