// The interfaces through which a link sends frames and writes memory. The agent implements them with sockets and its
// heap, and the simulator with models of those.
#pragma once

#include <cstdint>

#include "base/counters.h"
#include "base/path_stats.h"
#include "link/block_pool.h"
#include "link/loss_estimator.h"
#include "link/path_mask.h"
#include "wire/frame.h"

namespace halyard {

// The paths to one peer. None of these calls back into the link.
class Transport {
 public:
  // False while the path has a backlog of unsent bytes. The link then gives it no bulk payload.
  virtual bool ready(PathId path) const = 0;
  // Takes the whole frame, and keeps no reference to the payload: its source may be freed at any time after this.
  virtual void send(PathId path, const Header& header, ByteView payload) = 0;
  // Returns a staging buffer, or null if there is none. Sending from it saves the kernel's copy. It is the one
  // exception to the rule for `send`: the kernel may read it later, so the link keeps it until the peer has the
  // fragment. `borrowed` says that the source would otherwise not be copied at all.
  virtual PooledBuffer stage(size_t bytes, bool borrowed) = 0;
  virtual PathStats stats(PathId path) = 0;
  // For how long a path may deliver nothing and yet be only slow. It is zero unless a long queue has lately shown.
  virtual Duration patience(Time /*now*/) const { return {}; }

 protected:
  ~Transport() = default;
};

// The memory and the mailbox to which one peer's fragments are applied.
class Target {
 public:
  // Null unless the whole range may be addressed by a peer.
  virtual std::byte* locate(uint64_t address, uint64_t bytes) = 0;
  virtual void store(std::byte* to, ByteView from) = 0;
  // Stores each block of `from` one stride after the last.
  virtual void scatter(std::byte* to, size_t stride, ByteView from, size_t block_bytes) {
    for (size_t block = 0; block < from.size() / block_bytes; ++block)
      store(to + block * stride, from.subspan(block * block_bytes, block_bytes));
  }
  // The reverse.
  virtual void gather(ByteSpan to, const std::byte* from, size_t stride, size_t block_bytes) {
    for (size_t block = 0; block < to.size() / block_bytes; ++block)
      copy_bytes({from + block * stride, block_bytes}, to.subspan(block * block_bytes));
  }
  // Applies the header's update to `word`, after all earlier stores, and returns the old value.
  virtual uint64_t update(std::byte* word, const Header& header) = 0;
  virtual bool has_room_for_message() const = 0;
  virtual void deliver(uint64_t tag, ByteView body) = 0;

 protected:
  ~Target() = default;
};

// What all of a process's links share.
struct LinkShared {
  explicit LinkShared(Counters& process_counters) : counters(process_counters) {}

  Counters& counters;
  BlockPool blocks;
  LossEstimator loss;
  bool crowded = false;  // several of them are slow, so this host's own link is probably full; the agent sets this
  bool urgent = false;   // a peer is waiting for this process to read or to send; the agent reads and clears this
};

}  // namespace halyard
