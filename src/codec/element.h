// The type of the values in a strip (the data sent to one halo neighbour), as far as compression needs to know.
#pragma once

#include <cstddef>
#include <cstdint>

namespace halyard {

// Complex numbers count as pairs of reals. Opaque bytes are never compressed.
enum class Element : uint8_t { kOpaque, kFloat32, kFloat64 };

constexpr size_t size_of(Element element) {
  return element == Element::kFloat64 ? 8 : element == Element::kFloat32 ? 4 : 1;
}

// How many bits of a strip's largest value a program may ask to keep. See rounded_format.h.
constexpr int kFewestRoundedBits = 2, kMostRoundedBits = 15;

}  // namespace halyard
