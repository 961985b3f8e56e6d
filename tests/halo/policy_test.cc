// The choice to compress, made by a ring of simulated members in lock-step.
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "halo/compression_policy.h"

namespace halyard {
namespace {

// Milliseconds for a step, raw and compressed.
struct Costs {
  double raw;
  double compressed;
};

class Ring {
 public:
  explicit Ring(size_t members, unsigned seed = 1) : members_(members), random_(seed) {}

  // The slowest member sets the pace. Each step's time varies by `noise`, and each member's view of it as much again.
  // A paced program takes at least `pace` for a step. Returns the share of the steps at which all members compressed.
  double run(int steps, Costs costs, double noise = 0.05, double pace = 0) {
    int compressed_steps = 0;
    std::lognormal_distribution<double> jitter(0, noise);
    for (int step = 0; step < steps; ++step) {
      const size_t compressing = std::ranges::count_if(members_, &CompressionPolicy::compresses);
      compressed_steps += compressing == members_.size();
      split_steps += compressing != 0 && compressing != members_.size();
      const double time =
          jitter(random_) * std::max(compressing < members_.size() ? costs.raw : 0, compressing ? costs.compressed : 0);
      const std::vector<CompressionPolicy> before = members_;
      for (size_t each = 0; each < members_.size(); ++each) {
        for (const size_t shift : {size_t{1}, members_.size() - 1})
          members_[each].merge(before[(each + shift) % members_.size()].gossip());
        const double seen = time * jitter(random_);
        members_[each].on_step(duration(std::max(seen, pace)), duration(seen));
      }
    }
    return 1.0 * compressed_steps / steps;
  }

  int split_steps = 0;

 private:
  static Duration duration(double milliseconds) { return Duration(static_cast<int64_t>(milliseconds * 1e6)); }

  std::vector<CompressionPolicy> members_;
  std::mt19937 random_;
};

TEST(CompressionPolicy, CompressesWhereTheNetworkIsTheLimit) { EXPECT_GT(Ring(16).run(2000, {7, 4.5}), 0.98); }

TEST(CompressionPolicy, StopsWhereTheProcessorsAreTheLimit) { EXPECT_LT(Ring(16).run(2000, {1, 1.6}), 0.04); }

TEST(CompressionPolicy, CutsShortATrialThatCompressionIsClearlyLosing) {
  Ring ring(16);
  ring.run(128, {1, 2});
  EXPECT_DOUBLE_EQ(ring.run(1024, {1, 2}), 14.0 / 1024);
  EXPECT_EQ(ring.split_steps, 0);
}

TEST(CompressionPolicy, CutsShortATrialThatRawStripsAreClearlyLosing) {
  Ring ring(16);
  ring.run(128, {9, 4});
  EXPECT_DOUBLE_EQ(ring.run(2048, {9, 4}), 1 - 8.0 / 2048);
  EXPECT_EQ(ring.split_steps, 0);
}

TEST(CompressionPolicy, ASlowdownThatLeavesTheChoiceAheadForcesNoTrial) {
  Ring ring(16);
  ring.run(2560, {10, 4});
  EXPECT_EQ(ring.run(4096, {17, 7}), 1);
  EXPECT_LT(ring.run(1024, {17, 30}), 0.5);
}

TEST(CompressionPolicy, NoiseSeldomCutsShortATrialThatCompressionWouldWin) {
  double total = 0;
  for (unsigned seed = 0; seed < 40; ++seed) {
    Ring ring(64, seed);
    ring.run(256, {1, 2});
    ring.run(128, {7, 4.7}, 0.5);
    total += ring.run(512, {7, 4.7}, 0.5);
  }
  EXPECT_GT(total / 40, 0.9);
}

TEST(CompressionPolicy, StopsWhereCompressionGainsNothing) { EXPECT_LT(Ring(16).run(20'000, {5, 5}, 0.01), 0.03); }

TEST(CompressionPolicy, JudgesAPacedProgramByItsTimeInTheExchange) {
  EXPECT_GT(Ring(16).run(4000, {4, 2}, 0.05, 5), 0.98);
  EXPECT_LT(Ring(16).run(4000, {1, 2}, 0.05, 5), 0.07);
}

TEST(CompressionPolicy, IsSeldomMisledByNoisyMachines) {
  double total = 0;
  for (unsigned seed = 0; seed < 40; ++seed) total += Ring(16, seed).run(2000, {7, 4.7}, 0.5);
  EXPECT_GT(total / 40, 0.94);
}

TEST(CompressionPolicy, FollowsANetworkThatChangesLateInARun) {
  Ring ring(16);
  ring.run(50'000, {1, 1.6});
  ring.run(400, {7, 4.5});
  EXPECT_GT(ring.run(2000, {7, 4.5}), 0.97);
  ring.run(1200, {1, 1.6});
  EXPECT_LT(ring.run(2000, {1, 1.6}), 0.04);
}

TEST(CompressionPolicy, MembersComeToAgreeEvenIfAnEpochIsTooShortForNewsToCrossTheJob) {
  for (unsigned seed = 0; seed < 3; ++seed) {
    Ring ring(400, seed);
    ring.run(6000, {5, 4.85}, 0.3);
    EXPECT_LT(ring.split_steps, 2000);
    ring.run(1500, {9, 4});
    EXPECT_GT(ring.run(1000, {9, 4}), 0.9);
  }
}

}  // namespace
}  // namespace halyard
