#include "checkpoint/changes.h"

#include <algorithm>
#include <cstring>

#include "base/assert.h"

namespace halyard::checkpoint {
namespace {

// A block that has changed usually differs within its first bytes. A sanitizer checks all that memcmp is given, however
// soon it stops, so those are compared first.
bool differ(ByteView one, ByteView other) {
  const size_t head = std::min(one.size(), kChangeHeadBytes);
  return std::memcmp(one.data(), other.data(), head) != 0 ||
         std::memcmp(one.data() + head, other.data() + head, one.size() - head) != 0;
}

}  // namespace

// A parity byte depends on the byte at the same offset in every data shard.
std::vector<ByteRange> changed_ranges(const ErasureCode& code, int index, size_t shard_bytes, ByteView before,
                                      ByteView now) {
  HALYARD_ASSERT(before.size() == now.size() && code.data * shard_bytes <= now.size());
  const int first = index < code.data ? index : 0;
  const int end = index < code.data ? index + 1 : code.data;
  std::vector<ByteRange> ranges;
  for (size_t offset = 0; offset < shard_bytes; offset += kChangeBlockBytes) {
    const size_t bytes = std::min(kChangeBlockBytes, shard_bytes - offset);
    bool has_changed = false;
    for (int shard = first; shard < end && !has_changed; ++shard)
      has_changed =
          differ(before.subspan(shard * shard_bytes + offset, bytes), now.subspan(shard * shard_bytes + offset, bytes));
    if (!has_changed) continue;
    if (ranges.empty() || ranges.back().offset + ranges.back().bytes != offset) ranges.push_back({offset, 0});
    ranges.back().bytes += bytes;
  }
  return ranges;
}

}  // namespace halyard::checkpoint
