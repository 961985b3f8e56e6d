// The table of endpoints from one incarnation to the next.
#include <gtest/gtest.h>

#include <numeric>

#include "mesh/restarting_world.h"

namespace halyard::launcher::mesh {
namespace {

class Baselines : public testing::Test {
 protected:
  // So large that repeated questions, whose number depends on this machine's speed, do not add up to one.
  static constexpr size_t kPartBytes = 8 * kKiB;

  void make(size_t hosts) {
    tokens_.resize(hosts);
    parts_.resize(hosts);
    for (size_t place = 0; place < hosts; ++place) replace(place);
    ASSERT_TRUE(restart());
  }
  void change(size_t place) {
    parts_[place] = encoding::encode(random_());
    parts_[place].resize(kPartBytes);
  }
  void replace(size_t place) {
    tokens_[place] = random_() | 1;
    change(place);
  }
  bool restart() { return world_.start(tokens_, parts_, tokens_.size()) == tokens_.size(); }
  ptrdiff_t hosts_that_received_over(size_t parts) const {
    return std::ranges::count_if(world_.hosts,
                                 [&](const auto& each) { return each.second.received / kPartBytes > parts; });
  }
  void stir() {
    const size_t place = random_() % tokens_.size();
    const size_t other = random_() % tokens_.size();
    const uint64_t what = random_() % 4;
    if (what == 0) change(place);
    if (what == 1) replace(place);
    if (what >= 2) std::swap(tokens_[place], tokens_[other]);
    if (what == 3) std::swap(parts_[place], parts_[other]);
  }
  // Every other incarnation is abandoned when only some hosts have its table.
  void churn(int incarnations) {
    for (int incarnation = 0; incarnation < incarnations; ++incarnation) {
      stir();
      const size_t wanted = incarnation % 2 == 0 ? random_() % tokens_.size() : tokens_.size();
      ASSERT_GE(world_.start(tokens_, parts_, wanted), wanted) << incarnation;
    }
  }

  RestartingWorld world_;
  std::vector<Token> tokens_;
  std::vector<Bytes> parts_;
  std::mt19937_64 random_{1};
};

TEST_F(Baselines, LetARestartSendOnlyThePartsThatHaveChanged) {
  make(40);
  EXPECT_EQ(hosts_that_received_over(38), 40);
  ASSERT_TRUE(restart());
  EXPECT_EQ(hosts_that_received_over(0), 0);
  change(17);
  ASSERT_TRUE(restart());
  EXPECT_EQ(hosts_that_received_over(2), 0);  // once on its way up, and once on its way down
}

TEST_F(Baselines, ThatASpareLacksCostOnlyItsNeighboursTheWholeTable) {
  make(23);
  for (size_t place = 0; place < tokens_.size(); ++place) {
    replace(place);
    ASSERT_TRUE(restart()) << place;
    EXPECT_LE(hosts_that_received_over(2), 6) << place;
  }
}

TEST_F(Baselines, ServeThoughALostHostChangesTheTree) {
  make(40);
  tokens_.erase(tokens_.begin());
  parts_.erase(parts_.begin());
  change(20);
  ASSERT_TRUE(restart());
  EXPECT_EQ(hosts_that_received_over(2), 0);
}

TEST_F(Baselines, ThatDifferNeverPutAnOldPartInATable) {
  make(12);
  churn(200);
}

TEST_F(Baselines, NorDoLettersThatAreLostRepeatedOrOvertaken) {
  make(12);
  world_.trouble = std::bernoulli_distribution(0.1);
  churn(8);
}

}  // namespace
}  // namespace halyard::launcher::mesh
