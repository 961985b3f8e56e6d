// Runs the loops of several launchers in one thread.
#pragma once

#include <poll.h>

#include <vector>

#include "launcher/core/loop.h"

namespace halyard::launcher::mesh {

constexpr Duration kHang = 60s;

// Returns whether `done` came true within `limit`.
inline bool run_loops(const std::vector<Loop*>& loops, const std::function<bool()>& done, Duration limit) {
  std::vector<pollfd> descriptors;
  for (Loop* loop : loops) descriptors.push_back({.fd = loop->descriptor(), .events = POLLIN});
  for (const Time end = now() + limit; !done();) {
    if (now() > end) return false;
    poll(descriptors.data(), descriptors.size(), 1);
    for (Loop* loop : loops) loop->run_once({});
  }
  return true;
}

// For a fixture whose launchers each have a `loop`, and may be `paused`.
inline std::vector<Loop*> running_loops(const auto& launchers) {
  std::vector<Loop*> loops;
  for (const auto& each : launchers)
    if (each && !each->paused) loops.push_back(&each->loop);
  return loops;
}

}  // namespace halyard::launcher::mesh
