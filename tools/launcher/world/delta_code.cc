#include "launcher/world/delta_code.h"

#include <algorithm>
#include <bit>
#include <iterator>

namespace halyard::launcher {
namespace {

constexpr size_t kBytesPerMask = 8;

}  // namespace

Bytes delta_encode(ByteView records, size_t record_bytes) {
  Bytes encoded;
  const auto count = static_cast<uint32_t>(records.size() / record_bytes);
  std::ranges::copy(bytes_of(count), std::back_inserter(encoded));
  for (size_t first = 0; first < records.size(); first += kBytesPerMask) {
    const size_t mask_at = encoded.size();
    encoded.emplace_back();
    for (size_t at = first; at < first + kBytesPerMask; ++at) {
      if (records[at] == (at < record_bytes ? std::byte{} : records[at - record_bytes])) continue;
      encoded[mask_at] |= std::byte{1} << (at - first);
      encoded.push_back(records[at]);
    }
  }
  return encoded;
}

Bytes delta_decode(ByteView encoded, size_t record_bytes) {
  Bytes records;
  while (!encoded.empty()) {
    uint32_t count = 0;
    if (encoded.size() < sizeof count) return {};
    copy_bytes(encoded.first(sizeof count), writable_bytes_of(count));
    encoded = encoded.subspan(sizeof count);
    for (size_t first = 0; first < count * record_bytes; first += kBytesPerMask) {
      if (encoded.empty()) return {};
      const auto mask = std::to_integer<unsigned>(encoded.front());
      if (std::ssize(encoded) <= std::popcount(mask)) return {};
      size_t used = 1;
      for (size_t bit = 0; bit < kBytesPerMask; ++bit) {
        const std::byte previous = first < record_bytes ? std::byte{} : records[records.size() - record_bytes];
        records.push_back(mask >> bit & 1 ? encoded[used++] : previous);
      }
      encoded = encoded.subspan(used);
    }
  }
  return records;
}

}  // namespace halyard::launcher
