#include <gtest/gtest.h>

#include <cfenv>
#include <deque>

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
  for (const size_t values : {1, 15, 16, 17, 65, 128, 255, 513, 1030}) {
    for (const size_t depth : {kMinDepth, size_t{3}, kMaxDepth}) {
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
  EXPECT_GT(ratio(Kind::kMasked), ratio(Kind::kWave));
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

TEST_P(Codec, EveryInstructionSetGivesAndTakesTheSameBytes) {
  const StreamShape shape{GetParam(), kChecksumPieceBytes + 600};
  const std::vector<InstructionSet> sets = instruction_sets();
  for (const Kind kind : kKinds) {
    std::deque<End<Encoder>> encoders;
    std::deque<End<Decoder>> decoders;
    for (const auto& set : sets) encoders.emplace_back(shape, *set.kernels), decoders.emplace_back(shape, *set.kernels);
    for (int step = 0; step < kSteps; ++step) {
      const Bytes strip = make_strip(shape, kind, step), message = encode(encoders[0], strip);
      for (size_t set = 0; set < sets.size(); ++set) {
        SCOPED_TRACE(testing::Message() << sets[set].name << ", kind " << int(kind) << ", step " << step);
        ASSERT_TRUE(set == 0 || encode(encoders[set], strip) == message);
        ASSERT_TRUE(decode(decoders[set], message) == strip);
      }
    }
  }
}

TEST_P(Codec, KeepsFewerStripsWhileTheyGainNothingAndMoreOnceTheyDo) {
  const StreamShape shape = shape_of(GetParam(), 1000);
  End<Encoder> encoder(shape);
  End<Decoder> decoder(shape);
  const auto depth_after = [&](int steps, Kind kind) {
    MessageHeader header{};
    for (int step = 0; step < steps; ++step) {
      const Bytes strip = make_strip(shape, kind, step), message = encode(encoder, strip);
      EXPECT_TRUE(decode(decoder, message) == strip) << step;
      std::memcpy(&header, message.data(), sizeof header);
    }
    return header.next_depth;
  };
  EXPECT_EQ(depth_after(150, Kind::kZeros), kMinDepth);
  EXPECT_GE(depth_after(64, Kind::kWave), 6);  // three oscillators need that many
  EXPECT_GT(round_trip(encoder, decoder, Kind::kWave), 2);
}

// The sanitizers watch the accesses. Zeros are all escapes, which take the most from the stack.
TEST_P(Codec, RefusesABodyOfEscapesOrOnesAtAnyLength) {
  const StreamShape shape{GetParam(), 3 * kRoundBytes - 8};
  for (const InstructionSet& set : instruction_sets()) {
    End<Decoder> decoder(shape, *set.kernels);
    for (size_t bytes = sizeof(MessageHeader); bytes < Encoder::output_space(shape) + 100; bytes += 29) {
      for (const Method method : {Method::kSingles, Method::kPairs}) {
        for (const std::byte filling : {std::byte{0}, std::byte{0xc0}, std::byte{0xff}}) {
          Bytes message(bytes, filling);
          const MessageHeader header{.bytes = bytes, .method = method, .next_depth = kMaxDepth};
          std::memcpy(message.data(), &header, sizeof header);
          ASSERT_FALSE(decode(decoder, message)) << set.name << ", " << bytes;
        }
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
    // Each strip reads half of the history.
    const Bytes next = make_strip(shape, Kind::kWave, 11);
    const std::optional<Bytes> next_result = decode(decoder, encode(encoder, next));
    ASSERT_TRUE(!next_result || (result && *next_result == next));
    refused += !next_result;
  }
  EXPECT_GT(refused, 150);  // the rest hit padding, or changed no prediction
}

}  // namespace
}  // namespace halyard::codec::test
