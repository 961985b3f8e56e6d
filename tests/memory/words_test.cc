#include "memory/words.h"

#include <gtest/gtest.h>

#include <thread>

#include "memory/regions.h"
#include "support/pattern.h"

namespace halyard {
namespace {

using WholeWords = testing::TestWithParam<decltype(&store_whole_words)>;
INSTANTIATE_TEST_SUITE_P(, WholeWords, testing::Values(store_whole_words, stream_whole_words),
                         [](const auto& each) { return each.index == 0 ? "stored" : "streamed"; });

TEST_P(WholeWords, CopiesExactlyItsRangeAtEveryAlignmentAndLength) {
  const auto source = test::pattern(1, 700);
  for (size_t start = 0; start < 72; ++start) {
    for (size_t length = 0; length < 600; ++length) {
      std::vector<uint8_t> memory(700);
      std::vector<uint8_t> expected(700);
      std::copy_n(&source[length % 8], length, &expected[start]);
      GetParam()(std::as_writable_bytes(std::span(memory)).data() + start,
                 std::as_bytes(std::span(source)).subspan(length % 8, length));
      ASSERT_EQ(memory, expected) << length << " bytes from " << start;
    }
  }
}

TEST(StridedBlocks, AreCopiedExactlyAtEveryAlignmentSizeAndStride) {
  const auto source = test::pattern(1, 200);
  for (size_t start = 0; start < 9; ++start) {
    for (size_t bytes = 1; bytes <= 17; ++bytes) {
      for (const size_t to_gap : {0, 1, 4, 8}) {
        for (const size_t from_gap : {0, 3}) {
          const Blocks blocks{5, bytes, bytes + to_gap, bytes + from_gap};
          std::vector<uint8_t> memory(200);
          std::vector<uint8_t> expected(200);
          for (size_t index = 0; index < blocks.count; ++index)
            std::copy_n(&source[index * blocks.from_stride], bytes, &expected[start + index * blocks.to_stride]);
          store_blocks(std::as_writable_bytes(std::span(memory)).data() + start,
                       std::as_bytes(std::span(source)).data(), blocks);
          ASSERT_EQ(memory, expected) << bytes << " bytes from " << start;
        }
      }
    }
  }
}

TEST_P(WholeWords, NeverShowsAReaderHalfOfAWord) {
  alignas(64) std::array<uint64_t, 80> words{};
  std::atomic<bool> done = false;
  const std::jthread writer([&] {
    const std::array sources{Bytes(610, std::byte{0}), Bytes(610, std::byte{0xff})};
    for (size_t round = 0; round < 200'000; ++round)
      GetParam()(writable_bytes_of(words).data() + 3, ByteView(sources[round % 2]).subspan(1));
    done = true;
  });
  while (!done) {
    for (const size_t index : {1, 8, 40, 75}) {
      const uint64_t seen = load_word(&words[index], HALYARD_WORD_U64);
      ASSERT_TRUE(seen == 0 || seen == UINT64_MAX) << std::hex << seen;
    }
  }
}

// Non-temporal stores would be, without a fence after them.
TEST_P(WholeWords, IsNotPassedByAReleaseStoreThatFollowsIt) {
  constexpr uint64_t kRounds = 100'000;
  alignas(kCacheLine) std::array<uint64_t, 32> words{};
  alignas(kCacheLine) std::atomic<uint64_t> signal = 0;
  const std::jthread writer([&] {
    std::array<uint64_t, 32> source{};
    for (uint64_t round = 1; round <= kRounds; ++round) {
      source.fill(round);
      GetParam()(writable_bytes_of(words).data(), bytes_of(source));
      signal.store(round, std::memory_order_release);
    }
  });
  for (uint64_t round = 0; round < kRounds;) {
    round = signal;
    ASSERT_GE(load_word(&words.back(), HALYARD_WORD_U64), round);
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
