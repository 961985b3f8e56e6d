#include "base/bulk_digest.h"

#include <gtest/gtest.h>

#include "base/digest.h"
#include "base/split_mix.h"

namespace halyard {
namespace {

// Files hold these digests, and hosts with different processors compare them.
TEST(BulkDigest, EqualsTheOrdinaryOneAtAnyLengthAndAlignment) {
  Bytes bytes(20 * kKiB);
  uint64_t state = 1;
  for (std::byte& each : bytes) each = static_cast<std::byte>(split_mix(state));
  for (size_t length = 0; length + kCacheLine <= bytes.size(); length += 1 + length / 64) {
    const ByteView some = ByteView(bytes).subspan(length % kCacheLine, length);
    ASSERT_EQ(bulk_digest(some), digest(some)) << length;
  }
}

}  // namespace
}  // namespace halyard
