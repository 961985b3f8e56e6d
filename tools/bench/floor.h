// The floor: the halo exchange with no library under it. Strips go by memcpy and a futex where the library would share
// memory, and otherwise on one bare TCP socket for each edge. There are no acknowledgements, retries, seals or checks
// for failure, so its time is what the machines charge for moving the strips. The library only sets it up.
#pragma once

#include <halyard.h>

#include <array>
#include <atomic>
#include <span>

#include "base/handles.h"
#include "bench/benchmarks.h"

namespace halyard::bench {

class Floor {
 public:
  // Collective. No strip of any rank has more than `most_bytes`.
  Floor(const FloorOptions& options, std::span<const halyard_edge, kEdges> edges, size_t most_bytes);

  // As halyard_halo_start_with and halyard_halo_wait_with.
  void start(halyard_pack pack, void* argument);
  void wait(halyard_unpack unpack, void* argument);

 private:
  struct alignas(kCacheLine) Counter {
    std::atomic<uint32_t> arrived;
    std::atomic<uint32_t> wake_at;
  };
  struct Way {
    halyard_edge edge{};
    std::byte* their_memory = nullptr;  // if there is no socket
    Fd socket;
    size_t sent = 0;
    size_t received = 0;
  };

  // A rank's memory has two of each counter and strip, since a neighbour may be one step ahead.
  Counter& counter(std::byte* memory) const { return reinterpret_cast<Counter*>(memory)[step_ % 2]; }
  std::byte* inbox(std::byte* memory, int edge) const;
  std::byte* outbox(int edge) const { return inbox(memory_, edge) + 2 * kEdges * slot_bytes_; }

  void connect_sockets();
  void tune(const Fd& socket) const;
  void send_some(int edge);
  void receive_some(int edge);
  void await_sockets();
  void await_copies();

  FloorOptions options_;
  size_t slot_bytes_;
  std::byte* memory_;  // lasts until halyard_finalize
  std::array<Way, kEdges> ways_;
  uint32_t local_edges_ = 0;
  uint64_t step_ = 0;
};

}  // namespace halyard::bench
