// What the tests of the API share. The ranks form a ring: each writes to the next, and checks what the previous wrote.
#pragma once

#include <span>
#include <vector>

#include "support/job.h"
#include "support/pattern.h"

namespace halyard::test {

constexpr halyard_context kDefault = nullptr;

inline int next_rank() { return (my_rank() + 1) % job_size(); }
inline int previous_rank() { return (my_rank() + job_size() - 1) % job_size(); }

// After this, everyone's writes on the default context have landed.
inline void settle() {
  ASSERT_OK(halyard_quiet(kDefault));
  ASSERT_OK(halyard_barrier(HALYARD_WORLD));
}

inline void signal_to(int rank, uint64_t* word, halyard_context context = kDefault) {
  ASSERT_OK(halyard_put_signal(context, nullptr, nullptr, 0, word, 1, HALYARD_SIGNAL_ADD, rank));
}

inline void await(const uint64_t* word, uint64_t count) {
  ASSERT_OK(halyard_wait(word, HALYARD_GE, count, nullptr, nullptr));
}

// An array on the symmetric heap. Making it and ending it are collective.
template <typename T>
class Symmetric : public std::span<T> {
 public:
  explicit Symmetric(size_t count) : std::span<T>(allocate(count), count) {}
  Symmetric(const Symmetric&) = delete;
  ~Symmetric() { EXPECT_OK(halyard_free(this->data())); }

 private:
  static T* allocate(size_t count) {
    void* memory = nullptr;
    EXPECT_OK(halyard_alloc(count * sizeof(T), 0, &memory));
    return static_cast<T*>(memory);
  }
};

}  // namespace halyard::test
