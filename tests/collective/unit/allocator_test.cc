#include "memory/allocator.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "base/handles.h"

namespace halyard {
namespace {

std::optional<size_t> allocate(Allocator& allocator, size_t bytes, size_t alignment = 1) {
  const std::optional<size_t> offset = allocator.find(bytes, alignment);
  if (offset) allocator.take(*offset, bytes);
  return offset;
}

TEST(Allocator, CanBeFilledExactly) {
  Allocator allocator(kMiB);
  EXPECT_EQ(allocate(allocator, kMiB + 1), std::nullopt);
  EXPECT_EQ(allocate(allocator, SIZE_MAX), std::nullopt);
  EXPECT_EQ(allocate(allocator, kMiB), 0);
  EXPECT_EQ(allocate(allocator, 0), std::nullopt);
}

TEST(Allocator, GivesEmptyBlocksAddressesOfTheirOwn) {
  Allocator allocator(kMiB);
  EXPECT_NE(allocate(allocator, 0), allocate(allocator, 0));
}

TEST(Allocator, UsesTheGapThatAlignmentLeft) {
  Allocator allocator(kMiB);
  EXPECT_EQ(allocate(allocator, 1), 0);
  EXPECT_EQ(allocate(allocator, 1, 4096), 4096);
  EXPECT_EQ(allocate(allocator, 1), kCacheLine);
}

TEST(Allocator, NeverOverlapsAndBecomesWholeAgain) {
  constexpr size_t kCapacity = 4 * kMiB;
  Allocator allocator(kCapacity);
  std::mt19937 random(1);
  std::vector<size_t> held;
  for (int turn = 0; turn < 20'000; ++turn) {
    const size_t alignment = size_t{1} << random() % 16;
    if (const auto offset = allocate(allocator, random() % (1 << random() % 18), alignment)) {
      ASSERT_EQ(*offset % std::max(alignment, kCacheLine), 0);
      held.push_back(*offset);
    }
    if (random() % 100 < held.size()) {
      std::swap(held[random() % held.size()], held.back());
      allocator.release(held.back());
      held.pop_back();
    }
    size_t end = 0;
    for (const auto& [offset, bytes] : allocator.blocks()) {
      ASSERT_GE(offset, end);
      end = offset + bytes;
    }
    ASSERT_LE(end, kCapacity);
  }
  for (const size_t offset : held) allocator.release(offset);
  EXPECT_EQ(allocator.largest_gap(), kCapacity);
}

TEST(Wipe, ZeroesExactlyTheRange) {
  const Fd file = make_memory_file("test", kMiB);
  const Mapping mapping(file, Mapping::Access::kReadWrite);
  const ByteSpan all(mapping.data(), mapping.size());
  for (const size_t begin : {0, 1, 4095, 4096}) {
    for (const size_t bytes : {0, 1, 4095, 4096, 4097, 300'001}) {
      std::ranges::fill(all, std::byte{1});
      wipe(all.subspan(begin, bytes));
      EXPECT_EQ(std::ranges::count(all.subspan(begin, bytes), std::byte{0}), bytes);
      EXPECT_EQ(std::ranges::count(all, std::byte{0}), bytes);
    }
  }
}

TEST(Wipe, GivesPagesBack) {
  const Fd file = make_memory_file("test", 4 * kMiB);
  const Mapping mapping(file, Mapping::Access::kReadWrite);
  std::fill_n(mapping.data(), mapping.size(), std::byte{1});
  wipe({mapping.data(), mapping.size()});
  struct stat status {};
  ASSERT_EQ(fstat(file.get(), &status), 0);
  EXPECT_EQ(status.st_blocks, 0);
}

}  // namespace
}  // namespace halyard
