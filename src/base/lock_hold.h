#pragma once

#include <sys/types.h>

#include <cstdint>

namespace halyard {

// One thread's hold of a lock, from taking it until letting go.
struct alignas(uint64_t) LockHold {
  pid_t thread = 0;  // zero while nobody holds it
  uint32_t number = 0;

  bool operator==(const LockHold&) const = default;
};

}  // namespace halyard
