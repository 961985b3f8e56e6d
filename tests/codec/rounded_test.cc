#include <gtest/gtest.h>

#include "codec/streams.h"

namespace halyard::codec::test {
namespace {

StreamShape rounded_shape(Element element, size_t values, int bits, size_t depth = kMaxDepth) {
  return {element, values * size_of(element), depth, bits};
}

// Returns the ratio over the last ten strips.
double rounded_trip(End<RoundedEncoder>& encoder, End<RoundedDecoder>& decoder, Kind kind) {
  constexpr int kStrips = 36;
  size_t sent = 0;
  for (int step = 0; step < kStrips; ++step) {
    const Bytes strip = make_strip(encoder.shape, kind, step), message = encode(encoder, strip);
    EXPECT_LE(message.size(), strip.size());
    EXPECT_TRUE(message.empty() || decode(decoder, message) == as_received(encoder.shape, strip))
        << "kind " << int(kind) << ", step " << step;
    if (step >= kStrips - 10) sent += message.empty() ? strip.size() : message.size();
  }
  return 10.0 * encoder.shape.strip_bytes / sent;
}

template <typename Real>
void expect_within_bound(std::vector<Real> values, int bits) {
  std::vector<Real> rounded(values.size());
  round_strip(sizeof(Real) == 4 ? Element::kFloat32 : Element::kFloat64, bits, std::as_bytes(std::span(values)),
              std::as_writable_bytes(std::span(rounded)));
  long double bound = std::numeric_limits<Real>::min() / 2;
  for (const long double value : values)
    if (std::isfinite(value)) bound = std::max(bound, std::ldexp(std::abs(value), -bits));
  for (size_t at = 0; at < values.size(); ++at) {
    if (std::isfinite(values[at]))
      ASSERT_LE(std::abs(static_cast<long double>(rounded[at]) - values[at]), bound) << values[at] << ", " << bits;
    else
      ASSERT_TRUE(std::ranges::equal(bytes_of(rounded[at]), bytes_of(values[at])));
  }
}

template <typename Real>
void expect_bound_everywhere(Element element) {
  using Limits = std::numeric_limits<Real>;
  for (int bits = kFewestRoundedBits; bits <= kMostRoundedBits; ++bits) {
    for (const Kind kind : kKinds) {
      std::vector<Real> values(301);
      copy_bytes(make_strip(rounded_shape(element, values.size(), bits), kind, bits),
                 std::as_writable_bytes(std::span(values)));
      expect_within_bound(values, bits);
    }
    for (const Real largest : {Limits::max(), Limits::min(), Limits::denorm_min(), Real{1}, 1 - Limits::epsilon()})
      expect_within_bound<Real>({largest, -largest, largest / 3, Limits::infinity(), Limits::signaling_NaN()}, bits);
  }
}

TEST(Rounding, KeepsItsBoundAndEveryNanAndInfinity) {
  expect_bound_everywhere<float>(Element::kFloat32);
  expect_bound_everywhere<double>(Element::kFloat64);
}

class Rounded : public testing::TestWithParam<Element> {};
INSTANTIATE_TEST_SUITE_P(Each, Rounded, testing::Values(Element::kFloat32, Element::kFloat64));

TEST_P(Rounded, EveryInstructionSetRoundsAsTheFormatSays) {
  for (const InstructionSet& set : instruction_sets()) {
    for (const size_t values : {1, 15, 64, 301}) {
      for (const Kind kind : kKinds) {
        const StreamShape shape = rounded_shape(GetParam(), values, values == 64 ? 2 : 15);
        Bytes strip = make_strip(shape, kind, 5);
        const Bytes expected = as_received(shape, strip);
        round_strip(shape.element, shape.bits, strip, strip, *set.kernels);
        EXPECT_TRUE(strip == expected) << set.name << ", kind " << int(kind) << ", " << values << " values";
      }
    }
  }
}

TEST_P(Rounded, AMessageGivesTheRoundedStripAtAnyLengthOrDepth) {
  for (const size_t values : {1, 64, 65, 128, 255, 1030}) {
    for (const auto& [depth, bits] : {std::pair{kMinDepth, 15}, std::pair{size_t{3}, 2}, std::pair{kMaxDepth, 15}}) {
      const StreamShape shape = rounded_shape(GetParam(), values, bits, depth);
      End<RoundedEncoder> encoder(shape);
      End<RoundedDecoder> decoder(shape);
      for (const Kind kind : kKinds) rounded_trip(encoder, decoder, kind);  // the kind changes under one history
    }
  }
}

TEST_P(Rounded, InstructionSetsUnderstandEachOtherAndShrinkAWave) {
  const std::vector<InstructionSet> sets = instruction_sets();
  const StreamShape shape = rounded_shape(GetParam(), 2048, 15);
  for (size_t each = 0; each < sets.size(); ++each) {
    End<RoundedEncoder> encoder(shape, *sets[each].kernels);
    End<RoundedDecoder> decoder(shape, *sets[(each + 1) % sets.size()].kernels);
    EXPECT_GT(rounded_trip(encoder, decoder, Kind::kWave), 1.2 * size_of(GetParam()));
    EXPECT_GT(rounded_trip(encoder, decoder, Kind::kZeros), 25);
    rounded_trip(encoder, decoder, Kind::kMasked);
  }
}

TEST_P(Rounded, HistoriesThatHavePartedAreNoticedUntilARestart) {
  const StreamShape shape = rounded_shape(GetParam(), 512, 15);
  End<RoundedEncoder> encoder(shape);
  End<RoundedDecoder> decoder(shape);
  rounded_trip(encoder, decoder, Kind::kWave);
  for (size_t at = 1; at < decoder.history().size(); at += 512)
    decoder.history()[at] ^= std::byte{static_cast<uint8_t>(at / 8 | 1)};
  for (const int step : {36, 37}) EXPECT_FALSE(decode(decoder, encode(encoder, make_strip(shape, Kind::kWave, step))));
  encoder.coder.restart();
  rounded_trip(encoder, decoder, Kind::kWave);
}

}  // namespace
}  // namespace halyard::codec::test
