// A small group on one host changes to flat rounds or to its butterfly once it has made many calls.
#include <cfenv>
#include <cmath>
#include <thread>

#include "collective/helpers.h"

namespace halyard::test {
namespace {

constexpr int kManyCalls = 260;  // more than kFirstRoundsOnTree

class Butterfly : public testing::Test {
 protected:
  void SetUp() override {
    if (job_size() < 2 || job_size() > 9) GTEST_SKIP();
  }
  static void make_many_calls(halyard_group group) {
    for (int call = 0; call < kManyCalls; ++call) ASSERT_OK(halyard_sync(group));
  }
};

// The second and third sums would differ between members that each folded their own.
std::vector<double> three_sums(halyard_group group, size_t each) {
  const halyard_combine add = [](void* into, const void* from, size_t count, void*) {
    for (size_t at = 0; at < count; ++at)
      static_cast<double*>(into)[at] += static_cast<const double*>(from)[at] + my_rank() * 1e-9;
  };
  std::vector<double> sums(3 * each);
  for (size_t at = 0; at < sums.size(); ++at) sums[at] = std::exp((my_rank() * 31 + at * at) % 23 * 0.7) / 3;
  EXPECT_OK(halyard_allreduce(group, &sums[0], &sums[0], each, HALYARD_DOUBLE, HALYARD_SUM));
  EXPECT_OK(halyard_allreduce_with(group, &sums[each], &sums[each], each, sizeof(double), add, nullptr));
  std::fesetround(my_rank() == job_size() / 2 ? FE_UPWARD : FE_TONEAREST);
  EXPECT_OK(halyard_allreduce(group, &sums[2 * each], &sums[2 * each], each, HALYARD_DOUBLE, HALYARD_SUM));
  std::fesetround(FE_TONEAREST);
  return sums;
}

TEST_F(Butterfly, GivesTheSameResultsAsTheTreeBitForBit) {
  const halyard_group group = make_group(ranks_from(0, job_size()));
  const auto sums = [&] {
    std::vector<std::vector<double>> all;
    for (const size_t count : {1, 2, 40, 128, 129, 1000}) all.push_back(three_sums(group, count));
    return all;
  };
  const auto on_the_tree = sums();
  make_many_calls(group);
  EXPECT_EQ(sums(), on_the_tree);

  for (const size_t bytes : {1, 8, 9, 1024, 1025, 65'536 / job_size()}) {
    std::vector<uint8_t> all(bytes * job_size());
    fill(&all[my_rank() * bytes], bytes, my_rank());
    ASSERT_OK(halyard_allgather(group, &all[my_rank() * bytes], all.data(), bytes));
    for (int root = 0; root < job_size(); ++root) {
      EXPECT_TRUE(is_filled(&all[root * bytes], bytes, root));
      std::vector<uint8_t> data(&all[my_rank() * bytes], &all[my_rank() * bytes] + bytes);
      ASSERT_OK(halyard_broadcast(group, data.data(), bytes, root));
      EXPECT_TRUE(is_filled(data.data(), bytes, root));
    }
  }
  EXPECT_OK(halyard_group_destroy(group));
}

TEST_F(Butterfly, FailsAtEveryMemberIfOneMakesAnotherCallOrHasLeft) {
  for (const bool leaves : {false, true}) {
    const halyard_group group = make_group(ranks_from(0, job_size()));
    make_many_calls(group);
    const bool is_odd = my_rank() == job_size() - 1;
    int word = my_rank();
    if (!is_odd || !leaves) {
      EXPECT_STATUS(halyard_broadcast(group, &word, sizeof word, is_odd), HALYARD_MISMATCH);
      EXPECT_THAT(last_message(), testing::HasSubstr(leaves ? "halyard_group_destroy" : "from member 1"));
      EXPECT_STATUS(halyard_sync(group), HALYARD_MISMATCH);
    }
    EXPECT_EQ(word, my_rank());
    EXPECT_OK(halyard_group_destroy(group));
  }
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
}

TEST_F(Butterfly, MeetsAMemberWhoseDataIsTooLongForAFlatRound) {
  const halyard_group group = make_group(ranks_from(0, job_size()));
  make_many_calls(group);
  std::vector<double> terms(my_rank() == 1 ? 1000 : 1, 1.0);
  EXPECT_STATUS(halyard_allreduce(group, terms.data(), terms.data(), terms.size(), HALYARD_DOUBLE, HALYARD_SUM),
                HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), testing::HasSubstr("rank 1 called halyard_allreduce of 1000 elements"));
  EXPECT_THAT(terms, testing::Each(1.0));
  EXPECT_OK(halyard_group_destroy(group));
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
}

// They come in every order, and some after the others have gone to sleep.
TEST_F(Butterfly, GivesEachCallItsOwnSumThoughMembersComeLate) {
  const halyard_group group = make_group(ranks_from(0, job_size()));
  make_many_calls(group);
  for (int call = 0; call < 100; ++call) {
    const int lateness = (call + 1) * (my_rank() + 3) % 11;
    if (lateness > 6) std::this_thread::sleep_for(std::chrono::microseconds(lateness * 300));
    std::vector<int32_t> sums(call % 3 == 0 ? 300 : 1, call + my_rank());
    ASSERT_OK(halyard_allreduce(group, sums.data(), sums.data(), sums.size(), HALYARD_INT32, HALYARD_SUM));
    EXPECT_THAT(sums, testing::Each(job_size() * (2 * call + job_size() - 1) / 2));
  }
  EXPECT_OK(halyard_group_destroy(group));
}

}  // namespace
}  // namespace halyard::test
