// The calls that most tests make, in short. Each expects to succeed.
#pragma once

#include "support/job.h"

namespace halyard::test {

constexpr halyard_context kDefault = nullptr;

template <typename T>
T* allocate(size_t count = 1) {
  void* memory = nullptr;
  EXPECT_OK(halyard_alloc(count * sizeof(T), 0, &memory));
  return static_cast<T*>(memory);
}

inline void signal_to(int rank, uint64_t* word, halyard_context context = kDefault) {
  ASSERT_OK(halyard_put_signal(context, nullptr, nullptr, 0, word, 1, HALYARD_SIGNAL_ADD, rank));
}

inline void await(const uint64_t* word, uint64_t count) {
  ASSERT_OK(halyard_wait(word, HALYARD_GE, count, nullptr, nullptr));
}

inline uint64_t counter(const char* name) {
  uint64_t value = 0;
  EXPECT_OK(halyard_counter(name, &value));
  return value;
}

}  // namespace halyard::test
