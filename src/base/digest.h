// 64-bit hashes that are the same in every process, for comparing values, tagging messages and making random choices.
#pragma once

#include <xxhash.h>

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace halyard {

inline uint64_t digest(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

template <typename... Numbers>
uint64_t mix(Numbers... numbers) {
  const std::array words{static_cast<uint64_t>(numbers)...};
  return digest(std::as_bytes(std::span(words)));
}

}  // namespace halyard
