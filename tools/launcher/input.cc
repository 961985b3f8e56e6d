#include "launcher/input.h"

#include <poll.h>
#include <sys/stat.h>

#include <cerrno>
#include <climits>
#include <tuple>

#include "launcher/thresholds.h"

namespace halyard::launcher {

Input::Input(Loop& loop, const JobOptions& options) : loop_(loop), options_(options), pause_(loop) {
  if (struct stat facts{}; fstat(STDIN_FILENO, &facts) == 0 && S_ISREG(facts.st_mode))
    file_offset_ = lseek(STDIN_FILENO, 0, SEEK_CUR);
}

int Input::open_for_rank_0() {
  if (!copy_.empty() && !is_original_) {
    copy_file_ = make_memory_file("halyard-input", copy_.size());
    if (pwrite(copy_file_.get(), copy_.data(), copy_.size(), 0) != std::ssize(copy_)) fail_errno("copy the input");
    return copy_file_.get();
  }
  if (file_offset_) lseek(STDIN_FILENO, *file_offset_, SEEK_SET);
  if (!relay_ && isatty(STDIN_FILENO)) {
    Fd& pipe = relay_.emplace().write;
    watch_.emplace(loop_, STDIN_FILENO, [this, &pipe] { relay(pipe); });
  }
  return relay_ ? relay_->read.get() : STDIN_FILENO;
}

Bytes Input::make_copy() {
  is_original_ = true;
  struct stat facts {};
  if (!file_offset_ || options_.restarts == 0 || fstat(STDIN_FILENO, &facts) != 0) return {};
  const off_t size = facts.st_size - *file_offset_;
  if (size <= 0 || static_cast<size_t>(size) > kMostInputCopied / options_.hosts) return {};
  Bytes bytes(size);
  if (pread(STDIN_FILENO, bytes.data(), bytes.size(), *file_offset_) != size) return {};
  return bytes;
}

void Input::relay(Fd& pipe) {
  const pid_t foreground = tcgetpgrp(STDIN_FILENO);
  pollfd ready[]{{.fd = pipe.get(), .events = POLLOUT}, {.fd = STDIN_FILENO, .events = POLLIN}};
  // In the background, a read would stop the launcher. And it must not block on either end.
  if ((foreground > 0 && foreground != getpgrp()) || poll(ready, 2, 0) < 2) {
    watch_.reset();
    pause_.set(100ms, [this, &pipe] { watch_.emplace(loop_, STDIN_FILENO, [this, &pipe] { relay(pipe); }); });
    return;
  }
  char typed[PIPE_BUF];
  const ssize_t count = read(STDIN_FILENO, typed, sizeof typed);
  if (count > 0) {
    std::ignore = write(pipe.get(), typed, count);
  } else if (count == 0 || errno != EAGAIN) {
    watch_.reset();
    pipe = {};
  }
}

}  // namespace halyard::launcher
