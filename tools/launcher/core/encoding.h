// The encoding of messages between launchers. A message lists its fields with HALYARD_FIELDS, and they are written in
// that order. A list, a map or a text starts with a 32-bit count, an optional with one byte that says whether a value
// follows, and a variant with one that says which alternative does. Anything else is copied as it lies in memory.
#pragma once

#include <algorithm>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/error.h"

#define HALYARD_FIELDS(...)                       \
  auto fields() { return std::tie(__VA_ARGS__); } \
  auto fields() const { return std::tie(__VA_ARGS__); }

namespace halyard::launcher::encoding {

using Length = uint32_t;
constexpr size_t kRoomAtEnd = 32;

[[noreturn]] inline void fail_malformed() { fail(HALYARD_LAUNCH_FAILED, "another launcher sent a malformed message"); }

template <typename Field>
concept HasFields = requires(Field field) {
  field.fields();
};
template <typename Field>
concept IsPlain = !HasFields<Field> && !std::is_same_v<Field, bool> && !std::is_same_v<Field, ByteView> &&
                  (std::has_unique_object_representations_v<Field> || std::is_floating_point_v<Field>);

template <typename Field>
void put(Bytes& out, const Field& field) {
  const auto append = [&](ByteView bytes) {
    // A shard would be copied once more for the few bytes that follow it.
    if (const size_t size = out.size() + bytes.size(); size > out.capacity())
      out.reserve(std::max(2 * out.capacity(), size + kRoomAtEnd));
    out.insert(out.end(), bytes.begin(), bytes.end());
  };
  if constexpr (HasFields<Field>) {
    std::apply([&](const auto&... each) { (put(out, each), ...); }, field.fields());
  } else if constexpr (requires { field.index(); }) {
    put(out, static_cast<uint8_t>(field.index()));
    std::visit([&](const auto& body) { put(out, body); }, field);
  } else if constexpr (requires { field.has_value(); }) {
    put(out, field.has_value());
    if (field) put(out, *field);
  } else if constexpr (IsPlain<Field> || std::is_same_v<Field, bool>) {
    append(bytes_of(field));
  } else {
    put(out, static_cast<Length>(field.size()));
    if constexpr (requires { typename Field::mapped_type; }) {
      for (const auto& [key, value] : field) put(out, key), put(out, value);
    } else if constexpr (IsPlain<typename Field::value_type>) {
      append(std::as_bytes(std::span(field)));
    } else {
      for (const auto& each : field) put(out, each);
    }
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

inline void fill(ByteView& in, ByteSpan bytes) {
  if (bytes.size() > in.size()) fail_malformed();
  copy_bytes(in.first(bytes.size()), bytes);
  in = in.subspan(bytes.size());
}

template <typename Field>
Field taken(ByteView& in);

// Reads `field` off the front of `in`. Throws if `in` is too short for it. A ByteView in it then points into `in`.
template <typename Field>
void take(ByteView& in, Field& field) {
  if constexpr (HasFields<Field>) {
    std::apply([&](auto&... each) { (take(in, each), ...); }, field.fields());
  } else if constexpr (requires { field.index(); }) {
    select(field, taken<uint8_t>(in));
    std::visit([&](auto& body) { take(in, body); }, field);
  } else if constexpr (requires { field.has_value(); }) {
    field.reset();
    // Given a value, since clang finds no default constructor for a nested type that has initializers.
    if (taken<bool>(in)) take(in, field.emplace(typename Field::value_type()));
  } else if constexpr (std::is_same_v<Field, bool>) {
    field = taken<uint8_t>(in) != 0;
  } else if constexpr (std::is_same_v<Field, ByteView>) {
    const auto count = taken<Length>(in);
    if (count > in.size()) fail_malformed();
    field = std::exchange(in, in.subspan(count)).first(count);
  } else if constexpr (IsPlain<Field>) {
    fill(in, writable_bytes_of(field));
  } else {
    const auto count = taken<Length>(in);
    if (count > in.size()) fail_malformed();
    field.clear();
    if constexpr (requires { typename Field::mapped_type; }) {
      for (Length index = 0; index < count; ++index) take(in, field[taken<typename Field::key_type>(in)]);
    } else if constexpr (std::is_same_v<Field, Bytes>) {
      field.assign(in.data(), in.data() + count);
      in = in.subspan(count);
    } else if constexpr (IsPlain<typename Field::value_type>) {
      if (count > in.size() / sizeof(field[0])) fail_malformed();
      field.resize(count);
      fill(in, std::as_writable_bytes(std::span(field)));
    } else {
      for (Length index = 0; index < count; ++index) take(in, field.emplace_back());
    }
  }
}

template <typename Field>
Field taken(ByteView& in) {
  Field field{};
  take(in, field);
  return field;
}

template <typename Message>
Bytes encode(const Message& message) {
  Bytes out;
  put(out, message);
  return out;
}

// Throws unless `in` is exactly one message.
template <typename Message>
Message decode(ByteView in) {
  auto message = taken<Message>(in);
  if (!in.empty()) fail_malformed();
  return message;
}

}  // namespace halyard::launcher::encoding
