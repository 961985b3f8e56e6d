// How much a container holds. Its length does not say, since it grows by whole pages, chunks or blocks of zeros.
#pragma once

#include <cstdint>
#include <string_view>

namespace halyard::checkpoint {

// These are safe in a signal handler.
struct Fill {
  uint64_t length = 0;
  uint32_t blank_bytes = 0;  // in runs of zeros, near that end

  // Of the first `length` bytes.
  static Fill of(int descriptor, uint64_t length);
  static uint32_t blanks_in(std::string_view bytes);
  bool exceeds(const Fill& other) const {
    return length > other.length || (length == other.length && blank_bytes < other.blank_bytes);
  }
};

}  // namespace halyard::checkpoint
