// Memory from which the kernel sends without copying, by sendfile. A blocking put must be copied anyway, for
// retransmission, and if that copy is made here it is the only one. On a busy host this copy is cheaper than the
// kernel's, so other puts are staged too.
//
// The kernel may read a block at any time until the peer has its bytes. So a block may be freed only when the peer has
// acknowledged it, or else `retire` must be called before the next `take`.
#pragma once

#include <vector>

#include "base/handles.h"
#include "base/pooled_buffer.h"
#include "base/time.h"

namespace halyard {

class StagingBuffer {
 public:
  StagingBuffer();
  ~StagingBuffer();

  // Returns null if staging would not pay for this size, or there is no room.
  PooledBuffer take(size_t bytes);
  // The same for a source that need not be copied. Staging it pays only at a high rate, so requests that come slowly
  // never cause the page to be allocated.
  PooledBuffer take_for_borrowed(size_t bytes, Time now);
  // Ensures that no memory which has been handed out so far is ever written again.
  void retire();

  bool holds(ByteView bytes) const;
  // Sends `bytes`, which it must hold, and returns how many the socket took. An error counts as none, and the next
  // ordinary send reports it.
  size_t send(const Fd& socket, ByteView bytes) const;

 private:
  class Slab;

  void open();

  std::unique_ptr<Slab> slab_;
  std::vector<std::unique_ptr<Slab>> retired_;
  size_t declined_bytes_ = 0;
  Time declined_since_{};
  bool possible_ = true;
};

}  // namespace halyard
