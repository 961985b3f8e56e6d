// A delta code for lists of records in which each differs little from the one before, as the endpoints of a host's
// ranks do. After a count, each eight bytes become a mask and the bytes that differ from those of the previous record.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"

namespace halyard::launcher {

// `record_bytes` is a multiple of eight.
Bytes delta_encode(ByteView records, size_t record_bytes);
// Takes any number of encoded lists, one after another, and joins their records. Returns none if they are malformed.
Bytes delta_decode(ByteView encoded, size_t record_bytes);

template <typename Record>
Bytes delta_encode(std::span<const Record> records) {
  static_assert(sizeof(Record) % 8 == 0);
  return delta_encode(std::as_bytes(records), sizeof(Record));
}

template <typename Record>
std::vector<Record> delta_decode(ByteView encoded) {
  const Bytes bytes = delta_decode(encoded, sizeof(Record));
  std::vector<Record> records(bytes.size() / sizeof(Record));
  copy_bytes(bytes, std::as_writable_bytes(std::span(records)));
  return records;
}

}  // namespace halyard::launcher
