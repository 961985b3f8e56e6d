#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace halyard {

// A small struct in shared memory, reached only by relaxed atomic accesses. Racing with a writer is safe, but can give
// a mixture of two values.
template <typename T>
class Cell {
 public:
  void store(const T& value) {
    const auto words = std::bit_cast<Words>(value);
    auto* own = reinterpret_cast<Word*>(&value_);
    for (size_t index = 0; index < words.size(); ++index) __atomic_store_n(own + index, words[index], __ATOMIC_RELAXED);
  }
  T load() const {
    Words words;
    const auto* own = reinterpret_cast<const Word*>(&value_);
    for (size_t index = 0; index < words.size(); ++index) words[index] = __atomic_load_n(own + index, __ATOMIC_RELAXED);
    return std::bit_cast<T>(words);
  }

  // For the fast path. A whole struct would be built on the stack, and reading it back stalls the processor.
  template <typename Field>
  void set(Field T::*field, Field value) {
    __atomic_store(&(value_.*field), &value, __ATOMIC_RELAXED);
  }
  template <typename Field>
  Field get(Field T::*field) const {
    Field value;
    __atomic_load(&(value_.*field), &value, __ATOMIC_RELAXED);
    return value;
  }

 private:
  using Word [[gnu::may_alias]] = uint64_t;
  using Words = std::array<uint64_t, sizeof(T) / 8>;

  alignas(8) T value_;
};

}  // namespace halyard
