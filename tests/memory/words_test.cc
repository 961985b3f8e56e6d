#include "memory/words.h"

#include <gtest/gtest.h>

#include <thread>

#include "memory/regions.h"
#include "support/pattern.h"

namespace halyard {
namespace {

TEST(StoreWholeWords, CopiesExactlyItsRangeAtEveryAlignmentAndLength) {
  const auto source = test::pattern(1, 700);
  for (size_t start = 0; start < 16; ++start) {
    for (size_t length = 0; length < 600; ++length) {
      std::vector<uint8_t> memory(700);
      std::vector<uint8_t> expected(700);
      std::copy_n(&source[length % 8], length, &expected[start]);
      store_whole_words(std::as_writable_bytes(std::span(memory)).data() + start,
                        std::as_bytes(std::span(source)).subspan(length % 8, length));
      ASSERT_EQ(memory, expected) << length << " bytes from " << start;
    }
  }
}

TEST(StoreWholeWords, NeverShowsAReaderHalfOfAWord) {
  alignas(64) std::array<uint64_t, 80> words{};
  std::atomic<bool> done = false;
  const std::jthread writer([&] {
    const std::array sources{Bytes(610, std::byte{0}), Bytes(610, std::byte{0xff})};
    for (size_t round = 0; round < 200'000; ++round)
      store_whole_words(writable_bytes_of(words).data() + 3, ByteView(sources[round % 2]).subspan(1));
    done = true;
  });
  while (!done) {
    for (const size_t index : {1, 8, 40, 75}) {
      const uint64_t seen = load_word(&words[index], HALYARD_WORD_U64);
      ASSERT_TRUE(seen == 0 || seen == UINT64_MAX) << std::hex << seen;
    }
  }
}

class RegionTable : public testing::Test {
 protected:
  RegionTable() {
    for (const size_t start : {0, 100, 203}) regions.add(ByteSpan(memory).subspan(start, 64));
  }

  alignas(8) std::array<std::byte, 300> memory{};
  Regions regions;
};

TEST_F(RegionTable, LocatesNothingOutsideARegionWhateverTheNumbers) {
  const Address start = regions.address_of(&memory[203], 64);
  EXPECT_EQ(regions.locate(start, 64), &memory[203]);
  EXPECT_EQ(regions.locate(start + 63, 1), &memory[266]);
  EXPECT_EQ(regions.locate(start, 65), nullptr);
  EXPECT_EQ(regions.locate(start + 1, UINT64_MAX), nullptr);
  EXPECT_EQ(regions.locate(Address(start.bits() - 1), 1), nullptr);
  EXPECT_EQ(regions.locate(Address(3, 0), 0), nullptr);
  EXPECT_EQ(regions.locate(Address(UINT64_MAX), 2), nullptr);
  EXPECT_FALSE(regions.find(&memory[60], 5));
}

// A link cuts a long put where the address is a multiple of 8, so as to split no word.
TEST_F(RegionTable, GivesAnAlignedWordAnAlignedAddressThoughItsRegionStartsAnywhere) {
  EXPECT_EQ(regions.address_of(&memory[208], 8).bits() % 8, 0U);
}

}  // namespace
}  // namespace halyard
