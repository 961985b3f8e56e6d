#include <gtest/gtest.h>

#include <fstream>

#include "codec/volumes.h"

namespace halyard::codec::test {
namespace {

constexpr std::array kVolumeElements{Element::kFloat32, Element::kFloat64};

void expect_to_give(Levels& levels, ByteView coded, const std::array<Bytes, 2>& expected, const Kernels& kernels) {
  EXPECT_TRUE(levels.decode(coded, kernels) && coded.empty());
  EXPECT_TRUE(levels.arrays == expected);
}

TEST(Volume, EveryInstructionSetGivesTheSameBytesAndEveryValueBack) {
  for (const Element element : kVolumeElements) {
    for (const Kind kind : kKinds) {
      Levels levels({element, {17, 19, 21}}, kind);
      const auto before = levels.arrays;
      const Bytes coded = levels.encode(best_kernels(), [] {});
      for (const InstructionSet& set : instruction_sets()) {
        SCOPED_TRACE(testing::Message() << set.name << ", kind " << static_cast<int>(kind));
        EXPECT_TRUE(levels.encode(*set.kernels, [] {}) == coded);
        expect_to_give(levels, coded, before, *set.kernels);
      }
    }
  }
}

TEST(Volume, AnyShapeComesBack) {
  using Cells = std::array<size_t, 3>;
  for (const Element element : kVolumeElements) {
    for (const auto& [cells, values] : {std::pair{Cells{1, 1, 1}, size_t{1}},
                                        {{130, 5, 13}, 1},
                                        {{6, 129, 16}, 1},
                                        {{5, 257, 2}, 1},
                                        {{6, 16, 257}, 1},
                                        {{5, 128, 128}, 1},
                                        {{7, 17, 45}, 3},
                                        {{9, 9, 17}, 8}}) {
      Levels levels({element, cells, values}, Kind::kSpecials);
      const auto before = levels.arrays;
      expect_to_give(levels, levels.encode(best_kernels(), [] {}), before, best_kernels());
    }
  }
}

// Each value has the error of its rounding, which the filters make about 6 bits larger.
TEST(Volume, WavesThatCrossTheAxesTakeUnderHalfTheirBytes) {
  constexpr size_t kSide = 40;
  Levels levels({Element::kFloat32, {kSide, kSide, kSide}}, Kind::kZeros);
  uint64_t seed = 1;
  std::array<std::array<double, 4>, 20> waves{};
  for (auto& wave : waves)
    for (double& number : wave) number = static_cast<double>(split_mix(seed) >> 11) * 0x1p-52 - 1;
  for (size_t cell = 0; cell < kSide * kSide * kSide; ++cell) {
    const std::array place{cell / kSide / kSide, cell / kSide % kSide, cell % kSide};
    double sum = 0;
    for (const auto& [x, y, z, phase] : waves) sum += std::sin(x * place[0] + y * place[1] + z * place[2] + 9 * phase);
    copy_bytes(bytes_of(static_cast<float>(sum)), ByteSpan(levels.arrays[0]).subspan(4 * cell));
  }
  EXPECT_LT(levels.encode(best_kernels(), [] {}).size(), levels.arrays[0].size() / 2);
}

TEST(Volume, AReferenceSavesBytesUnlessItHasChangedSinceItWasCoded) {
  Levels levels({Element::kFloat32, {20, 20, 20}}, Kind::kWave);
  const auto before = levels.arrays;
  const Bytes usual = levels.encode(best_kernels(), [] {});
  const Bytes coded = levels.encode(best_kernels(), [&] { levels.arrays[0][4000] ^= std::byte{1}; });
  EXPECT_LT(usual.size(), coded.size() * 9 / 10);
  expect_to_give(levels, coded, before, best_kernels());
}

TEST(Volume, DamageIsRefusedOrChangesNothing) {
  for (const Element element : kVolumeElements) {
    for (const Kind kind : {Kind::kSpecials, Kind::kZeros}) {
      Levels levels({element, {6, 9, 13}}, kind);
      const auto before = levels.arrays;
      const Bytes coded = levels.encode(best_kernels(), [] {});
      for (size_t at = 0; at < coded.size(); at += at < 400 ? 1 : 37) {
        Bytes damaged = coded;
        damaged[at] ^= std::byte{1} << at % 8;
        ByteView rest = damaged;
        EXPECT_TRUE(!levels.decode(rest, best_kernels()) || levels.arrays == before) << at;
        rest = ByteView(coded).first(at);
        EXPECT_FALSE(levels.decode(rest, best_kernels())) << at;
      }
    }
  }
}

TEST(Volume, TooLittleRoomIsNotOverrun) {
  const Levels levels({Element::kFloat32, {20, 20, 20}}, Kind::kNoise);
  for (const size_t bytes : {size_t{1}, size_t{100}, levels.arrays[0].size()}) {
    Bytes memory(bytes);
    ByteSpan room = memory;
    EXPECT_FALSE(encode_volume(levels.shape, levels.rows[0], {}, room, [] {}));
  }
}

// Checkpoints hold such bytes, so that file must never be made anew.
TEST(Volume, WhatFormat5HasStoredIsDecoded) {
  std::ifstream file(HALYARD_STORED_VOLUMES, std::ios::binary);
  const std::string stored(std::istreambuf_iterator<char>(file), {});
  ByteView rest = std::as_bytes(std::span(stored));
  for (const Element element : kVolumeElements) {
    Levels levels({element, {7, 9, 13}, 2}, Kind::kWave);
    const auto before = levels.arrays;
    EXPECT_TRUE(levels.decode(rest, best_kernels()) && levels.arrays == before);
  }
}

}  // namespace
}  // namespace halyard::codec::test
