// Groups with one list and tag, which the members have not all made together, and which threads recover at once.
#include <future>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

constexpr halyard_init_options kResilient{.size = sizeof(halyard_init_options), .set_up_despite_failure = 1};

halyard_group make_like_group() { return make_group(ranks_from(0, job_size())); }

// A thread for each group recovers it, and checks a sum. At the `early` rank all but the first thread are late, and at
// the other ranks all but the last. Returns how many recoveries were refused.
int recover_by_threads(const std::vector<halyard_group>& groups, int early) {
  std::atomic<int> refused = 0;
  const auto use = [&](size_t index) {
    if (index != (my_rank() == early ? 0 : groups.size() - 1)) std::this_thread::sleep_for(300ms);
    if (const halyard_status status = recover(groups[index]); status != HALYARD_OK) {
      EXPECT_STATUS(status, HALYARD_MISMATCH);
      ++refused;
      return;
    }
    auto sum = static_cast<int64_t>(index);
    ASSERT_OK(halyard_allreduce(groups[index], &sum, &sum, 1, HALYARD_INT64, HALYARD_SUM));
    EXPECT_EQ(sum, index * job_size()) << "the groups were paired wrongly";
  };
  std::vector<std::thread> threads;
  threads.reserve(groups.size());
  for (size_t index = 0; index < groups.size(); ++index) threads.emplace_back(use, index);
  for (std::thread& thread : threads) thread.join();
  return refused;
}

// Only rank 0 still has the first group, so its second has the id of the others' third.
TEST(LikeGroups, ThatWereMadeAloneAreRecoveredByThreads) {
  const uint32_t incarnation = join(&kResilient);
  const halyard_group first = make_like_group();
  if (my_rank() != 0) {
    EXPECT_OK(halyard_group_destroy(first));
  }
  if (incarnation == 0) lose(2, HALYARD_WORLD);
  const std::vector groups{make_like_group(), make_like_group()};
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_EQ(recover_by_threads(groups, 0), 0);
  EXPECT_OK(halyard_finalize());
}

// The replacement's second parent has the id of the survivors' first, and both are destroyed.
TEST(LikeGroups, KeepTheirChildrenApartInAReplacementThatSkipsOne) {
  const uint32_t incarnation = join();
  const std::vector<int> all = ranks_from(0, job_size());
  const halyard_group earlier = incarnation == 0 ? make_like_group() : nullptr;
  const std::array parents{make_like_group(), make_like_group()};
  std::vector<halyard_group> children(parents.size());
  for (size_t index = 0; index < parents.size(); ++index) {
    ASSERT_OK(halyard_group_create_within(parents[index], all.data(), all.size(), 0, &children[index]));
    ASSERT_OK(halyard_group_destroy(parents[index]));
  }
  if (incarnation == 0) {
    EXPECT_OK(halyard_group_destroy(earlier));
    lose(2, HALYARD_WORLD);
  }
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_EQ(recover_by_threads(children, 0), 0);
  EXPECT_OK(halyard_finalize());
}

// The replacement's second group has the id of the survivors' third, and each has one newer group.
TEST(LikeGroups, AreNotPairedWronglyBesideATemporaryOne) {
  const uint32_t incarnation = join(&kResilient);
  const halyard_group first = make_like_group();
  if (my_rank() != 2) {
    EXPECT_OK(halyard_group_destroy(first));
  }
  if (incarnation == 0) lose(2, HALYARD_WORLD);
  const std::vector groups{make_like_group(), make_like_group()};
  if (incarnation == 0) make_like_group();
  ASSERT_OK(recover(HALYARD_WORLD));
  recover_by_threads(groups, 2);
  EXPECT_OK(halyard_finalize());
}

// The other thread stands for an idle OpenMP pool.
TEST(LikeGroups, AreRecoveredNewestFirstBesideATemporaryOneAndAnIdleThread) {
  const uint32_t incarnation = join(&kResilient);
  std::promise<void> end;
  const std::jthread idle([ended = end.get_future()] { ended.wait(); });
  const std::array groups{make_like_group(), make_like_group()};
  if (incarnation == 0) lose(2, make_like_group());
  EXPECT_OK(recover(groups[1]));
  EXPECT_OK(recover(groups[0]));
  end.set_value();
  EXPECT_OK(halyard_finalize());
}

// The threads that have met nobody must be told too.
TEST(LikeGroups, AreRefusedIfTheSurvivorsHoldOneThatTheReplacementSkips) {
  const uint32_t incarnation = join();
  if (incarnation == 0) make_like_group();
  const std::vector groups{make_like_group(), make_like_group()};
  if (incarnation == 0) lose(2, HALYARD_WORLD);
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_EQ(recover_by_threads(groups, 0), 2);
  EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

// An open bug. The replacement looks like one that still has the first group, and has left out the last.
TEST(LikeGroups, AreNotPairedWronglyByAReplacementThatSkipsOneAndKeepsAnother) {
  const uint32_t incarnation = join();
  const halyard_group first = incarnation == 0 ? make_like_group() : nullptr;
  const std::vector groups{make_like_group(), make_like_group()};
  const halyard_group last = make_like_group();
  if (incarnation == 0) {
    EXPECT_OK(halyard_group_destroy(first));
    EXPECT_OK(halyard_group_destroy(last));
    lose(1, HALYARD_WORLD);
  }
  ASSERT_OK(recover(HALYARD_WORLD));
  recover_by_threads(groups, 0);
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
