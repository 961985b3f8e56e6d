// The built-in reductions of halyard_allreduce.
#include <algorithm>
#include <bit>
#include <limits>
#include <type_traits>

#include "collective/operations.h"

namespace halyard {
namespace {

template <typename T>
T add(T a, T b) {
  if constexpr (std::is_integral_v<T>)
    return static_cast<T>(static_cast<std::make_unsigned_t<T>>(a) + static_cast<std::make_unsigned_t<T>>(b));  // wraps
  else
    return a + b;
}

// Floating-point values are compared as integers, since `<` on a NaN ends a program that traps invalid operations. A
// compiler may turn std::isless into the same instruction.
template <typename T>
using Bits = std::conditional_t<sizeof(T) == sizeof(int32_t), int32_t, int64_t>;

template <typename T>
Bits<T> magnitude(T value) {
  return std::bit_cast<Bits<T>>(value) & std::numeric_limits<Bits<T>>::max();
}

template <typename T>
bool is_nan(T value) {
  return std::is_floating_point_v<T> && magnitude(value) > magnitude(std::numeric_limits<T>::infinity());
}

template <typename T>
auto ordinal(T value) {
  if constexpr (std::is_integral_v<T>)
    return value;
  else
    return std::bit_cast<Bits<T>>(value) < 0 ? -magnitude(value) : magnitude(value);
}

// A NaN in either operand is the result, so that a solver's check for a blow-up cannot miss one. There are no branches,
// so that a loop of these can be vectorized.
template <typename T>
T minimum(T a, T b) {
  return is_nan(b) | (!is_nan(a) & (ordinal(b) < ordinal(a))) ? b : a;
}

template <typename T>
T maximum(T a, T b) {
  return is_nan(b) | (!is_nan(a) & (ordinal(a) < ordinal(b))) ? b : a;
}

// At -O2 a compiler vectorizes only a loop whose length it knows.
[[gnu::always_inline]] inline void in_blocks(size_t count, const auto& visit) {
  constexpr size_t kBlock = 16;
  size_t done = 0;
  for (; done + kBlock <= count; done += kBlock)
    for (size_t index = 0; index < kBlock; ++index) visit(done + index);
  for (; done < count; ++done) visit(done);
}

template <typename T, T (*kOperation)(T, T)>
[[gnu::flatten]] void combine(void* __restrict into, const void* __restrict from, size_t count, void* /*argument*/) {
  T* const sums = static_cast<T*>(into);
  in_blocks(count, [=](size_t at) { sums[at] = kOperation(sums[at], static_cast<const T*>(from)[at]); });
}

#ifdef __x86_64__
// The oldest of these processors cannot compare vectors of 64-bit integers.
template <typename T, T (*kOperation)(T, T)>
[[gnu::flatten, gnu::target("avx2")]] void combine_with_avx2(void* __restrict into, const void* __restrict from,
                                                             size_t count, void* /*argument*/) {
  combine<T, kOperation>(into, from, count, nullptr);
}
#endif

template <typename T, T (*kOperation)(T, T)>
void combine_quickly(void* into, const void* from, size_t count, void* /*argument*/) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return combine_with_avx2<T, kOperation>(into, from, count, nullptr);
#endif
  combine<T, kOperation>(into, from, count, nullptr);
}

// Whether this thread rounds to nearest, and keeps subnormal numbers.
bool adds_as_usual() {
#if defined(__x86_64__)
  return (__builtin_ia32_stmxcsr() & 0xE040) == 0;
#elif defined(__aarch64__)
  uint64_t control = 0;
  asm volatile("mrs %0, fpcr" : "=r"(control));
  return (control & 0x3C00007) == 0;
#else
  return false;
#endif
}

template <typename T>
bool may_overflow(ByteView bytes, Member members) {
  const T* const integers = reinterpret_cast<const T*>(bytes.data());
  T bits = 0;  // no magnitude is more than one above this
  in_blocks(bytes.size() / sizeof(T), [&](size_t at) { bits |= integers[at] < 0 ? ~integers[at] : integers[at]; });
  return bits >= std::numeric_limits<T>::max() / members;
}

// The high and the low 32 bits are summed apart, which cannot overflow.
template <typename T>
bool sum_halves(Group& group, ByteView mine, ByteSpan result, bool may_wrap) {
  using Wide = std::conditional_t<std::is_signed_v<T>, int64_t, uint64_t>;
  struct Halves {
    int64_t high, low;
    bool operator==(const Halves&) const = default;
  };
  constexpr int64_t kLow = 0xffff'ffff;
  const auto split = [](Wide value) {
    return Halves{static_cast<int64_t>(value >> 32), static_cast<int64_t>(value & kLow)};
  };
  const auto join = [](Halves halves) { return static_cast<T>(static_cast<uint64_t>(halves.high) << 32 | halves.low); };

  const std::span terms(reinterpret_cast<const T*>(mine.data()), mine.size() / sizeof(T));
  std::vector<Halves> sums;
  group.check_arguments([&] { sums.resize(terms.size()); });
  std::ranges::transform(terms, sums.begin(), split);
  const ByteSpan words = std::as_writable_bytes(std::span(sums));
  allreduce(group, {CollectiveCall::kAllreduce, {2 * sums.size(), HALYARD_INT64, HALYARD_SUM}},
            built_in_reduction(HALYARD_INT64, HALYARD_SUM), words, words);
  for (Halves& sum : sums) sum = {sum.high + (sum.low >> 32), sum.low & kLow};
  const bool fits = std::ranges::all_of(sums, [&](Halves sum) { return split(join(sum)) == sum; });
  if (fits || may_wrap) std::ranges::transform(sums, reinterpret_cast<T*>(result.data()), join);
  return fits;
}

template <typename T>
constexpr std::array<Reduction, 3> kOf{{{sizeof(T), combine_quickly<T, add<T>>},
                                        {sizeof(T), combine_quickly<T, minimum<T>>},
                                        {sizeof(T), combine_quickly<T, maximum<T>>}}};

// Indexed by halyard_datatype, and then by halyard_reduction.
constexpr std::array kTable{kOf<int32_t>, kOf<uint32_t>, kOf<int64_t>, kOf<uint64_t>, kOf<float>, kOf<double>};

}  // namespace

Reduction built_in_reduction(unsigned type, unsigned kind) {
  if (type >= kTable.size()) fail(HALYARD_INVALID_ARGUMENT, "{} is not a halyard_datatype", type);
  if (kind >= kTable[type].size()) fail(HALYARD_INVALID_ARGUMENT, "{} is not a halyard_reduction", kind);
  Reduction reduction = kTable[type][kind];
  reduction.rounds = type >= HALYARD_FLOAT && kind == HALYARD_SUM;
  if (reduction.rounds && !adds_as_usual()) reduction.notes = ArgumentCheck::kFoldsItsOwnWay;
  return reduction;
}

bool sum_in_halves(Group& group, unsigned type, ByteView mine, ByteSpan result, bool may_wrap) {
  constexpr std::array kSums{sum_halves<int32_t>, sum_halves<uint32_t>, sum_halves<int64_t>, sum_halves<uint64_t>};
  return kSums.at(type)(group, mine, result, may_wrap);
}

bool sum_may_overflow(unsigned type, ByteView integers, Member members) {
  constexpr std::array kChecks{may_overflow<int32_t>, may_overflow<uint32_t>, may_overflow<int64_t>,
                               may_overflow<uint64_t>};
  return type < kChecks.size() && kChecks[type](integers, members);
}

}  // namespace halyard
