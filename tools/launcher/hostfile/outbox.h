// Bytes on their way into a pipe or a socket that may be full, and must not hold up the loop.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <string>

#include "launcher/core/loop.h"

namespace halyard::launcher::hostfile {

class Outbox {
 public:
  Outbox(Loop& loop, Fd end) : loop_(loop) { open(std::move(end)); }

  // Nothing may be waiting for an earlier end.
  void open(Fd end) {
    end_ = std::move(end);
    is_closing_ = false;
    if (end_) fcntl(end_.get(), F_SETFL, O_NONBLOCK);
  }

  // What the reader is no longer there for is dropped.
  void send(std::string_view bytes) {
    if (!end_) return;
    waiting_ += bytes;
    flush();
  }
  // The reader sees the end once it has had the rest.
  void close() {
    is_closing_ = true;
    flush();
  }
  uint64_t taken() const { return taken_; }
  bool is_empty() const { return waiting_.empty(); }

 private:
  void flush() {
    const ssize_t count = waiting_.empty() ? 0 : write(end_.get(), waiting_.data(), waiting_.size());
    if (count < 0 && errno != EAGAIN) waiting_.clear();
    if (count > 0) waiting_.erase(0, count), taken_ += count;
    if (!waiting_.empty() && !watch_) watch_.emplace(loop_, end_.get(), [this] { flush(); }).await(EPOLLOUT);
    if (!waiting_.empty()) return;
    watch_.reset();
    if (is_closing_) end_ = {};
  }

  Loop& loop_;
  Fd end_;
  std::optional<FdWatch> watch_;
  std::string waiting_;
  uint64_t taken_ = 0;
  bool is_closing_ = false;
};

}  // namespace halyard::launcher::hostfile
