// Members of a new group that disagree about it, or come late. These jobs have a short start-up timeout.
#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

halyard_status create(const std::vector<int>& ranks, uint64_t tag, halyard_group& group) {
  return halyard_group_create(ranks.data(), ranks.size(), tag, &group);
}

// Each rank gives its own version, and then all give the same.
void disagree(const std::array<std::vector<int>, 3>& lists, uint64_t tag) {
  join();
  halyard_group group = nullptr;
  EXPECT_STATUS(create(lists[my_rank()], tag, group), HALYARD_TIMED_OUT);
  EXPECT_THAT(last_message(), testing::HasSubstr("different list"));
  EXPECT_THAT(lists[my_rank()], testing::Contains(halyard_last_error()->rank));
  EXPECT_NE(halyard_last_error()->rank, my_rank());

  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  // A rank that was not in the first attempt at this one may hear of its end only now.
  ASSERT_OK(create({0, 1, 2}, 0, group));
  EXPECT_OK(halyard_barrier(group));
  EXPECT_OK(halyard_finalize());
}

TEST(NewGroup, WithDifferentListsTimesOut) { disagree({{{0, 1, 2}, {0, 1, 2}, {1, 2}}}, 0); }
TEST(NewGroup, WithDifferentOrdersTimesOut) { disagree({{{0, 1, 2}, {0, 2, 1}, {0, 1, 2}}}, 0); }
TEST(NewGroup, WithDifferentTagsTimesOut) { disagree({{{0, 1, 2}, {0, 1, 2}, {0, 1, 2}}}, my_rank() == 0); }

// This job's start-up timeout is longer than the test may take.
TEST(NewGroup, WithAMemberThatFinalizesEndsAndCannotBeRetriedForEver) {
  join();
  halyard_group group = nullptr;
  if (my_rank() != 2) {
    halyard_status status = HALYARD_TIMED_OUT;
    while (status == HALYARD_TIMED_OUT) status = create(ranks_from(0, job_size()), 0, group);
    EXPECT_STATUS(status, HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), testing::HasSubstr("rank 2 has called halyard_finalize"));
    EXPECT_OK(halyard_barrier(make_group({0, 1, 3})));
  }
  EXPECT_OK(halyard_finalize());
}

// Rank 1 comes just before it hears of rank 0's timeout, as it would if that news were slow.
TEST(NewGroup, IsNotEndedAtOnceByAnEarlierCallsTimeout) {
  join();
  halyard_group group = nullptr;
  auto* cue = allocate<uint64_t>();
  if (my_rank() == 0) {
    signal_to(1, cue);
    EXPECT_STATUS(create({0, 1, 2}, 0, group), HALYARD_TIMED_OUT);
    signal_to(2, cue);
  } else {
    await(cue, 1);
  }
  if (my_rank() == 1) std::this_thread::sleep_for(5s - 100ms);
  ASSERT_OK(create({0, 1, 2}, 0, group));
  EXPECT_OK(halyard_barrier(group));
  EXPECT_OK(halyard_finalize());
}

// The others come at different times, and so have their own deadlines.
TEST(NewGroup, WaitsForALateMemberIfTheOthersCallAgain) {
  join();
  std::this_thread::sleep_for(my_rank() == 5 ? 12s : my_rank() * 200ms);
  halyard_group group = nullptr;
  int timeouts = 0;
  halyard_status status = HALYARD_OK;
  while ((status = create(ranks_from(0, job_size()), 0, group)) == HALYARD_TIMED_OUT) ++timeouts;
  ASSERT_OK(status);
  EXPECT_TRUE(timeouts > 0 || my_rank() == 5);
  EXPECT_OK(Exchange(group, torus(group, 100)).step(0));
  EXPECT_OK(halyard_finalize());
}

// This job's start-up timeout is longer than the test may take. Rank 0 waits for a member that is in a barrier, and
// only then joins rank 2, which began later. Neither the barrier nor rank 2's creation may fail.
TEST(NewGroup, WithTheEarliestDeadlineEndsOnceTheWholeJobWaits) {
  join();
  halyard_group group = nullptr;
  auto* cue = allocate<uint64_t>();
  if (my_rank() == 0) {
    signal_to(2, cue);
    EXPECT_STATUS(create({0, 1}, 0, group), HALYARD_TIMED_OUT);
    EXPECT_THAT(last_message(), testing::HasSubstr("before every rank of the job was waiting"));
    EXPECT_EQ(halyard_last_error()->rank, 1);
  }
  if (my_rank() == 2) await(cue, 1), std::this_thread::sleep_for(6s);
  if (my_rank() != 1) {
    EXPECT_OK(create({0, 2}, 0, group));
  }
  EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

TEST(NewGroup, WithDifferentListsTimesOutOnceTheWholeJobWaits) {
  join();
  halyard_group group = nullptr;
  EXPECT_STATUS(create(ranks_from(my_rank() == 2, 3), 0, group), HALYARD_TIMED_OUT);
  EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
