// Memory that the kernel sends from where it lies. A blocking put must be copied anyway, in case it has to go again; if
// that copy is made here, it is the only one. On a busy host it is cheaper than the kernel's, for any put.
//
// The kernel may read a block at any time until the peer has its bytes. So a block must come back only when the peer
// has acknowledged it, or else `retire` must follow.
#pragma once

#include <vector>

#include "base/handles.h"
#include "base/pooled_buffer.h"

namespace halyard {

class StagingBuffer {
 public:
  StagingBuffer();
  ~StagingBuffer();

  // Null if it would not pay, or there is no room.
  PooledBuffer take(size_t bytes);
  // Nothing that has been handed out so far will be written again.
  void retire();

  bool holds(ByteView bytes) const;
  // Sends some of what it holds, and says how much. An error counts as none, and is left for a plain send to find.
  size_t send(const Fd& socket, ByteView bytes) const;

 private:
  class Slab;

  void open();

  std::unique_ptr<Slab> slab_;
  std::vector<std::unique_ptr<Slab>> retired_;
  size_t declined_bytes_ = 0;
  bool possible_ = true;
};

}  // namespace halyard
