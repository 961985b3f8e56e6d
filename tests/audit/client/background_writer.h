// A thread that writes to every other member in turn, whatever the calls return. So a process that is stopped, cut off
// or evicted always has a write in flight, and goes on writing after it should have been fenced.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "team.h"

namespace audit {

class BackgroundWriter {
 public:
  BackgroundWriter(const Team& team, const Recorder& recorder);

  void resume() { running_ = true; }
  // Returns once the thread is outside the library.
  void suspend();

  // The signal values rise, with a fence between them, and hold the sender's incarnation.
  static uint32_t incarnation_of(uint64_t sequence) { return sequence >> 40; }

 private:
  void sequence(uint64_t number);

  const Team& team_;
  const Recorder& recorder_;
  halyard_context context_{};
  std::atomic<bool> running_ = false;
  std::mutex writing_;
  std::jthread thread_;
};

}  // namespace audit
