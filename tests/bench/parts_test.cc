#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>

#include <random>
#include <set>
#include <vector>

#include "base/handles.h"
#include "bench/histogram.h"
#include "bench/packet_loss.h"
#include "bench/ratio.h"
#include "bench/strip.h"

namespace halyard::bench {
namespace {

TEST(Ratio, DriftThatSlowsBothAlikeAddsNoError) {
  const auto [value, error] = paired_ratio(std::array{3.0, 9.0, 4.5}, std::array{2.0, 6.0, 3.0});
  EXPECT_DOUBLE_EQ(value, 1.5);
  EXPECT_NEAR(error, 0, 1e-12);
}

TEST(Ratio, TheIntervalHoldsTheTruthNineteenTimesInTwenty) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> drift(1, 2.5), noise(0.7, 1.3);
  for (const size_t rounds : {5, 40}) {
    int held = 0;
    for (int trial = 0; trial < 2000; ++trial) {
      std::vector<double> above(rounds), below(rounds);
      for (size_t round = 0; round < rounds; ++round) {
        const double pace = drift(random);
        above[round] = 1.1 * pace * noise(random);
        below[round] = pace * noise(random);
      }
      const auto [value, error] = paired_ratio(above, below);
      held += std::abs(value - 1.1) <= error;
    }
    EXPECT_NEAR(held / 2000.0, 0.95, 0.025);
  }
}

TEST(PacketLoss, KeepsAPacketFromTcpUntilItEnds) {
  const Fd listener(socket(AF_INET, SOCK_STREAM, 0)), caller(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  ASSERT_EQ(bind(listener.get(), name, size) | listen(listener.get(), 1) | getsockname(listener.get(), name, &size), 0);
  ASSERT_EQ(connect(caller.get(), name, size), 0);
  const Fd called(accept(listener.get(), nullptr, nullptr));
  pollfd arrival{called.get(), POLLIN, 0};
  {
    const PacketLoss loss(1);
    ASSERT_EQ(send(caller.get(), "x", 1, 0), 1);
    EXPECT_EQ(poll(&arrival, 1, 50), 0);
  }
  EXPECT_EQ(poll(&arrival, 1, 60'000), 1);
}

TEST(Strip, EveryByteIsCheckedAtEveryLengthAndAlignment) {
  std::vector<std::byte> memory(500);
  for (size_t bytes = 0; bytes < 450; ++bytes) {
    const auto strip = std::span(memory).subspan(bytes % 33, bytes);
    fill(strip, bytes);
    ASSERT_EQ(count_wrong(strip, bytes), 0);
    for (std::byte& byte : strip) {
      byte ^= std::byte{1};
      ASSERT_EQ(count_wrong(strip, bytes), 1);
      byte ^= std::byte{1};
    }
  }
}

TEST(Strip, NoWordRepeatsAndAllByteValuesAreAsCommon) {
  std::vector<std::byte> strip(1 << 16);
  std::set<uint64_t> words;
  std::array<int, 256> counts{};
  for (int step = 0; step < 16; ++step) {
    fill(strip, mix(step));
    for (size_t at = 0; at < strip.size(); at += 8) words.insert(load_word(&strip[at]));
    for (const std::byte byte : strip) ++counts[std::to_integer<int>(byte)];
  }
  EXPECT_EQ(words.size(), 16 * strip.size() / 8);
  for (const int count : counts) EXPECT_NEAR(count, 4096, 400);
}

TEST(Strip, AStaleStampIsWrong) {
  std::vector<std::byte> strip(3 * 4096);
  stamp(strip, mix(1));
  EXPECT_EQ(count_wrong_stamps(strip, mix(1)), 0);
  stamp(std::span(strip).first(2 * 4096), mix(2));
  EXPECT_GT(count_wrong_stamps(strip, mix(2)), 0);
}

TEST(Histogram, APercentileIsWithinOnePercentAtEveryScale) {
  for (Duration span = 1ns; span < 1000s; span = span * 11 / 10 + 1ns) {
    Histogram histogram;
    histogram.add(span);
    histogram.add(1h);
    EXPECT_NEAR(histogram.percentile(0.5).count(), span.count(), span.count() / 100.0);
    EXPECT_EQ(histogram.max(), 1h);
  }
}

TEST(Histogram, OneSlowRankShowsInTheSumsTail) {
  Histogram job, slow;
  for (int i = 0; i < 995; ++i) job.add(100us);
  for (int i = 0; i < 5; ++i) slow.add(50ms);
  job += slow;
  EXPECT_NEAR(in_seconds(job.percentile(0.99)), 100e-6, 1e-6);
  EXPECT_NEAR(in_seconds(job.percentile(0.999)), 50e-3, 0.5e-3);
  EXPECT_EQ(Histogram().percentile(0.5), 0ns);
}

}  // namespace
}  // namespace halyard::bench
