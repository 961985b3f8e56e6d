// Groups with one list and tag, of which the members hold different ones.
#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

halyard_group make_like_group() { return make_group(ranks_from(0, job_size())); }

// A thread for each group checks a sum. At rank 0 all but the first thread are late, and elsewhere all but the last.
void use_by_threads(const std::vector<halyard_group>& groups) {
  const auto use = [&](size_t index) {
    if (index != (my_rank() == 0 ? 0 : groups.size() - 1)) std::this_thread::sleep_for(300ms);
    auto sum = static_cast<int64_t>(index);
    ASSERT_OK(halyard_allreduce(groups[index], &sum, &sum, 1, HALYARD_INT64, HALYARD_SUM));
    EXPECT_EQ(sum, index * job_size()) << "the groups were paired wrongly";
  };
  std::vector<std::jthread> threads;
  threads.reserve(groups.size());
  for (size_t index = 0; index < groups.size(); ++index) threads.emplace_back(use, index);
}

// The second incarnation skips the first group. Rank 0 keeps an older one, and only rank 2 the last.
TEST(LikeGroups, AndTheirChildrenAreNotPairedWronglyAfterARestart) {
  const uint32_t incarnation = join();
  const std::vector<int> all = ranks_from(0, job_size());
  if (incarnation == 0) make_like_group();
  if (const halyard_group older = make_like_group(); my_rank() != 0) {
    EXPECT_OK(halyard_group_destroy(older));
  }
  std::vector groups{make_like_group(), make_like_group()};
  for (const halyard_group parent : {make_like_group(), make_like_group()}) {
    ASSERT_OK(halyard_group_create_within(parent, all.data(), all.size(), 0, &groups.emplace_back()));
    ASSERT_OK(halyard_group_destroy(parent));
  }
  if (const halyard_group last = make_like_group(); my_rank() != 2) {
    EXPECT_OK(halyard_group_destroy(last));
  }
  if (incarnation == 0) lose(2, HALYARD_WORLD), start_again();
  use_by_threads(groups);
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
