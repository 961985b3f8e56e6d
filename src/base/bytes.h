// Views of raw memory, and sizes.
#pragma once

#include <bit>
#include <cstddef>
#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

namespace halyard {

static_assert(std::endian::native == std::endian::little, "every layout that crosses the network is little-endian");

using ByteView = std::span<const std::byte>;
using ByteSpan = std::span<std::byte>;
using Bytes = std::vector<std::byte>;

constexpr size_t kKiB = 1024;
constexpr size_t kMiB = 1024 * kKiB;
constexpr size_t kGiB = 1024 * kMiB;
constexpr size_t kCacheLine = 64;

template <typename T>
ByteView bytes_of(const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  return std::as_bytes(std::span(&value, 1));
}

template <typename T>
ByteSpan writable_bytes_of(T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  return std::as_writable_bytes(std::span(&value, 1));
}

// Copies to the start of `to`. The std::ranges::copy of GCC 12 goes a byte at a time when its source is const.
inline void copy_bytes(ByteView from, ByteSpan to) {
  if (!from.empty()) std::memmove(to.data(), from.data(), from.size());
}

constexpr size_t round_up(size_t value, size_t unit) { return (value + unit - 1) / unit * unit; }

}  // namespace halyard
