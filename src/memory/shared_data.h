// Memory that the program already has, such as its global variables, moved into a shared file without changing its
// address. A process can move only one range, and keeps it shared until it exits.
//
// A child process must not share the range, so it is never inherited. Just before a fork a private copy is made, which
// takes its place in the child. A child that is made without fork's handlers has no memory at those addresses.
#pragma once

#include "base/handles.h"

namespace halyard {

class SharedData {
 public:
  static ByteSpan pages_around(ByteSpan memory);

  SharedData() = default;
  // Moves the pages that hold `memory` to `offset` in `file`, where there must be a hole. It stays empty if the pages
  // are not plain private memory, or if the process has another thread, whose writes during the move would be lost.
  SharedData(ByteSpan memory, const Fd& file, size_t offset);

  ByteSpan pages() const { return pages_; }
  // Makes the pages private again, out of reach of whoever maps the file. Other threads may be using them. With
  // `skip_holes`, pages that the file does not yet have stay within reach, so a writer must `fill_holes` first.
  void make_private(const Fd& file, bool skip_holes) const;
  // Reads from each page of a shared mapping, which makes the file allocate it.
  static void fill_holes(ByteView memory);

 private:
  ByteSpan pages_;
  size_t offset_ = 0;
};

}  // namespace halyard
