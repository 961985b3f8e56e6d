#include <thread>

#include "collective/helpers.h"

namespace halyard::test {
namespace {

using namespace std::chrono_literals;

int sum_over(halyard_group group, int32_t value) {
  EXPECT_OK(halyard_allreduce(group, &value, &value, 1, HALYARD_INT32, HALYARD_SUM));
  return value;
}

halyard_group everyone(uint64_t tag = 0) { return make_group(ranks_from(0, job_size()), tag); }

void destroy(halyard_group group) { EXPECT_OK(halyard_group_destroy(group)); }

TEST(Group, NeedsOnlyItsMembers) {
  const std::vector<int> ranks = ranks_from(my_rank() % 3, job_size(), 3);
  const halyard_group group = make_group(ranks);
  int size = 0;
  int member = 0;
  int rank = 0;
  EXPECT_OK(halyard_group_size(group, &size));
  EXPECT_OK(halyard_group_member(group, &member));
  EXPECT_OK(halyard_group_rank_of(group, size - 1, &rank));
  EXPECT_EQ(std::tuple(size, member, rank), std::tuple(ranks.size(), my_rank() / 3, ranks.back()));
  for (int round = 0; round < 5 * (1 + my_rank() % 3); ++round) EXPECT_EQ(sum_over(group, round), round * size);
  destroy(group);
}

TEST(Group, RefusesBadArguments) {
  halyard_group group = nullptr;
  const int self = my_rank();
  int rank = 0;
  EXPECT_STATUS(halyard_group_rank_of(HALYARD_WORLD, job_size(), &rank), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_group_destroy(HALYARD_WORLD), HALYARD_INVALID_ARGUMENT);

  group = make_group({self});
  const Exchange exchange(group, {});
  EXPECT_STATUS(halyard_group_destroy(group), HALYARD_INVALID_ARGUMENT);
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
  destroy(group);
  EXPECT_STATUS(halyard_group_destroy(group), HALYARD_INVALID_ARGUMENT);

  for (const std::vector<int>& ranks : {std::vector<int>{}, {self, self}, {self, -1}, {self, job_size()}, {self + 1}}) {
    EXPECT_STATUS(halyard_group_create(ranks.data(), ranks.size(), 0, &group), HALYARD_INVALID_ARGUMENT);
    begin_another_job();
  }
  EXPECT_STATUS(halyard_group_create(nullptr, 1, 0, &group), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_group_create(&self, 1, 0, nullptr), HALYARD_INVALID_ARGUMENT);
  begin_another_job();
}

TEST(Group, UsingItOrItsHaloObjectAfterDestructionIsAnError) {
  const halyard_group group = make_group(ranks_from(0, job_size()));
  Exchange exchange(group, torus(group, 100));
  ASSERT_OK(halyard_halo_destroy(exchange.halo()));
  destroy(group);
  // These take the memory and the slots that the destroyed objects had.
  const halyard_group later = make_group(ranks_from(0, job_size()));
  Exchange later_exchange(later, torus(later, 100));
  EXPECT_OK(later_exchange.step(0));
  destroy(everyone());  // so that no member is still in that step

  EXPECT_STATUS(halyard_halo_start(exchange.halo()), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), testing::HasSubstr("halo object, or it has been destroyed"));
  EXPECT_STATUS(halyard_halo_destroy(exchange.halo()), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_barrier(group), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), testing::HasSubstr("group, or it has been destroyed"));
  EXPECT_STATUS(halyard_sync(reinterpret_cast<halyard_group>(later_exchange.halo())), HALYARD_INVALID_ARGUMENT);
  int never_set = 0;
  EXPECT_STATUS(halyard_sync(reinterpret_cast<halyard_group>(&never_set)), HALYARD_INVALID_ARGUMENT);

  EXPECT_STATUS(later_exchange.step(1), HALYARD_MISMATCH);
  begin_another_job();
}

TEST(Group, MembersMayDestroyItAtDifferentTimes) {
  halyard_group old = everyone();
  for (int round = 0; round < 6; ++round) {
    if (my_rank() % 2) destroy(old);
    const halyard_group group = everyone();
    if (my_rank() % 2 == 0) destroy(old);
    EXPECT_EQ(sum_over(group, 1), job_size());
    std::vector<uint8_t> data(70'000);
    if (my_rank() == 0) fill(data.data(), data.size(), round);
    ASSERT_OK(halyard_broadcast(group, data.data(), data.size(), 0));
    EXPECT_TRUE(is_filled(data.data(), data.size(), round));
    old = group;
    if (round % 2) continue;
    destroy(old);
    old = everyone();
  }
  destroy(old);
}

TEST(Group, EachThreadMayHaveItsOwn) {
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 3; ++thread) {
    threads.emplace_back([thread] {
      const halyard_group group = everyone(thread);
      const halyard_group other = everyone(thread);
      Exchange exchange(group, torus(group, 1000));
      for (int step = 0; step < 30; ++step) {
        ASSERT_OK(exchange.step(step * 3 + thread));
        EXPECT_EQ(sum_over(group, step + thread), (step + thread) * job_size());
        if (step != 10 + thread) continue;
        ASSERT_OK(halyard_sync(other));
      }
      EXPECT_OK(halyard_halo_destroy(exchange.halo()));
      destroy(group);
      destroy(other);
    });
  }
}

TEST(Group, ThatBreaksFailsEveryThreadsWaitsInThatGroupAlone) {
  if (job_size() == 1) GTEST_SKIP();
  auto* never = allocate<uint64_t>();
  const halyard_group group = everyone();
  const int breaker = job_size() - 1;
  std::jthread waiter([&] {
    const halyard_wait_options options{.size = sizeof options, .group = group};
    EXPECT_STATUS(halyard_wait(never, HALYARD_NE, 0, &options, nullptr), HALYARD_MISMATCH);
    EXPECT_EQ(halyard_last_error()->rank, breaker);
  });
  if (my_rank() == breaker) break_group(group);
  waiter.join();
  EXPECT_STATUS(halyard_sync(group), HALYARD_MISMATCH);
  int met = 0;
  EXPECT_OK(halyard_test(never, HALYARD_NE, 0, nullptr, &met, nullptr));
  EXPECT_OK(halyard_free(never));
  destroy(group);
}

TEST(Group, ThatBreaksInterruptsTheMakingOfOneWithinIt) {
  if (job_size() == 1) GTEST_SKIP();
  const halyard_group parent = everyone();
  const std::vector<int> ranks = ranks_from(0, job_size());
  halyard_group child = nullptr;
  if (my_rank() == 0)
    std::this_thread::sleep_for(20ms), break_group(parent);
  else
    EXPECT_STATUS(halyard_group_create_within(parent, ranks.data(), ranks.size(), 0, &child), HALYARD_MISMATCH);
  destroy(parent);
}

}  // namespace
}  // namespace halyard::test
