// What the tests of the API share. The ranks form a ring: each writes to the next, and checks what the previous wrote.
#pragma once

#include <span>
#include <vector>

#include "support/calls.h"
#include "support/pattern.h"

namespace halyard::test {

inline int next_rank() { return (my_rank() + 1) % job_size(); }
inline int previous_rank() { return (my_rank() + job_size() - 1) % job_size(); }

// After this, everyone's writes on the default context have landed.
inline void quiet_and_sync() {
  ASSERT_OK(halyard_quiet(kDefault));
  ASSERT_OK(halyard_barrier(HALYARD_WORLD));
}

// An array on the symmetric heap. Making it and ending it are collective.
template <typename T>
class Symmetric : public std::span<T> {
 public:
  explicit Symmetric(size_t count) : std::span<T>(allocate<T>(count), count) {}
  Symmetric(const Symmetric&) = delete;
  ~Symmetric() { EXPECT_OK(halyard_free(this->data())); }
};

}  // namespace halyard::test
