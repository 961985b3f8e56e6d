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

// A NaN in either operand is the result, so that a solver's check for a blow-up cannot miss one.
template <typename T>
T minimum(T a, T b) {
  return is_nan(b) || (!is_nan(a) && ordinal(b) < ordinal(a)) ? b : a;
}

template <typename T>
T maximum(T a, T b) {
  return is_nan(b) || (!is_nan(a) && ordinal(a) < ordinal(b)) ? b : a;
}

template <typename T, T (*kOperation)(T, T)>
void combine(void* into, const void* from, size_t count, void* /*argument*/) {
  T* const sums = static_cast<T*>(into);
  std::transform(sums, sums + count, static_cast<const T*>(from), sums, [](T a, T b) { return kOperation(a, b); });
}

template <typename T>
constexpr std::array<Reduction, 3> kOf{
    {{sizeof(T), combine<T, add<T>>}, {sizeof(T), combine<T, minimum<T>>}, {sizeof(T), combine<T, maximum<T>>}}};

// Indexed by halyard_datatype, and then by halyard_reduction.
constexpr std::array kTable{kOf<int32_t>, kOf<uint32_t>, kOf<int64_t>, kOf<uint64_t>, kOf<float>, kOf<double>};

}  // namespace

Reduction built_in_reduction(unsigned type, unsigned kind) {
  if (type >= kTable.size()) fail(HALYARD_INVALID_ARGUMENT, "{} is not a halyard_datatype", type);
  if (kind >= kTable[type].size()) fail(HALYARD_INVALID_ARGUMENT, "{} is not a halyard_reduction", kind);
  return kTable[type][kind];
}

}  // namespace halyard
