#pragma once

#include <cstdint>

namespace halyard::checkpoint {

// Finds out, inside a maximum over the members, whether they all gave the same value.
struct Unanimous {
  Unanimous() = default;
  explicit Unanimous(uint64_t value) : greatest(value), complement_of_least(~value) {}

  uint64_t least() const { return ~complement_of_least; }
  bool holds() const { return greatest == least(); }

  uint64_t greatest = 0;
  uint64_t complement_of_least = 0;
};

}  // namespace halyard::checkpoint
