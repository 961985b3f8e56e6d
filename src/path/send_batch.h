// Flushes several paths with one system call, through io_uring. A send can wake a thread that then preempts the sender,
// such as that of a user-space tunnel; with a batch that happens once and not for each path. A path that the batch does
// not flush stays dirty, and the caller flushes it in the ordinary way.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "path/path.h"

namespace halyard {

class SendBatch {
 public:
  explicit SendBatch(bool allowed);
  ~SendBatch();

  // Why this process cannot use io_uring; empty if it can.
  static std::string refusal();

  // Each path must be dirty, and be listed only once. Returns how many it flushed.
  size_t submit(std::span<Path* const> paths);

 private:
  class Ring;

  std::unique_ptr<Ring> ring_;  // made on first use
  bool possible_;
};

}  // namespace halyard
