// Moves the busy parts of a segment to huge pages. A strip spans sixteen small pages at each end, and in a virtual
// machine finding those can cost a fifth as much as the copy.
//
// It lives in the segment, so that of all the processes that write to one part, only one asks the kernel.
#pragma once

#include <array>
#include <atomic>

#include "base/bytes.h"

namespace halyard {

class HugePages {
 public:
  static constexpr size_t kPageBytes = 2 * kMiB;

  // Asks once for the huge page around `offset`, if at least half of it is in use already: a sparse heap stays sparse.
  // The bytes stay as they are, whoever is writing to them. A refusal, as from Linux before 6.1, costs only speed.
  [[gnu::noinline]] void consider(ByteSpan contents, size_t offset);
  // Giving part of a huge page back splits it, so it may be asked for again.
  void forget(size_t offset, size_t bytes);

 private:
  static constexpr size_t kWords = 512;  // pages that are 64 GiB apart share a bit

  std::atomic<uint64_t>& word(size_t page) { return asked_[page / 64 % kWords]; }
  static uint64_t bit(size_t page) { return uint64_t{1} << page % 64; }

  std::array<std::atomic<uint64_t>, kWords> asked_;  // relaxed: they order nothing
};

}  // namespace halyard
