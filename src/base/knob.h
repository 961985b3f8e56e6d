#pragma once
#include <cstdlib>
namespace halyard {
inline long knob(const char* name, long fallback) {
  const char* v = getenv(name);
  return v ? atol(v) : fallback;
}
}  // namespace halyard
#define KNOB(name, fallback)                                \
  ([] {                                                     \
    static const long v = ::halyard::knob(#name, fallback); \
    return v;                                               \
  }())
