// What every benchmark's ranks share. They use the library through halyard.h alone, as any program would.
#pragma once

#include <halyard.h>

#include <span>
#include <stdexcept>
#include <vector>

#include "base/time.h"

namespace halyard::bench {

// A call's failure, copied out of halyard_last_error.
struct Failure : std::runtime_error {
  explicit Failure(const halyard_error& error)
      : std::runtime_error(error.message), status(error.status), cause(error.cause), rank(error.rank) {}

  halyard_status status;
  halyard_cause cause;
  int rank;
  double unix_time = unix_now();
};

inline void must(halyard_status status) {
  if (status != HALYARD_OK) throw Failure(*halyard_last_error());
}

int my_rank();
int job_size();
int host_of(int rank);
int host_count();
uint64_t counter(const char* name);

Duration cpu_time(clockid_t clock);
inline double in_microseconds(Duration span) { return in_seconds(span) * 1e6; }

// Keeps this thread busy, and out of the library, until it has had `span` of processor time.
void compute_for(Duration span);

template <typename T>
std::span<T> allocate(size_t count) {
  void* memory = nullptr;
  must(halyard_alloc(count * sizeof(T), 0, &memory));
  return {static_cast<T*>(memory), count};
}

// Replaces each value by its combination over the job. `merge(into, from)` captures nothing.
template <typename T, typename Merge>
void reduce(std::span<T> values, Merge /*merge*/) {
  static_assert(std::is_trivially_copyable_v<T>);
  const auto combine = [](void* into, const void* from, size_t count, void*) {
    for (size_t i = 0; i < count; ++i) Merge{}(static_cast<T*>(into)[i], static_cast<const T*>(from)[i]);
  };
  if (values.empty()) return;
  must(halyard_allreduce_with(HALYARD_WORLD, values.data(), values.data(), values.size(), sizeof(T), combine, nullptr));
}

inline constexpr auto kSum = [](auto& into, const auto& from) { into += from; };
inline constexpr auto kMax = [](auto& into, const auto& from) { into = std::max(into, from); };
inline constexpr auto kMin = [](auto& into, const auto& from) { into = std::min(into, from); };
inline constexpr auto kUnion = [](auto& into, const auto& from) { into |= from; };

template <typename T, typename Merge>
T reduced(T value, Merge merge) {
  reduce(std::span(&value, 1), merge);
  return value;
}

}  // namespace halyard::bench
