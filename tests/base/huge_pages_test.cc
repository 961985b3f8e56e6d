#include "base/huge_pages.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace halyard {
namespace {

// This holds whether or not the system has any to give.
TEST(HugePages, ChangeNoByteAndStayWithinTheirRange) {
  constexpr size_t kBytes = 5 * kHugePageBytes + 77;
  const Fd file = make_memory_file("test", kBytes);
  const Mapping mapping = map_for_huge_pages(file, Mapping::Access::kReadWrite, kBytes);
  ASSERT_EQ(reinterpret_cast<uintptr_t>(mapping.data()) % kHugePageBytes, 0U);
  const ByteSpan bytes(mapping.data(), kBytes);
  bytes[kHugePageBytes + 5000] = std::byte{7};
  make_huge_pages(bytes.subspan(1, 4 * kHugePageBytes - 2));
  struct stat facts {};
  ASSERT_EQ(fstat(file.get(), &facts), 0);
  EXPECT_LE(facts.st_blocks * S_BLKSIZE, static_cast<off_t>(2 * kHugePageBytes));
  EXPECT_EQ(bytes[kHugePageBytes + 5000], std::byte{7});
  EXPECT_EQ(bytes[kHugePageBytes], std::byte{0});
}

}  // namespace
}  // namespace halyard
