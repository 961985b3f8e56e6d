// Atomic memory operations. Halyard sees only the bits of a word.
#include <bit>
#include <type_traits>

#include "shmem/constants.h"
#include "shmem/context.h"
#include "shmem/pe.h"

namespace halyard::shmem {
namespace {

template <typename T>
uint64_t bits(T value) {
  return std::bit_cast<std::conditional_t<sizeof(T) == 4, uint32_t, uint64_t>>(value);
}

template <typename T, halyard_atomic_op kOp, auto kAtomic = halyard_atomic>
void apply(shmem_ctx_t ctx, T* fetched, T* word, T expected, T operand, int pe) {
  const Route to = route(ctx, pe);
  ok(kAtomic(to.context, kOp, word, sizeof(T), bits(operand), bits(expected), fetched, to.rank));
}

template <typename T, halyard_atomic_op kOp>
void update(shmem_ctx_t ctx, T* word, T operand, int pe) {
  apply<T, kOp>(ctx, nullptr, word, 0, operand, pe);
}

// The standard lets a fetching atomic overtake the caller's earlier updates, but on most networks it cannot, and
// programs rely on that. The fence costs little beside a round trip.
template <typename T, halyard_atomic_op kOp>
T round_trip(shmem_ctx_t ctx, T* word, T expected, T operand, int pe) {
  T old = expected == 0;  // so that a swap cut short by a failure does not look like a success
  if (ok(halyard_fence(route(ctx, pe).context))) apply<T, kOp>(ctx, &old, word, expected, operand, pe);
  return old;
}

template <typename T, halyard_atomic_op kOp>
T fetch(shmem_ctx_t ctx, T* word, T operand, int pe) {
  return round_trip<T, kOp>(ctx, word, 0, operand, pe);
}

template <typename T, halyard_atomic_op kOp>
void fetch_nbi(shmem_ctx_t ctx, T* fetched, T* word, T operand, int pe) {
  apply<T, kOp, halyard_atomic_nbi>(ctx, fetched, word, 0, operand, pe);
}

template <typename T>
void generic_atomic_inc(shmem_ctx_t ctx, T* word, int pe) {
  update<T, HALYARD_ATOMIC_ADD>(ctx, word, 1, pe);
}

template <typename T>
T generic_atomic_fetch_inc(shmem_ctx_t ctx, T* word, int pe) {
  return fetch<T, HALYARD_ATOMIC_ADD>(ctx, word, 1, pe);
}

template <typename T>
void generic_atomic_fetch_inc_nbi(shmem_ctx_t ctx, T* fetched, T* word, int pe) {
  fetch_nbi<T, HALYARD_ATOMIC_ADD>(ctx, fetched, word, 1, pe);
}

template <typename T>
T generic_atomic_fetch(shmem_ctx_t ctx, const T* word, int pe) {
  if (this_pe().image.is_constant(word, sizeof(T))) {
    T value;
    get_constant(&value, word, sizeof value, route(ctx, pe).rank);
    return value;
  }
  return fetch<T, HALYARD_ATOMIC_READ>(ctx, const_cast<T*>(word), 0, pe);
}

template <typename T>
void generic_atomic_fetch_nbi(shmem_ctx_t ctx, T* fetched, const T* word, int pe) {
  if (this_pe().image.is_constant(word, sizeof(T))) {
    get_constant(fetched, word, sizeof(T), route(ctx, pe).rank);
  } else {
    fetch_nbi<T, HALYARD_ATOMIC_READ>(ctx, fetched, const_cast<T*>(word), 0, pe);
  }
}

// clang-format off
template <typename T> constexpr auto& generic_atomic_set = update<T, HALYARD_ATOMIC_SET>;
template <typename T> constexpr auto& generic_atomic_add = update<T, HALYARD_ATOMIC_ADD>;
template <typename T> constexpr auto& generic_atomic_and = update<T, HALYARD_ATOMIC_AND>;
template <typename T> constexpr auto& generic_atomic_or = update<T, HALYARD_ATOMIC_OR>;
template <typename T> constexpr auto& generic_atomic_xor = update<T, HALYARD_ATOMIC_XOR>;
template <typename T> constexpr auto& generic_atomic_compare_swap = round_trip<T, HALYARD_ATOMIC_COMPARE_SWAP>;
template <typename T> constexpr auto& generic_atomic_swap = fetch<T, HALYARD_ATOMIC_SET>;
template <typename T> constexpr auto& generic_atomic_fetch_add = fetch<T, HALYARD_ATOMIC_ADD>;
template <typename T> constexpr auto& generic_atomic_fetch_and = fetch<T, HALYARD_ATOMIC_AND>;
template <typename T> constexpr auto& generic_atomic_fetch_or = fetch<T, HALYARD_ATOMIC_OR>;
template <typename T> constexpr auto& generic_atomic_fetch_xor = fetch<T, HALYARD_ATOMIC_XOR>;
template <typename T> constexpr auto& generic_atomic_swap_nbi = fetch_nbi<T, HALYARD_ATOMIC_SET>;
template <typename T> constexpr auto& generic_atomic_fetch_add_nbi = fetch_nbi<T, HALYARD_ATOMIC_ADD>;
template <typename T> constexpr auto& generic_atomic_fetch_and_nbi = fetch_nbi<T, HALYARD_ATOMIC_AND>;
template <typename T> constexpr auto& generic_atomic_fetch_or_nbi = fetch_nbi<T, HALYARD_ATOMIC_OR>;
template <typename T> constexpr auto& generic_atomic_fetch_xor_nbi = fetch_nbi<T, HALYARD_ATOMIC_XOR>;
template <typename T> constexpr auto& generic_atomic_compare_swap_nbi =
    apply<T, HALYARD_ATOMIC_COMPARE_SWAP, halyard_atomic_nbi>;
// clang-format on

}  // namespace
}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_AMO_CALLS(SHMEMI_DEFINE_ON_DEFAULT, SHMEMI_DEFINE_WITH_CTX)
SHMEMI_OLD_NAME(shmem_swap, shmem_long_swap)
