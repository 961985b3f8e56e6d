// A thread that writes to every other member in turn, whatever the calls return. So a process that is stopped, cut off
// or put out always has something on its way, and goes on writing when it should not be heard.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "team.h"

namespace audit {

class Drummer {
 public:
  Drummer(const Team& team, const Ledger& ledger);

  void play() { playing_ = true; }
  // Returns once the thread is outside the library.
  void rest();

  // Beats rise, with a fence between them, and say which incarnation sent them.
  static uint32_t incarnation_of(uint64_t beat) { return beat >> 40; }

 private:
  void beat(uint64_t number);

  const Team& team_;
  const Ledger& ledger_;
  halyard_context context_{};
  std::atomic<bool> playing_ = false;
  std::mutex beating_;
  std::jthread thread_;
};

}  // namespace audit
