#include "memory/words.h"

#include <algorithm>
#include <cstring>

#include "base/nontemporal_copy.h"
#include "base/sanitizer.h"
#include "memory/thresholds.h"

#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
#define HALYARD_WIDE_STORES
#include <emmintrin.h>
#endif

namespace halyard {
namespace {

// Stores one Word and steps past it. The store releases, pairing with load_word, so a thread that waits for a plain put
// also sees the puts that were fenced before it.
template <typename Word>
void step(std::byte*& to, ByteView& from) {
  Word value;
  std::memcpy(&value, from.data(), sizeof value);
  __atomic_store_n(reinterpret_cast<Word*>(to), value, __ATOMIC_RELEASE);
  to += sizeof value;
  from = from.subspan(sizeof value);
}

template <typename Word>
void step_if_misaligned(std::byte*& to, ByteView& from) {
  if (reinterpret_cast<uintptr_t>(to) & sizeof(Word) && from.size() >= sizeof(Word)) step<Word>(to, from);
}

#ifdef __x86_64__
// A string move writes each of its elements whole, and x86 keeps it in order with the stores around it.
[[maybe_unused]] void move_string(std::byte*& to, ByteView& from, size_t words) {
  const std::byte* source = from.data();
  from = from.subspan(words * 8);
  asm volatile("rep movsq" : "+D"(to), "+S"(source), "+c"(words) : : "memory");
}
#endif

void store_aligned_words(std::byte*& to, ByteView& from) {
#ifdef HALYARD_WIDE_STORES
  if (from.size() >= thresholds::kLeastStringMoveBytes) move_string(to, from, from.size() / 8);
#elif defined(__x86_64__) && defined(__SANITIZE_THREAD__)
  // The sanitizer makes several calls for each word, and keeps a vector clock for each that is stored with a release.
  // So it is shown the source of a long range at once, and only the stores of the last page.
  if (from.size() > 4 * kKiB) {
    sanitizer::note_read(from);
    move_string(to, from, (from.size() - 4 * kKiB) / 8);
  }
#endif
  while (from.size() >= 8) step<uint64_t>(to, from);
}

[[gnu::noinline]] void store_any_range(std::byte* to, ByteView from) {
  step_if_misaligned<uint8_t>(to, from);
  step_if_misaligned<uint16_t>(to, from);
  step_if_misaligned<uint32_t>(to, from);
  store_aligned_words(to, from);
  if (from.size() >= 4) step<uint32_t>(to, from);
  if (from.size() >= 2) step<uint16_t>(to, from);
  if (!from.empty()) step<uint8_t>(to, from);
}

// A column of an array has one word in each block, and a call for each would cost several times as much as its store.
template <typename Word>
bool store_if_single_words(std::byte* to, const std::byte* from, Blocks blocks) {
  if (blocks.bytes != sizeof(Word) || (reinterpret_cast<uintptr_t>(to) | blocks.to_stride) % sizeof(Word) != 0)
    return false;
#pragma GCC unroll 4  // or its speed depends twofold on where the loop happens to lie
  for (size_t index = 0; index < blocks.count; ++index) {
    std::byte* word = to + index * blocks.to_stride;
    ByteView source(from + index * blocks.from_stride, sizeof(Word));
    step<Word>(word, source);
  }
  return true;
}

}  // namespace

void store_blocks(std::byte* to, const std::byte* from, Blocks blocks) {
  if (store_if_single_words<uint64_t>(to, from, blocks) || store_if_single_words<uint32_t>(to, from, blocks)) return;
  if (blocks.to_stride == blocks.bytes && blocks.from_stride == blocks.bytes)
    return store_any_range(to, {from, blocks.count * blocks.bytes});
  for (size_t index = 0; index < blocks.count; ++index)
    store_any_range(to + index * blocks.to_stride, {from + index * blocks.from_stride, blocks.bytes});
}

void store_whole_words(std::byte* to, ByteView from) {
  if (from.size() == 8 && reinterpret_cast<uintptr_t>(to) % 8 == 0) return step<uint64_t>(to, from);
  store_any_range(to, from);
}

void stream_whole_words(std::byte* to, ByteView from) {
  size_t done = 0;
#ifdef HALYARD_WIDE_STORES
  done = std::min(from.size(), -reinterpret_cast<uintptr_t>(to) % kCacheLine);
  store_any_range(to, from.first(done));
  _mm_sfence();  // non-temporal stores could otherwise pass earlier ones
  const size_t lines = (from.size() - done) / kCacheLine * kCacheLine;
  nontemporal_copy(to + done, from.subspan(done, lines));
  done += lines;
#endif
  store_any_range(to + done, from.subspan(done));
}

}  // namespace halyard
