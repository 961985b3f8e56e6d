// Memory that the program already has, such as its global variables, moved into a shared file without changing its
// address. A process can have one annex, and keeps it to its end.
//
// A child must not share it, so none inherits it. For fork, a copy is made just before, and takes its place in the
// child. One that is made without fork's handlers has a hole there.
#pragma once

#include "base/handles.h"

namespace halyard {

class SharedData {
 public:
  static constexpr size_t kMostBytes = 64 * kMiB;  // each fork copies all of it

  SharedData() = default;
  // Moves the pages that hold `memory` to `offset` in `file`, where there must be zeros. It stays empty if they are too
  // many or not plain private memory, or if there is another thread, whose writes during the move would be lost.
  SharedData(ByteSpan memory, const Fd& file, size_t offset);

  ByteSpan pages() const { return pages_; }
  // Makes it private again, out of reach of whoever maps the file. Other threads may be using it.
  void make_private(const Fd& file) const;

 private:
  ByteSpan pages_;
  size_t offset_ = 0;
};

}  // namespace halyard
