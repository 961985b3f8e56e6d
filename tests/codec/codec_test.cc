#include <gtest/gtest.h>

#include <cfenv>

#include "codec/streams.h"

#ifdef __SSE__
#include <xmmintrin.h>
#endif

namespace halyard::codec::test {
namespace {

constexpr int kSteps = 36;  // which includes two fits with a full history

StreamShape shape_of(Element element, size_t values, size_t depth = kMaxDepth) {
  return {element, values * size_of(element), depth};
}

// Returns the ratio over the last ten strips.
double round_trip(End<Encoder>& encoder, End<Decoder>& decoder, Kind kind) {
  size_t sent = 0;
  for (int step = 0; step < kSteps; ++step) {
    const Bytes strip = make_strip(encoder.shape, kind, step), message = encode(encoder, strip);
    EXPECT_LE(message.size(), strip.size() + kMaxExpansion);
    EXPECT_TRUE(decode(decoder, message) == strip) << "kind " << int(kind) << ", step " << step;
    if (step >= kSteps - 10) sent += message.size();
  }
  return 10.0 * encoder.shape.strip_bytes / sent;
}

class Codec : public testing::TestWithParam<Element> {};
INSTANTIATE_TEST_SUITE_P(Each, Codec, testing::Values(Element::kFloat32, Element::kFloat64));

TEST_P(Codec, ChangesNoBitAtAnyLengthOrDepth) {
  for (const size_t values : {1, 15, 16, 17, 255, 513, 1030}) {
    for (const size_t depth : {size_t{1}, size_t{3}, kMaxDepth}) {
      const StreamShape shape = shape_of(GetParam(), values, depth);
      End<Encoder> encoder(shape);
      End<Decoder> decoder(shape);
      for (const Kind kind : kKinds) round_trip(encoder, decoder, kind);  // the kind changes under one history
    }
  }
}

TEST_P(Codec, ShrinksWavesAndZerosButNotNoise) {
  const StreamShape shape = shape_of(GetParam(), 2048);
  const auto ratio = [&](Kind kind) {
    End<Encoder> encoder(shape);
    End<Decoder> decoder(shape);
    return round_trip(encoder, decoder, kind);
  };
  EXPECT_GT(ratio(Kind::kWave), 2);
  EXPECT_GT(ratio(Kind::kSpecials), 1.05);
  EXPECT_GT(ratio(Kind::kZeros), 30);
  EXPECT_GT(ratio(Kind::kNoise), 0.99);
}

TEST_P(Codec, RegainsItsRatioSoonAfterAJumpInTheData) {
  const StreamShape shape = shape_of(GetParam(), 2048);
  End<Encoder> calm(shape), disturbed(shape);
  size_t calm_bytes = 0, disturbed_bytes = 0;
  for (int step = 0; step < 20; ++step) encode(disturbed, make_strip(shape, Kind::kWave, 3 * step));
  for (int step = 0; step < 50; ++step) {
    const Bytes strip = make_strip(shape, Kind::kWave, step);
    const size_t calm_size = encode(calm, strip).size(), disturbed_size = encode(disturbed, strip).size();
    if (step >= 30) calm_bytes += calm_size, disturbed_bytes += disturbed_size;
  }
  EXPECT_LT(disturbed_bytes, 1.25 * calm_bytes);
}

TEST_P(Codec, EveryInstructionSetGivesTheBytesOfThePortableCode) {
  const StreamShape shape = shape_of(GetParam(), 700);
  for (const auto& [name, kernels] : instruction_sets()) {
    SCOPED_TRACE(name);
    for (const Kind kind : kKinds) {
      End<Encoder> portable(shape, portable_kernels()), vector(shape, *kernels);
      End<Decoder> portable_decoder(shape, portable_kernels()), vector_decoder(shape, *kernels);
      for (int step = 0; step < kSteps; ++step) {
        const Bytes strip = make_strip(shape, kind, step), message = encode(portable, strip);
        ASSERT_TRUE(encode(vector, strip) == message) << "kind " << int(kind) << ", step " << step;
        ASSERT_TRUE(decode(portable_decoder, message) == strip && decode(vector_decoder, message) == strip);
      }
    }
  }
}

TEST_P(Codec, IgnoresAndKeepsTheProgramsFloatingPointSettings) {
  const StreamShape shape = shape_of(GetParam(), 300);
  std::fenv_t usual;
  std::fegetenv(&usual);
  for (const int rounding : {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO}) {
    for (const Kind kind : kKinds) {
      End<Encoder> encoder(shape);
      End<Decoder> decoder(shape);
      for (int step = 0; step < kSteps; ++step) {
        const Bytes strip = make_strip(shape, kind, step);
        std::feclearexcept(FE_ALL_EXCEPT);
        std::fesetround(rounding);
        feenableexcept(FE_INVALID | FE_OVERFLOW | FE_UNDERFLOW | FE_DIVBYZERO);
#ifdef __SSE__
        _mm_setcsr(_mm_getcsr() | 0x8040);  // flush to zero, and denormals are zero
#endif
        const Bytes message = encode(encoder, strip);
        const int rounding_after = std::fegetround(), flags_after = std::fetestexcept(FE_ALL_EXCEPT);
        std::fesetenv(&usual);
        ASSERT_TRUE(decode(decoder, message) == strip) << "kind " << int(kind) << ", step " << step;
        ASSERT_EQ(rounding_after, rounding);
        ASSERT_EQ(flags_after, 0);
      }
    }
  }
}

TEST_P(Codec, RefusesEveryMessageFromALostOneUntilARestart) {
  const StreamShape shape = shape_of(GetParam(), 300);
  End<Encoder> encoder(shape);
  End<Decoder> decoder(shape);
  for (int step = 0; step < kSteps; ++step) {
    if (step == 20) encoder.coder.restart();
    const Bytes strip = make_strip(shape, Kind::kWave, step), message = encode(encoder, strip);
    if (step == 12) continue;
    EXPECT_TRUE(decode(decoder, message) == (step < 12 || step >= 20 ? std::optional(strip) : std::nullopt)) << step;
  }
}

TEST_P(Codec, NeverGivesAWrongValueFromADamagedHistoryOrMessage) {
  const StreamShape shape = shape_of(GetParam(), 250);
  uint64_t random = 1;
  int refused = 0;
  for (int trial = 0; trial < 300; ++trial) {
    End<Encoder> encoder(shape);
    End<Decoder> decoder(shape);
    for (int step = 0; step < 10; ++step)
      ASSERT_TRUE(decode(decoder, encode(encoder, make_strip(shape, Kind::kWave, step))));
    const Bytes strip = make_strip(shape, Kind::kWave, 10);
    Bytes message = encode(encoder, strip);
    const ByteSpan victim = trial % 2 ? decoder.history() : ByteSpan(message);
    victim[split_mix(random) % victim.size()] ^= std::byte{1} << split_mix(random) % 8;
    if (trial % 10 == 0) message.resize(split_mix(random) % message.size());
    const std::optional<Bytes> result = decode(decoder, Bytes(message));
    ASSERT_TRUE(!result || *result == strip);
    refused += !result;
  }
  EXPECT_GT(refused, 150);  // the rest hit padding, or changed no prediction
}

}  // namespace
}  // namespace halyard::codec::test
