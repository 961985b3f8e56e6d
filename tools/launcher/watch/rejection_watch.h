// Finds a firewall that rejects calls to another host of an MPI job. Such a call leaves no socket for MpiWatch to see,
// and MPI may then wait for ever. But the kernel counts it, and each time that count has risen, every launcher is
// called.
#pragma once

#include <deque>
#include <map>

#include "base/endpoint.h"
#include "launcher/core/loop.h"

namespace halyard::launcher {

// This machine's TCP connections that have failed or been reset so far, whichever process made them.
uint64_t count_broken_calls();

class RejectionWatch {
 public:
  // `on_cut` is given the place among `launchers` of one whose calls have all been rejected for `patience`.
  // `broken_calls` is the count from before the ranks started.
  RejectionWatch(Loop& loop, std::span<const Endpoint> launchers, uint64_t broken_calls, Duration patience,
                 std::function<void(size_t)> on_cut);

 private:
  struct Trial {
    std::vector<Fd> calls;              // that are under way, to each of its addresses
    Duration unanswered{}, rejected{};  // both are counted in turns, so only while this launcher runs
  };

  void take_turn();
  enum class Outcome : uint8_t { kGoesOn, kEnded, kUnanswered };
  Outcome go_on(size_t place, Trial& trial);

  const std::span<const Endpoint> launchers_;
  uint64_t broken_calls_;
  const Duration patience_;
  const std::function<void(size_t)> on_cut_;
  size_t next_ = launchers_.size();  // to be called
  std::map<size_t, Trial> trials_;
  // Silence clears nobody, since a machine sends only so many ICMP messages a second. These trials go on, in turn,
  // when there is room. Each has its time of rejections so far.
  std::deque<std::pair<size_t, Duration>> unanswered_;
  Timer turn_;
};

}  // namespace halyard::launcher
