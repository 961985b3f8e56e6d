#include "launcher/rendezvous/message.h"

#include <xxhash.h>

#include <algorithm>
#include <ranges>

#include "base/error.h"

namespace halyard::launcher::rendezvous {
namespace {

using Length = uint32_t;

[[noreturn]] void malformed() { fail(HALYARD_LAUNCH_FAILED, "a malformed message came from another launcher"); }

template <typename Field>
void put(Bytes& out, const Field& field) {
  ByteView bytes;
  if constexpr (std::ranges::range<Field>) {
    put(out, static_cast<Length>(field.size()));
    bytes = std::as_bytes(std::span(field));
  } else {
    bytes = bytes_of(field);
  }
  std::ranges::copy(bytes, std::back_inserter(out));
}

template <typename Field>
void take(ByteView& in, Field& field) {
  ByteSpan bytes;
  if constexpr (std::ranges::range<Field>) {
    Length count = 0;
    take(in, count);
    if (count > in.size() / sizeof(field[0])) malformed();
    field.resize(count);
    bytes = std::as_writable_bytes(std::span(field));
  } else {
    bytes = writable_bytes_of(field);
  }
  if (bytes.size() > in.size()) malformed();
  std::ranges::copy(in.first(bytes.size()), bytes.begin());
  in = in.subspan(bytes.size());
}

template <size_t kIndex = 0>
Message blank(size_t kind) {
  if constexpr (kIndex == std::variant_size_v<Message>)
    malformed();
  else
    return kind == kIndex ? Message(std::in_place_index<kIndex>) : blank<kIndex + 1>(kind);
}

}  // namespace

uint64_t digest_of_work(std::string_view work) { return work.empty() ? 0 : XXH3_64bits(work.data(), work.size()); }

Bytes encode(Message message) {
  Bytes out(sizeof(Length));
  put(out, static_cast<uint8_t>(message.index()));
  std::visit([&](auto& body) { std::apply([&](auto&... field) { (put(out, field), ...); }, body.fields()); }, message);
  const auto length = static_cast<Length>(out.size() - sizeof(Length));
  std::ranges::copy(bytes_of(length), out.begin());
  return out;
}

std::optional<Message> decode(ByteView& bytes) {
  if (bytes.size() < sizeof(Length)) return std::nullopt;
  ByteView in = bytes;
  Length length = 0;
  take(in, length);
  if (length > kLongestMessage) malformed();
  if (length > in.size()) return std::nullopt;
  bytes = in.subspan(length);
  in = in.first(length);

  uint8_t kind = 0;
  take(in, kind);
  Message message = blank(kind);
  std::visit(
      [&](auto& body) {
        std::apply([&](auto&... field) { (take(in, field), ...); }, body.fields());
        if constexpr (requires { body.topic; })
          if (static_cast<size_t>(body.topic) >= kTopics) malformed();
      },
      message);
  if (!in.empty()) malformed();
  return message;
}

}  // namespace halyard::launcher::rendezvous
