#pragma once

#include <xxhash.h>

#include <array>
#include <cstdint>

namespace halyard {

// A hash of a few numbers, the same in every process.
template <typename... Numbers>
uint64_t mix(Numbers... numbers) {
  const std::array words{static_cast<uint64_t>(numbers)...};
  return XXH3_64bits(words.data(), sizeof words);
}

}  // namespace halyard
