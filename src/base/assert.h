// Assertions state the library's own invariants. A peer's fault or a user's mistake is an Error instead.
#pragma once

namespace halyard {

[[noreturn]] void broken_invariant(const char* condition, const char* file, int line);

}  // namespace halyard

// On in every build, so it must be cheap.
#define HALYARD_ASSERT(condition) \
  (__builtin_expect(!!(condition), 1) ? void() : ::halyard::broken_invariant(#condition, __FILE__, __LINE__))

// For a check that is too slow for a user's build. It is on wherever the tests are built.
#ifdef HALYARD_CHECK_INVARIANTS
#define HALYARD_SLOW_ASSERT(condition) HALYARD_ASSERT(condition)
#else
#define HALYARD_SLOW_ASSERT(condition) (false ? HALYARD_ASSERT(condition) : void())
#endif
