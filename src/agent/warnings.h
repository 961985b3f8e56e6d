// Warnings from code that must not wait, as it would for a full pipe, or for a thread that holds `stderr`.
#pragma once

#include <memory>
#include <string>

#include "base/threads.h"

namespace halyard {

// Each is written by a thread of its own, in order. Destruction waits for them.
class Warnings {
 public:
  // It is dropped if no thread can be had.
  void give(const std::string& text) noexcept;

 private:
  std::shared_ptr<Thread> latest_;
};

}  // namespace halyard
