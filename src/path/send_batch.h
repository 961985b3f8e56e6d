// Flushes several paths with one system call, through io_uring. Where a send wakes someone who takes the sender's core,
// such as a tunnel, that then happens once and not for each. It only ever helps: a path that it leaves is still dirty.
#pragma once

#include <memory>
#include <span>

#include "path/path.h"

namespace halyard {

class SendBatch {
 public:
  explicit SendBatch(bool allowed);
  ~SendBatch();

  // Each must be dirty, and be listed once. Returns how many it flushed.
  size_t submit(std::span<Path* const> paths);

 private:
  class Ring;

  std::unique_ptr<Ring> ring_;  // made on first use
  bool possible_;
};

}  // namespace halyard
