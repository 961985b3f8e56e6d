#include "base/nontemporal_copy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace halyard {
namespace {

TEST(NontemporalCopy, CopiesAnyLengthFromAnyAlignmentAndNoMore) {
  std::array<std::byte, 6 * kCacheLine> source{};
  for (size_t at = 0; at < source.size(); ++at) source[at] = static_cast<std::byte>(1 + at % 251);

  for (size_t start = 0; start < kCacheLine; ++start) {
    for (size_t length = 0; length < 4 * kCacheLine; ++length) {
      alignas(kCacheLine) std::array<std::byte, 5 * kCacheLine> copy{};
      auto expected = copy;
      std::copy_n(&source[start], length, expected.begin());
      nontemporal_copy(copy.data(), ByteView(source).subspan(start, length));
      ASSERT_EQ(copy, expected) << length << " bytes from " << start;
    }
  }
}

}  // namespace
}  // namespace halyard
