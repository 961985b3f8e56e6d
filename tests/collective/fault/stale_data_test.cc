// No message, and no block of memory, may pass for that of another group, call or job.
#include <sys/mman.h>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

using testing::HasSubstr;

halyard_status add_up(halyard_group group, int64_t& value) {
  return halyard_allreduce(group, &value, &value, 1, HALYARD_INT64, HALYARD_SUM);
}

// Rank 2 enters the new group's sum only when rank 1's call on the old one has ended.
TEST(Destroyed, AGroupsLateMessageDoesNotReachTheNextGroup) {
  join();
  auto* cue = allocate<uint64_t>();
  const halyard_group old = my_rank() != 2 ? make_group({0, 1}, 1) : nullptr;
  if (my_rank() == 0) {
    EXPECT_OK(halyard_group_destroy(old));
  }
  const halyard_group fresh = my_rank() != 1 ? make_group({0, 2}, 2) : nullptr;
  int64_t value = std::array{1, 1'000'000, 2}[my_rank()];
  if (my_rank() == 1) {
    await(cue, 1);
    EXPECT_STATUS(add_up(old, value), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), HasSubstr("rank 0 called halyard_group_destroy"));
    signal_to(2, cue);
  } else {
    my_rank() == 0 ? signal_to(1, cue) : await(cue, 1);
    EXPECT_OK(add_up(fresh, value));
    EXPECT_EQ(value, 3);
  }
  EXPECT_OK(halyard_finalize());
}

// With 11 members, rank 9 has a parent and a child.
TEST(Destroyed, AGroupFailsEveryOtherMembersCalls) {
  join();
  const halyard_group group = make_group(ranks_from(0, job_size()));
  if (my_rank() == 9) {
    EXPECT_OK(halyard_group_destroy(group));
  } else {
    for (int call = 0; call < 3; ++call) {
      EXPECT_STATUS(halyard_barrier(group), HALYARD_MISMATCH);
      EXPECT_THAT(last_message(), HasSubstr("rank 9 called halyard_group_destroy"));
    }
  }
  EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

// The two objects are alike, so nothing but their past tells the ones that remain apart.
TEST(Destroyed, HaloObjectsThatDifferDoNotPairTheRestWrongly) {
  join();
  const std::vector<halyard_edge> edges = torus(HALYARD_WORLD, 8);
  std::array exchanges{Exchange(HALYARD_WORLD, edges), Exchange(HALYARD_WORLD, edges)};
  const halyard_group meeting = make_group(ranks_from(0, job_size()));
  const bool is_odd_one = my_rank() == 1;
  EXPECT_STATUS(halyard_halo_destroy(exchanges[is_odd_one].halo()), HALYARD_MISMATCH);
  ASSERT_OK(halyard_sync(meeting));
  EXPECT_STATUS(exchanges[!is_odd_one].step(0), HALYARD_MISMATCH);
  EXPECT_STATUS(halyard_barrier(HALYARD_WORLD), HALYARD_MISMATCH);
  EXPECT_OK(halyard_finalize());
}

// Returns when every member knows that the group is broken.
void break_everywhere(halyard_group group, const uint64_t* never) {
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  if (my_rank() == 0) break_group(group);
  const halyard_wait_options options{.size = sizeof options, .group = group};
  EXPECT_STATUS(halyard_wait(never, HALYARD_NE, 0, &options, nullptr), HALYARD_MISMATCH);
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
}

// The arena has room for about twenty such groups.
TEST(Destroyed, ABrokenGroupAndItsHaloObjectGiveTheirMemoryBack) {
  join();
  const auto* never = allocate<uint64_t>();
  for (int round = 0; round < 100; ++round) {
    const halyard_group group = make_group(ranks_from(0, job_size()), round);
    const Exchange exchange(group, torus(group, 50'000));
    break_everywhere(group, never);
    EXPECT_STATUS(halyard_halo_destroy(exchange.halo()), HALYARD_MISMATCH);
    EXPECT_OK(halyard_group_destroy(group));
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Destroyed, ACheckpointObjectOfABrokenGroupGivesItsMemoryBack) {
  join();
  const auto* never = allocate<uint64_t>();
  std::vector<char> state(1 << 20);
  for (int round = 0; round < 100; ++round) {
    const halyard_group group = make_group(ranks_from(0, job_size()), round);
    const std::string name = "round-" + std::to_string(round);
    const halyard_checkpoint_options options{.size = sizeof options, .name = name.c_str()};
    halyard_checkpoint checkpoint = nullptr;
    uint64_t step = 0;
    ASSERT_OK(halyard_checkpoint_create(group, &options, &checkpoint));
    ASSERT_OK(halyard_checkpoint_add(checkpoint, "state", state.data(), state.size()));
    ASSERT_STATUS(halyard_checkpoint_restore(checkpoint, &step), HALYARD_NO_CHECKPOINT);
    ASSERT_OK(halyard_checkpoint_save(checkpoint, 1));
    if (round % 2 == 0) {  // otherwise the group may break while the save is under way
      ASSERT_OK(halyard_checkpoint_wait(checkpoint));
    }
    break_everywhere(group, never);
    EXPECT_THAT(halyard_checkpoint_destroy(checkpoint),
                testing::AnyOf(HALYARD_OK, round % 2 == 0 ? HALYARD_OK : HALYARD_MISMATCH));
    EXPECT_OK(halyard_group_destroy(group));
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Child, StaysBrokenWhenItsParentIsMadeAgain) {
  join();
  const std::vector<int> all = ranks_from(0, 3);
  const halyard_group parent = make_group(all, 1);
  halyard_group child = nullptr;
  int64_t value = 1'000'000;
  if (my_rank() != 2) {
    ASSERT_OK(halyard_group_create_within(parent, all.data(), 2, 0, &child));
  }
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  if (my_rank() == 2) std::this_thread::sleep_for(300ms), break_group(parent);
  if (my_rank() == 1) {
    EXPECT_STATUS(add_up(child, value), HALYARD_MISMATCH);
  }
  EXPECT_OK(halyard_group_destroy(parent));
  const auto* never = allocate<uint64_t>();
  make_group(all, 1);
  if (my_rank() != 2) {
    const halyard_wait_options options{.size = sizeof options, .group = child};
    EXPECT_STATUS(halyard_wait(never, HALYARD_NE, 0, &options, nullptr), HALYARD_MISMATCH);
    EXPECT_STATUS(add_up(child, value), HALYARD_MISMATCH);
  }
  EXPECT_OK(halyard_finalize());
}

// Rank 0 never makes the first attempt, so rank 1's message for it stays in its mailbox.
TEST(Child, IsMadeAfreshWithinAParentThatWasMadeAgain) {
  join();
  const std::vector<int> all = ranks_from(0, 3);
  halyard_group parent = make_group(all, 1);
  halyard_group child = nullptr;
  if (my_rank() == 2) std::this_thread::sleep_for(300ms), break_group(parent);
  if (my_rank() == 1) {
    EXPECT_STATUS(halyard_group_create_within(parent, all.data(), 2, 0, &child), HALYARD_MISMATCH);
  }
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  EXPECT_OK(halyard_group_destroy(parent));
  parent = make_group(all, 1);
  if (my_rank() != 2) {
    ASSERT_OK(halyard_group_create_within(parent, all.data(), 2, 0, &child));
    EXPECT_OK(halyard_barrier(child));
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Barrier, IsNotMetByASync) {
  join();
  EXPECT_STATUS(my_rank() == 1 ? halyard_sync(HALYARD_WORLD) : halyard_barrier(HALYARD_WORLD), HALYARD_MISMATCH);
  EXPECT_OK(halyard_finalize());
}

TEST(Broadcast, OnlyReadsTheRootsBuffer) {
  join();
  constexpr size_t kBytes = (1 << 20) + 100;
  void* data = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (int root = 0; root < job_size(); ++root) {
    if (my_rank() == root) fill(data, kBytes, root), mprotect(data, kBytes, PROT_READ);
    ASSERT_OK(halyard_broadcast(HALYARD_WORLD, data, kBytes, root));
    EXPECT_TRUE(is_filled(data, kBytes, root));
    mprotect(data, kBytes, PROT_READ | PROT_WRITE);
  }
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
