// The encoding of messages between launchers. A message lists its fields with HALYARD_FIELDS, and they are written in
// that order. A list or a text starts with a 32-bit count, and a variant with one byte that says which alternative
// follows. Anything else is copied as it lies in memory.
#pragma once

#include <algorithm>
#include <ranges>
#include <tuple>
#include <variant>

#include "base/bytes.h"

#define HALYARD_FIELDS(...) \
  auto fields() { return std::tie(__VA_ARGS__); }

namespace halyard::launcher::encoding {

using Length = uint32_t;

[[noreturn]] void fail_malformed();

template <typename Field>
void put(Bytes& out, Field& field) {
  const auto append = [&](ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); };
  if constexpr (requires { field.fields(); }) {
    std::apply([&](auto&... each) { (put(out, each), ...); }, field.fields());
  } else if constexpr (requires { field.index(); }) {
    out.push_back(static_cast<std::byte>(field.index()));
    std::visit([&](auto& body) { put(out, body); }, field);
  } else if constexpr (std::ranges::range<Field>) {
    const auto count = static_cast<Length>(field.size());
    append(bytes_of(count));
    append(std::as_bytes(std::span(field)));
  } else {
    append(bytes_of(field));
  }
}

template <size_t kIndex = 0, typename Variant>
void select(Variant& variant, size_t index) {
  if constexpr (kIndex == std::variant_size_v<Variant>)
    fail_malformed();
  else if (index == kIndex)
    variant.template emplace<kIndex>();
  else
    select<kIndex + 1>(variant, index);
}

// Reads `field` off the front of `in`. Throws if `in` is too short for it.
template <typename Field>
void take(ByteView& in, Field& field) {
  const auto fill = [&](ByteSpan bytes) {
    if (bytes.size() > in.size()) fail_malformed();
    copy_bytes(in.first(bytes.size()), bytes);
    in = in.subspan(bytes.size());
  };
  if constexpr (requires { field.fields(); }) {
    std::apply([&](auto&... each) { (take(in, each), ...); }, field.fields());
  } else if constexpr (requires { field.index(); }) {
    uint8_t index = 0;
    take(in, index);
    select(field, index);
    std::visit([&](auto& body) { take(in, body); }, field);
  } else if constexpr (std::ranges::range<Field>) {
    Length count = 0;
    take(in, count);
    if (count > in.size() / sizeof(field[0])) fail_malformed();
    field.resize(count);
    fill(std::as_writable_bytes(std::span(field)));
  } else {
    fill(writable_bytes_of(field));
  }
}

}  // namespace halyard::launcher::encoding
