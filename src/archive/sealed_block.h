// The frame of a manifest, and of a part's preamble:
//
//   | 8 bytes that say which | the digest of all that follows | the length of the whole | values | zeros |
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"

namespace halyard::archive {

using Magic = std::array<char, 8>;

struct BlockHead {
  Magic magic{};
  uint64_t checksum = 0;
  uint64_t bytes = 0;
};

class BlockWriter {
 public:
  template <typename Value>
  void put(const Value& value) {
    static_assert(std::has_unique_object_representations_v<Value>);
    append(bytes_of(value));
  }
  void put_text(std::string_view text);
  // Pads the block to a multiple of `unit`.
  Bytes seal(const Magic& magic, size_t unit) &&;

 private:
  void append(ByteView bytes);

  Bytes block_ = Bytes(sizeof(BlockHead));
};

// Reads values from bytes that it does not trust. Past their end it gives zeros, and `has_overrun` becomes true.
class ValueReader {
 public:
  explicit ValueReader(ByteView bytes) : rest_(bytes) {}

  template <typename Value>
  Value get() {
    Value value{};
    copy_bytes(take(sizeof value), writable_bytes_of(value));
    return value;
  }
  std::string get_text(size_t bytes);
  std::string get_text() { return get_text(get<uint64_t>()); }
  bool has_overrun() const { return has_overrun_; }

 private:
  ByteView take(size_t bytes);

  ByteView rest_;
  bool has_overrun_ = false;
};

// What the head at the start of `bytes` claims, if it has that magic.
std::optional<size_t> length_of_block(const Magic& magic, ByteView bytes);
// The values of the block at the start of `bytes`, if it is whole.
std::optional<ValueReader> unseal(const Magic& magic, ByteView bytes);

}  // namespace halyard::archive
