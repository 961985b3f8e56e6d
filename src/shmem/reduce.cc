// Reductions and scans.
#include <cmath>
#include <cstring>
#include <functional>
#include <type_traits>
#include <vector>

#include "shmem/team.h"
#include "shmem/thresholds.h"

namespace halyard::shmem {
namespace {

template <typename T>
bool is_nan(T value) {
  if constexpr (std::is_floating_point_v<T>) return std::isnan(value);
  return false;
}

// Comparing a NaN ends a program that traps invalid operations. The compiler cannot compare a `volatile` early.
template <typename T>
bool is_less(T a, T b) {
  if constexpr (std::is_floating_point_v<T>) {
    if (is_nan(a) || is_nan(b)) return false;
    const volatile T number = a;
    return number < b;
  } else {
    return a < b;
  }
}

// A NaN at any PE is the result, as in halyard_allreduce.
struct Max {
  auto operator()(auto a, auto b) const { return is_less(a, b) || is_nan(b) ? b : a; }
};
struct Min {
  auto operator()(auto a, auto b) const { return is_less(b, a) || is_nan(b) ? b : a; }
};

// Integers wrap around, as they do in other libraries, where signed ones would overflow.
template <typename Op>
struct Wrapping {
  template <typename T>
  T operator()(T a, T b) const {
    using Operand = std::conditional_t<std::is_integral_v<T>, uint64_t, T>;
    return static_cast<T>(Op{}(static_cast<Operand>(a), static_cast<Operand>(b)));
  }
};

// Halyard's buffers may be less aligned than a long double.
template <typename T, typename Op>
void fold(void* into, const void* from, size_t count, void*) {
  for (size_t offset = 0; offset < count * sizeof(T); offset += sizeof(T)) {
    T a;
    T b;
    std::memcpy(&a, static_cast<char*>(into) + offset, sizeof a);
    std::memcpy(&b, static_cast<const char*>(from) + offset, sizeof b);
    a = static_cast<T>(Op{}(a, b));
    std::memcpy(static_cast<char*>(into) + offset, &a, sizeof a);
  }
}

struct Operation {
  void* dest;
  const void* source;
  size_t count;
  size_t element_bytes;
  halyard_combine combine;

  size_t bytes() const { return count * element_bytes; }
};

bool reduce(Team& team, const Operation& op) {
  return ok(halyard_allreduce_with(team.group(), op.source, op.dest, op.count, op.element_bytes, op.combine, nullptr));
}

// Every PE gathers all the values, and sums its own prefix. A sum starts from zero bits, which are zero in every type.
bool scan_by_gathering(Team& team, const Operation& op, bool inclusive) {
  std::vector<std::byte> all(team.size() * op.bytes());
  if (!ok(halyard_allgather(team.group(), op.source, all.data(), op.bytes()))) return false;
  std::memset(op.dest, 0, op.bytes());
  for (int pe = 0; pe < team.me() + inclusive; ++pe) op.combine(op.dest, &all[pe * op.bytes()], op.count, nullptr);
  return true;
}

// Reads `dest` from the PE that is `distance` before this one, or zeros if there is none, while no PE changes it.
bool read_back(Team& team, const Operation& op, int distance, std::vector<std::byte>& into) {
  const int rank = team.rank_of(team.me() - distance);
  if (rank < 0) std::memset(into.data(), 0, into.size());
  return team.sync() && (rank < 0 || ok(halyard_get(team.context(), into.data(), op.dest, into.size(), rank))) &&
         team.sync();
}

// Each round doubles the number of PEs whose values a PE's `dest` sums.
bool scan_by_doubling(Team& team, const Operation& op, bool inclusive) {
  std::vector<std::byte> earlier(op.bytes());
  std::memmove(op.dest, op.source, op.bytes());
  for (int distance = 1; distance < team.size(); distance *= 2) {
    if (!read_back(team, op, distance, earlier)) return false;
    op.combine(op.dest, earlier.data(), op.count, nullptr);
  }
  if (inclusive) return true;
  if (!read_back(team, op, 1, earlier)) return false;
  std::memcpy(op.dest, earlier.data(), op.bytes());
  return true;
}

template <bool kInclusive>
bool scan(Team& team, const Operation& op) {
  return (op.bytes() <= kLargestGatheredScanBytes / team.size() ? scan_by_gathering : scan_by_doubling)(team, op,
                                                                                                        kInclusive);
}

int run(shmem_team_t handle, bool (&algorithm)(Team&, const Operation&), const Operation& op) {
  if (op.count > PTRDIFF_MAX / op.element_bytes) fatal("a reduction was given a negative number of elements");
  return collectively(handle, [&](Team& team) { return op.count == 0 || algorithm(team, op); });
}

template <typename T, typename Op, bool (&kAlgorithm)(Team&, const Operation&) = reduce>
int typed(shmem_team_t team, T* dest, const T* source, size_t count) {
  return run(team, kAlgorithm, {dest, source, count, sizeof(T), fold<T, Op>});
}

// Halyard's own reductions are vectorized, and a short one may take half the steps.
template <typename T, typename Op, halyard_reduction kReduction>
int built_in(shmem_team_t handle, T* dest, const T* source, size_t count) {
  if (!std::is_arithmetic_v<T> || (sizeof(T) != 4 && sizeof(T) != 8) || count == 0 || count > PTRDIFF_MAX / sizeof(T))
    return typed<T, Op>(handle, dest, source, count);
  const int type =
      std::is_floating_point_v<T> ? HALYARD_FLOAT + sizeof(T) / 8 : sizeof(T) / 8 * 2 + std::is_unsigned_v<T>;
  return collectively(handle, [&](Team& team) {
    return ok(halyard_allreduce(team.group(), source, dest, count, static_cast<halyard_datatype>(type), kReduction));
  });
}

using Sum = Wrapping<std::plus<>>;

// clang-format off
template <typename T> constexpr auto& generic_and_reduce = typed<T, std::bit_and<>>;
template <typename T> constexpr auto& generic_or_reduce = typed<T, std::bit_or<>>;
template <typename T> constexpr auto& generic_xor_reduce = typed<T, std::bit_xor<>>;
template <typename T> constexpr auto& generic_max_reduce = built_in<T, Max, HALYARD_MAX>;
template <typename T> constexpr auto& generic_min_reduce = built_in<T, Min, HALYARD_MIN>;
template <typename T> constexpr auto& generic_sum_reduce = built_in<T, Sum, HALYARD_SUM>;
template <typename T> constexpr auto& generic_prod_reduce = typed<T, Wrapping<std::multiplies<>>>;
template <typename T> constexpr auto& generic_sum_inscan = typed<T, Sum, scan<true>>;
template <typename T> constexpr auto& generic_sum_exscan = typed<T, Sum, scan<false>>;
// clang-format on

}  // namespace
}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_REDUCE_CALLS(SHMEMI_DEFINE)
