#include "memory/words.h"

#include <immintrin.h>

#include <cstdlib>
#include <cstring>

namespace halyard {
namespace {

// Stores one Word and steps past it. It releases, so that a waiter on a plain put also sees what was fenced before it.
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

const int kCopy = getenv("TRY_COPY") ? atoi(getenv("TRY_COPY")) : 0;

template <bool kStream, size_t kAhead>
[[gnu::target("avx2,prfchw")]] void store_lines(std::byte*& place, ByteView& source) {
  while (reinterpret_cast<uintptr_t>(place) % 64) step<uint64_t>(place, source);
  std::byte* to = place;
  const std::byte* from = source.data();
  const size_t bytes = source.size() / 64 * 64;
  for (size_t at = 0; at < bytes; at += 64) {
    if (kAhead && at + kAhead < bytes) {
      __builtin_prefetch(from + at + kAhead);
      if (!kStream) __builtin_prefetch(to + at + kAhead, 1);
    }
    for (size_t half : {0, 32}) {
      const __m256i value = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(from + at + half));
      auto* line = reinterpret_cast<__m256i*>(to + at + half);
      kStream ? _mm256_stream_si256(line, value) : _mm256_store_si256(line, value);
    }
  }
  if (kStream) _mm_sfence();
  place += bytes;
  source = source.subspan(bytes);
}

void store_aligned_words(std::byte*& to, ByteView& from) {
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__) && !defined(__SANITIZE_ADDRESS__)
  // A string move writes each of its elements whole, and x86 keeps it in order with the stores around it.
  constexpr size_t kWorthStarting = 256;
  if (from.size() >= 4096) {
    if (kCopy == 1) store_lines<false, 0>(to, from);
    if (kCopy == 2) store_lines<false, 2048>(to, from);
    if (kCopy == 3) store_lines<true, 0>(to, from);
    if (kCopy == 4) store_lines<true, 2048>(to, from);
  }
  if (from.size() >= kWorthStarting) {
    const std::byte* source = from.data();
    size_t words = from.size() / 8;
    asm volatile("rep movsq" : "+D"(to), "+S"(source), "+c"(words) : : "memory");
    from = from.last(from.size() % 8);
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

}  // namespace

void store_whole_words(std::byte* to, ByteView from) {
  if (from.size() == 8 && reinterpret_cast<uintptr_t>(to) % 8 == 0) return step<uint64_t>(to, from);
  store_any_range(to, from);
}

}  // namespace halyard
