// How much a container holds. Its length does not say, since it grows by whole pages, chunks or blocks of zeros.
#pragma once

#include <cstdint>

namespace halyard::checkpoint {

// These are safe in a signal handler.
struct Fill {
  uint64_t length = 0;
  uint32_t blank_bytes = 0;  // in runs of zeros, near that end

  // Of the first `length` bytes.
  static Fill of(int descriptor, uint64_t length);
  bool is_exceeded_by(int descriptor) const;
};

}  // namespace halyard::checkpoint
