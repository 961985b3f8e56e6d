// Reading and writing memory that another thread or process may be reading at the same time.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/bytes.h"
#include "halyard/transfer.h"
#include "halyard/wait.h"

namespace halyard {

// Like memcpy, but each aligned word of up to 8 bytes is written whole and only once. memcpy promises neither: its
// stores overlap, so that a flag which its waiter has already cleared could be set again. A release store that
// follows it cannot pass it.
void store_whole_words(std::byte* to, ByteView from);
// The same promises, with non-temporal stores where the processor has them: the lines are neither fetched nor kept.
[[gnu::noinline]] void stream_whole_words(std::byte* to, ByteView from);

// The shape of a strided copy. The strides are in bytes.
struct Blocks {
  size_t count;
  size_t bytes;
  size_t to_stride;
  size_t from_stride;
};
// Does store_whole_words for each block in turn.
void store_blocks(std::byte* to, const std::byte* from, Blocks blocks);

// Returns the word's old value. It is a full barrier, so it also releases the data that a signal announces.
template <typename Word>
Word update_word(Word& word, halyard_atomic_op op, Word operand, Word expected) {
  const std::atomic_ref<Word> atomic(word);
  switch (op) {
    case HALYARD_ATOMIC_ADD:
      return atomic.fetch_add(operand);
    case HALYARD_ATOMIC_SET:
      return atomic.exchange(operand);
    case HALYARD_ATOMIC_AND:
      return atomic.fetch_and(operand);
    case HALYARD_ATOMIC_OR:
      return atomic.fetch_or(operand);
    case HALYARD_ATOMIC_XOR:
      return atomic.fetch_xor(operand);
    case HALYARD_ATOMIC_COMPARE_SWAP:
      atomic.compare_exchange_strong(expected, operand);
      return expected;
    case HALYARD_ATOMIC_READ:
      break;
  }
  return atomic.load();
}

inline uint64_t update_word(std::byte* word, size_t width, halyard_atomic_op op, uint64_t operand, uint64_t expected) {
  if (width == 8) return update_word<uint64_t>(*reinterpret_cast<uint64_t*>(word), op, operand, expected);
  return update_word<uint32_t>(*reinterpret_cast<uint32_t*>(word), op, operand, expected);
}

constexpr size_t width_of(halyard_word_type type) { return size_t{8} >> (type / 2); }

// The load acquires, pairing with update_word and store_whole_words in the writer.
[[gnu::always_inline]] inline uint64_t load_word(const void* word, halyard_word_type type) {
  if (width_of(type) == 8) return __atomic_load_n(static_cast<const uint64_t*>(word), __ATOMIC_SEQ_CST);
  if (width_of(type) == 4) return __atomic_load_n(static_cast<const uint32_t*>(word), __ATOMIC_SEQ_CST);
  return __atomic_load_n(static_cast<const uint16_t*>(word), __ATOMIC_SEQ_CST);
}

// For a reader that races on purpose. A writer may look at a word after the wait has ended and the program has reused
// it, which at worst wakes a thread for nothing.
[[gnu::no_sanitize_thread]] inline uint64_t peek_word(const void* word, halyard_word_type type) {
  return load_word(word, type);
}

inline bool satisfies(uint64_t seen, const halyard_condition& condition) {
  // Moved to the top of a word, with the sign bit flipped, every type compares as an unsigned one.
  const size_t shift = 64 - 8 * width_of(condition.type);
  const uint64_t sign = uint64_t{condition.type % 2U} << 63;
  const uint64_t left = (seen << shift) ^ sign;
  const uint64_t right = (condition.value << shift) ^ sign;
  switch (condition.compare) {
    case HALYARD_GE:
      return left >= right;
    case HALYARD_EQ:
      return left == right;
    case HALYARD_NE:
      return left != right;
    case HALYARD_GT:
      return left > right;
    case HALYARD_LT:
      return left < right;
    case HALYARD_LE:
      break;
  }
  return left <= right;
}

// Tells the processor that this thread is spinning.
inline void relax() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("isb");
#endif
}

}  // namespace halyard
