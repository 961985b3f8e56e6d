// No message, and no block of memory, may pass for that of another group, call or job.
#include <sys/mman.h>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

using testing::HasSubstr;

constexpr halyard_init_options kResilient{.size = sizeof(halyard_init_options), .set_up_despite_failure = 1};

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
  const std::array exchanges{Exchange(HALYARD_WORLD, edges), Exchange(HALYARD_WORLD, edges)};
  const halyard_group meeting = make_group(ranks_from(0, job_size()));
  const bool is_odd_one = my_rank() == 1;
  EXPECT_STATUS(halyard_halo_destroy(exchanges[is_odd_one].halo()), HALYARD_MISMATCH);
  ASSERT_OK(halyard_sync(meeting));
  EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), testing::HasSubstr("destroyed different halo objects"));
  halyard_halo_destroy(exchanges[!is_odd_one].halo());
  ASSERT_OK(halyard_recover(HALYARD_WORLD));
  EXPECT_OK(Exchange(HALYARD_WORLD, edges).step(0));
  EXPECT_OK(halyard_finalize());
}

// So it is when a failure cuts into the replacing of an object by a like one, and only some members have the new one.
TEST(Destroyed, HaloObjectsOfABrokenGroupMayStandInForEachOther) {
  join();
  const std::vector<int> ranks = ranks_from(0, job_size());
  halyard_group child = nullptr;
  ASSERT_OK(halyard_group_create_within(HALYARD_WORLD, ranks.data(), ranks.size(), 0, &child));
  std::array exchanges{Exchange(child, torus(child, 8)), Exchange(child, torus(child, 8))};
  ASSERT_OK(halyard_sync(make_group(ranks)));
  ASSERT_OK(halyard_recover(HALYARD_WORLD));
  const bool is_odd_one = my_rank() == 1;
  EXPECT_STATUS(halyard_halo_destroy(exchanges[is_odd_one].halo()), HALYARD_PEER_FAILED);
  ASSERT_OK(halyard_recover(child));
  EXPECT_OK(exchanges[!is_odd_one].step(0));
  EXPECT_OK(halyard_finalize());
}

TEST(Destroyed, AGroupCannotBeRecovered) {
  join();
  const halyard_group group = make_group({0, 1});
  if (my_rank() == 1) {
    EXPECT_OK(halyard_group_destroy(group));
  } else {
    EXPECT_STATUS(halyard_recover(group), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), HasSubstr("rank 1 has destroyed it"));
  }
  EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

// The member that destroys the group makes no call until all the others, the replacement too, have been told.
void destroy_beside_failure(int victim, bool is_first) {
  const uint32_t incarnation = join();
  auto* told = allocate<uint64_t>();
  const halyard_group group = make_group(ranks_from(0, job_size()), 1);
  const halyard_group others = make_group(ranks_from(0, job_size()), 2);
  if (my_rank() == 1 && is_first) {
    EXPECT_OK(halyard_group_destroy(group));
  }
  if (incarnation == 0) lose(victim, HALYARD_WORLD);
  ASSERT_OK(recover(others));
  if (my_rank() == 1) {
    if (!is_first) {
      EXPECT_OK(halyard_group_destroy(group));
    }
    const auto end = std::chrono::steady_clock::now() + 30s;
    while (std::cmp_less(std::atomic_ref(*told).load(), job_size() - 1)) {
      ASSERT_LT(std::chrono::steady_clock::now(), end) << "the others are still in halyard_recover";
      std::this_thread::sleep_for(10ms);
    }
  } else {
    EXPECT_STATUS(recover(group), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), HasSubstr("rank 1 has destroyed it"));
    signal_to(1, told);
  }
  EXPECT_OK(halyard_barrier(others));
  EXPECT_OK(halyard_finalize());
}

TEST(Destroyed, AGroupCannotBeRecoveredByTheReplacementOfALeaf) { destroy_beside_failure(3, false); }
TEST(Destroyed, AGroupCannotBeRecoveredThoughItsOnlyWitnessHasFailed) { destroy_beside_failure(0, true); }

// The replacement repeats a loop that the others have finished. It must learn that from their halyard_finalize.
TEST(Destroyed, AGroupThatHasFinishedItsLoopFailsNoMemberThatIsStillInIt) {
  const uint32_t incarnation = join(&kResilient);
  const halyard_group group = make_group(ranks_from(0, job_size()), 1);
  int64_t value = 0;
  halyard_checkpoint checkpoint = nullptr;
  ASSERT_OK(halyard_checkpoint_create(group, nullptr, &checkpoint));
  ASSERT_OK(halyard_checkpoint_add(checkpoint, "value", &value, sizeof value));
  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) status = halyard_barrier(group);
  EXPECT_OK(status);
  if (incarnation == 0) lose(0, HALYARD_WORLD);
  if (my_rank() == 1) {  // it stands for a member that was held back
    EXPECT_STATUS(recover(group), HALYARD_MISMATCH);
    EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_LEFT) << last_message();
  }
  EXPECT_OK(halyard_checkpoint_destroy(checkpoint));
  EXPECT_OK(halyard_group_destroy(group));
  if (my_rank() == 2) std::this_thread::sleep_for(3s);
  EXPECT_OK(halyard_finalize());
}

// The last barrier of a loop that was written by hand. Rank 0 leaves it first, and kills rank 9, which is to pass it on
// to rank 10. If `tidies_up`, a call then fails at those that have passed.
void hold_back_in_last_barrier(bool tidies_up, bool is_on_the_world = false) {
  const uint32_t incarnation = join(&kResilient);
  const halyard_group group = make_group(ranks_from(0, job_size()), 1);
  const pid_t own = getpid();
  std::vector<pid_t> pids(job_size());
  const halyard_status status =
      halyard_allgather(is_on_the_world ? HALYARD_WORLD : group, &own, pids.data(), sizeof own);
  if (my_rank() == 10) {
    EXPECT_EQ(status, HALYARD_PEER_FAILED) << "it was not held back";
  }
  if (status == HALYARD_OK) {
    if (my_rank() == 0) kill(pids[9], SIGKILL);
    if (tidies_up || my_rank() == 9) {
      EXPECT_STATUS(halyard_sync(group), HALYARD_PEER_FAILED);
    }
    EXPECT_OK(halyard_group_destroy(group));
    std::this_thread::sleep_for(4s);
  } else {
    if (incarnation == 0) std::printf("rank %d was held back\n", my_rank());
    EXPECT_STATUS(recover(group), HALYARD_MISMATCH);
    EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_LEFT) << last_message();
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Destroyed, AGroupThatEndedWellAtItsDestroyerFailsNoMemberThatACrashHeldBack) { hold_back_in_last_barrier(false); }
TEST(Destroyed, AGroupWhoseDestroyerMetTheCrashLaterFailsNoMemberThatItHeldBack) { hold_back_in_last_barrier(true); }

TEST(Destroyed, AGroupFailsNoMemberThatACrashHeldBackInTheWorld) { hold_back_in_last_barrier(false, true); }

// The destroyer has worked on since its loop, so nobody can be held back in that.
// Rank 2 crashes after a loop, and rank 1 then destroys the group, which the others try to recover.
void destroy_after_a_loop(bool is_used_again) {
  const uint32_t incarnation = join(&kResilient);
  const halyard_group group = make_group(ranks_from(0, job_size()), 1);
  const halyard_group others = make_group(ranks_from(0, job_size()), 2);
  if (incarnation == 0) {
    halyard_checkpoint checkpoint = nullptr;
    ASSERT_OK(halyard_checkpoint_create(group, nullptr, &checkpoint));
    halyard_status status = HALYARD_OK;
    for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) status = halyard_barrier(group);
    ASSERT_OK(halyard_checkpoint_destroy(checkpoint));
    ASSERT_OK(halyard_barrier(is_used_again ? group : others));
    lose(2, HALYARD_WORLD);
  }
  ASSERT_OK(recover(others));
  if (my_rank() == 1) {
    EXPECT_OK(halyard_group_destroy(group));
  } else {
    EXPECT_STATUS(recover(group), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), HasSubstr("rank 1 has destroyed it")) << "it was not told of the destruction";
  }
  if (is_used_again) {
    EXPECT_OK(halyard_barrier(others));
  } else if (my_rank() == 1) {
    std::this_thread::sleep_for(5s);
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Destroyed, AGroupThatWasUsedAfterItsLoopCannotBeRecoveredAfterACrash) { destroy_after_a_loop(true); }
TEST(Destroyed, JustAfterItsLoopIsFoundBeforeTheDestroyerFinalizes) { destroy_after_a_loop(false); }

TEST(Destroyed, AGroupThatOnceFinishedALoopCannotBeRecovered) {
  join(&kResilient);
  auto* cue = allocate<uint64_t>();
  const halyard_group group = make_group(ranks_from(0, job_size()), 1);
  halyard_checkpoint checkpoint = nullptr;
  ASSERT_OK(halyard_checkpoint_create(group, nullptr, &checkpoint));
  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) status = halyard_barrier(group);
  ASSERT_OK(halyard_checkpoint_destroy(checkpoint));
  ASSERT_OK(halyard_barrier(HALYARD_WORLD));
  if (my_rank() == 0) {
    EXPECT_STATUS(halyard_recover(group), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), testing::HasSubstr("has destroyed it"));
    signal_to(1, cue);
  } else {
    EXPECT_OK(halyard_group_destroy(group));
    for (int turn = 0; turn < 2000 && std::atomic_ref(*cue).load() == 0; ++turn) std::this_thread::sleep_for(10ms);
  }
  EXPECT_OK(halyard_finalize());
}

// Rank 1 has never entered the barrier that the crash fails.
TEST(Destroyed, AGroupThatAMemberGaveUpBetweenCallsCannotBeRecovered) {
  const uint32_t incarnation = join(&kResilient);
  const halyard_group group = make_group(ranks_from(0, job_size()), 1);
  if (incarnation == 0) lose(2, HALYARD_WORLD);
  if (my_rank() == 1) {
    EXPECT_OK(halyard_group_destroy(group));
  } else {
    EXPECT_STATUS(halyard_barrier(group), HALYARD_PEER_FAILED);
    EXPECT_STATUS(recover(group), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), HasSubstr("rank 1 has destroyed it"));
  }
  EXPECT_OK(recover(HALYARD_WORLD));  // so the destroyer does not finalize before they have been told
  EXPECT_OK(halyard_finalize());
}

// The survivors have a newer group of the same list and tag, which the replacement never makes.
TEST(Replacement, RecoversTheNewerOfTwoLikeGroupsBesideATemporaryOne) {
  const uint32_t incarnation = join(&kResilient);
  const std::vector<int> all = ranks_from(0, job_size());
  ASSERT_OK(halyard_group_destroy(make_group(all)));
  make_group(all);
  const halyard_group newer = make_group(all);
  if (incarnation == 0) lose(1, make_group(all));
  EXPECT_OK(recover(newer));
  EXPECT_OK(halyard_finalize());
}

// The arena has room for about twenty such groups.
TEST(Destroyed, ABrokenGroupAndItsHaloObjectGiveTheirMemoryBack) {
  join();
  const std::vector<int> ranks = ranks_from(0, job_size());
  for (int round = 0; round < 100; ++round) {
    halyard_group group = nullptr;
    ASSERT_OK(halyard_group_create_within(HALYARD_WORLD, ranks.data(), ranks.size(), round, &group));
    const Exchange exchange(group, torus(group, 50'000));
    halyard_sync(HALYARD_WORLD);
    ASSERT_OK(halyard_recover(HALYARD_WORLD));
    EXPECT_STATUS(halyard_halo_destroy(exchange.halo()), HALYARD_PEER_FAILED);
    EXPECT_OK(halyard_group_destroy(group));
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Destroyed, ACheckpointObjectOfABrokenGroupGivesItsMemoryBack) {
  join();
  const std::vector<int> ranks = ranks_from(0, job_size());
  std::vector<char> state(1 << 20);
  for (int round = 0; round < 100; ++round) {
    halyard_group group = nullptr;
    halyard_checkpoint checkpoint = nullptr;
    uint64_t step = 0;
    ASSERT_OK(halyard_group_create_within(HALYARD_WORLD, ranks.data(), ranks.size(), round, &group));
    ASSERT_OK(halyard_checkpoint_create(group, nullptr, &checkpoint));
    ASSERT_OK(halyard_checkpoint_add(checkpoint, "state", state.data(), state.size()));
    ASSERT_STATUS(halyard_checkpoint_restore(checkpoint, &step), HALYARD_NO_CHECKPOINT);
    ASSERT_OK(halyard_checkpoint_save(checkpoint, 1));
    if (round % 2 == 0) {  // otherwise the recovery may come while shards are on their way
      ASSERT_OK(halyard_checkpoint_wait(checkpoint));
    }
    halyard_sync(HALYARD_WORLD);
    ASSERT_OK(halyard_recover(HALYARD_WORLD));
    EXPECT_OK(halyard_checkpoint_destroy(checkpoint));
    EXPECT_OK(halyard_group_destroy(group));
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Child, StaysBrokenWhenItsParentIsMadeAgain) {
  const uint32_t incarnation = join(&kResilient);
  const std::vector<int> all = ranks_from(0, 3);
  halyard_group child = nullptr;
  int64_t value = 1'000'000;
  if (incarnation == 0) {
    const halyard_group parent = make_group(all, 1);
    if (my_rank() != 2) {
      ASSERT_OK(halyard_group_create_within(parent, all.data(), 2, 0, &child));
    }
    halyard_sync(HALYARD_WORLD);
    if (my_rank() == 2) std::this_thread::sleep_for(300ms), crash();
    EXPECT_STATUS(my_rank() == 1 ? add_up(child, value) : halyard_sync(parent), HALYARD_PEER_FAILED);
    EXPECT_OK(halyard_group_destroy(parent));
  }
  ASSERT_OK(recover(HALYARD_WORLD));
  make_group(all, 1);
  if (my_rank() != 2) {
    value = my_rank() + 1;
    EXPECT_STATUS(add_up(child, value), HALYARD_PEER_FAILED);
    ASSERT_OK(halyard_recover(child));
    value = my_rank() + 1;
    EXPECT_OK(add_up(child, value));
    EXPECT_EQ(value, 3);
  }
  EXPECT_OK(halyard_finalize());
}

// Rank 0 never makes the first attempt, so rank 1's message for it stays in its mailbox.
TEST(Child, IsMadeAfreshWithinAParentThatWasMadeAgain) {
  const std::vector<int> all = ranks_from(0, 3);
  halyard_group child = nullptr;
  if (join() == 0) {
    const halyard_group parent = make_group(all, 1);
    halyard_sync(HALYARD_WORLD);
    if (my_rank() == 2) std::this_thread::sleep_for(300ms), crash();
    EXPECT_STATUS(my_rank() == 1 ? halyard_group_create_within(parent, all.data(), 2, 0, &child) : halyard_sync(parent),
                  HALYARD_PEER_FAILED);
    EXPECT_OK(halyard_group_destroy(parent));
  }
  ASSERT_OK(recover(HALYARD_WORLD));
  const halyard_group parent = make_group(all, 1);
  if (my_rank() != 2) {
    ASSERT_OK(halyard_group_create_within(parent, all.data(), 2, 0, &child));
    EXPECT_OK(halyard_barrier(child));
  }
  EXPECT_OK(halyard_finalize());
}

// The parent lies between the world and a pair, of which only one loses a member.
TEST(Child, RecoversThoughItsParentHasBeenDestroyed) {
  const uint32_t incarnation = join();
  const std::vector<int> all = ranks_from(0, 4);
  halyard_group parent = nullptr;
  halyard_group child = nullptr;
  ASSERT_OK(halyard_group_create_within(HALYARD_WORLD, all.data(), all.size(), 0, &parent));
  ASSERT_OK(halyard_group_create_within(parent, &all[my_rank() & ~1], 2, 0, &child));
  ASSERT_OK(halyard_group_destroy(parent));
  if (incarnation == 0) {
    halyard_sync(HALYARD_WORLD);
    lose(3, HALYARD_WORLD);
  }
  for (int turn = 0; turn < 2; ++turn) {
    ASSERT_OK(recover(HALYARD_WORLD));
    EXPECT_STATUS(halyard_barrier(child), HALYARD_PEER_FAILED);
    ASSERT_OK(halyard_recover(child));
    EXPECT_OK(halyard_barrier(child));
    ASSERT_OK(halyard_group_destroy(make_group(all)));  // a barrier that the next recovery cannot break
  }
  EXPECT_OK(halyard_finalize());
}

// The later group is no parent of the child's, and is recovered after it, for a failure and then for a rollback.
TEST(Child, RecoversThoughALaterGroupHasItsDestroyedParentsListAndTag) {
  const uint32_t incarnation = join();
  const std::vector<int> all = ranks_from(0, 4);
  const halyard_group parent = make_group(all, 1);
  halyard_group child = nullptr;
  ASSERT_OK(halyard_group_create_within(parent, &all[my_rank() & ~1], 2, 0, &child));
  ASSERT_OK(halyard_group_destroy(parent));
  const halyard_group later = make_group(all, 1);
  if (incarnation == 0) lose(3, later);
  for (int turn = 0; turn < 2; ++turn) {
    ASSERT_OK(halyard_recover(child));
    ASSERT_OK(halyard_recover(later));
    EXPECT_OK(halyard_barrier(child));
    ASSERT_OK(halyard_group_destroy(make_group(all)));
  }
  EXPECT_OK(halyard_finalize());
}

// The other pair does not end its loop before it knows of the failure.
TEST(Child, IsRecoveredByACheckpointLoopThoughItsParentHasBeenDestroyed) {
  const uint32_t incarnation = join(&kResilient);
  const std::vector<int> all = ranks_from(0, 4);
  const halyard_group parent = make_group(all, 1);
  halyard_group child = nullptr;
  ASSERT_OK(halyard_group_create_within(parent, &all[my_rank() & ~1], 2, 0, &child));
  ASSERT_OK(halyard_group_destroy(parent));
  int64_t value = 0;
  halyard_checkpoint checkpoint = nullptr;
  ASSERT_OK(halyard_checkpoint_create(child, nullptr, &checkpoint));
  ASSERT_OK(halyard_checkpoint_add(checkpoint, "value", &value, sizeof value));
  halyard_status status = HALYARD_OK;
  bool has_met_failure = incarnation > 0;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    if (!std::exchange(has_met_failure, true)) lose(3, HALYARD_WORLD);
    status = halyard_barrier(child);
  }
  EXPECT_OK(status);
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

// A rank that is started again fails the test, if only by taking the second job for the first.
TEST(Unreplaced, ALaterJobTakesNoReplacement) {
  setenv("HALYARD_JOB_NAME", "the same for both jobs", 1);
  ASSERT_EQ(join(), 0);
  ASSERT_OK(halyard_finalize());
  join();
  if (my_rank() != 3) make_group({0, 1, 2});
  lose(3, HALYARD_WORLD);
  EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_TIMED_OUT);
  EXPECT_THAT(last_message(), HasSubstr("first job"));
  expect_blame(halyard_finalize(), 3);
}

TEST(Layout, ShowsThatEqualBlocksHaveChangedPlaces) {
  const uint32_t incarnation = join();
  auto* u = allocate<int64_t>(512);
  auto* v = allocate<int64_t>(512);
  const auto swap_places = [&] {
    EXPECT_OK(halyard_free(u));
    EXPECT_OK(halyard_free(v));
    v = allocate<int64_t>(512);
    u = allocate<int64_t>(512);
  };
  if (incarnation == 0) {
    swap_places();
    lose(1, HALYARD_WORLD);
  }
  EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_MISMATCH);
  if (incarnation > 0) swap_places();
  ASSERT_OK(halyard_recover(HALYARD_WORLD));
  const int64_t answer = 42;
  EXPECT_OK(halyard_put(kDefault, u, &answer, sizeof answer, 1 - my_rank()));
  ASSERT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_EQ(std::pair(*u, *v), std::pair(answer, int64_t{0}));
  EXPECT_OK(halyard_finalize());
}

// Neither temporary blocks nor a block that has no twin can have changed places.
TEST(Layout, LetsAReplacementLeaveOutWhatCannotMatter) {
  const uint32_t incarnation = join();
  allocate<char>(100);
  allocate<char>(100);
  char* single = allocate<char>(5000);
  if (incarnation == 0) {
    EXPECT_OK(halyard_free(allocate<char>(100)));
    EXPECT_OK(halyard_free(single));
    allocate<char>(5000);
    lose(1, HALYARD_WORLD);
  }
  ASSERT_OK(halyard_recover(HALYARD_WORLD));
  allocate<char>(100);
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

// The put is read from the block, over a link that is too slow to have taken it when the block is freed.
TEST(Free, InAReplacementWaitsForPutsFromTheBlock) {
  constexpr size_t kBytes = 16 << 20;
  const uint32_t incarnation = join();
  auto* target = allocate<uint8_t>(kBytes);
  auto* source = allocate<uint8_t>(kBytes);
  const halyard_group group = make_group({0, 1});
  if (incarnation == 0) lose(1, group);
  ASSERT_OK(recover(group));
  if (my_rank() == 1) {
    fill(source, kBytes, 7);
    ASSERT_OK(halyard_put_nbi(kDefault, target, source, kBytes, 0));
    ASSERT_OK(halyard_free(source));
  }
  ASSERT_OK(halyard_barrier(group));
  if (my_rank() == 0) {
    EXPECT_TRUE(is_filled(target, kBytes, 7));
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Replacement, NumbersAGroupAsItsPredecessorAgreedTo) {
  const uint32_t incarnation = join();
  const halyard_group first = make_group({0, 1});
  if (my_rank() == 0) {
    EXPECT_OK(halyard_group_destroy(first));
  }
  const halyard_group second = make_group({0, 1});
  if (my_rank() == 1) {
    EXPECT_OK(halyard_group_destroy(first));
  }
  if (incarnation == 0) lose(0, second);
  ASSERT_OK(recover(second));
  EXPECT_OK(halyard_barrier(second));
  EXPECT_OK(halyard_finalize());
}

// Rank 2 dies after the first group, so the later ones are made alone. One member destroys the first only after that.
void recover_groups_made_alone(int late, bool destroys_before_recovery) {
  const uint32_t incarnation = join(&kResilient);
  const std::vector<int> all = ranks_from(0, job_size());
  const halyard_group first = make_group(all);
  if (my_rank() != late) {
    EXPECT_OK(halyard_group_destroy(first));
  }
  if (incarnation == 0) lose(2, HALYARD_WORLD);
  std::array groups{make_group(all), make_group(all), HALYARD_WORLD};
  ASSERT_OK(halyard_group_create_within(groups[0], all.data(), all.size(), 0, &groups[2]));
  if (my_rank() == late && destroys_before_recovery) {
    EXPECT_OK(halyard_group_destroy(first));
  }
  for (const halyard_group group : groups) ASSERT_OK(recover(group));
  for (size_t index = 0; index < groups.size(); ++index) {
    auto value = static_cast<int64_t>(index);
    ASSERT_OK(add_up(groups[index], value));
    EXPECT_EQ(value, index * job_size());
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Alone, GroupsRecoverThoughASurvivorDestroyedAnEarlierOneLate) { recover_groups_made_alone(0, true); }
TEST(Alone, GroupsRecoverThoughAReplacementStillHasAnEarlierOne) { recover_groups_made_alone(2, false); }

// Rank 1 gives its group up and makes it again alone, as the library does if a failure interrupts the creation there
// and not at rank 0. Rank 0 then waits long enough, in the recovery and after it, to look for notices.
TEST(Alone, AGroupThatOneMemberMadeAgainIsNotTakenForDestroyed) {
  const uint32_t incarnation = join(&kResilient);
  auto* cue = allocate<uint64_t>();
  const std::vector<int> all = ranks_from(0, job_size());
  halyard_group group = make_group(all);
  if (incarnation == 0) lose(2, HALYARD_WORLD);
  if (my_rank() == 1) {
    ASSERT_OK(halyard_group_destroy(group));
    group = make_group(all);
    signal_to(0, cue);
  }
  if (const int writer = 1; my_rank() == 0) {
    const halyard_wait_options options{sizeof options, &writer, 1};
    ASSERT_OK(halyard_wait(cue, HALYARD_EQ, 1, &options, nullptr));
  }
  if (my_rank() == 1) std::this_thread::sleep_for(2s);
  ASSERT_OK(recover(group));
  if (my_rank() == 1) std::this_thread::sleep_for(2s);
  EXPECT_OK(halyard_barrier(group));
  EXPECT_OK(halyard_finalize());
}

TEST(Alone, AGroupThatAllMadeAgainIsNotTakenForTheOneThatWasDestroyed) {
  const uint32_t incarnation = join(&kResilient);
  auto* cue = allocate<uint64_t>();
  const std::vector<int> all = ranks_from(0, job_size());
  const halyard_group first = make_group(all);
  if (incarnation == 0) lose(2, HALYARD_WORLD);
  if (my_rank() == 0) {
    EXPECT_STATUS(recover(first), HALYARD_MISMATCH);
  }
  ASSERT_OK(halyard_group_destroy(first));
  if (my_rank() == 0) signal_to(1, cue), std::this_thread::sleep_for(4s);
  while (my_rank() == 1 && std::atomic_ref(*cue).load() == 0) std::this_thread::sleep_for(1ms);
  if (my_rank() == 2) std::this_thread::sleep_for(3s);  // no signal can reach the replacement yet
  EXPECT_OK(recover(make_group(all)));
  EXPECT_OK(halyard_finalize());
}

// Only rank 0 still has the first group, so its second has the id of the others' third. Threads could make these calls.
TEST(Alone, AGroupIsNotRecoveredWithAnothersNext) {
  const uint32_t incarnation = join(&kResilient);
  const std::vector<int> all = ranks_from(0, job_size());
  const halyard_group first = make_group(all);
  if (my_rank() != 0) {
    EXPECT_OK(halyard_group_destroy(first));
  }
  if (incarnation == 0) lose(2, HALYARD_WORLD);
  const std::array groups{make_group(all), make_group(all)};
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_STATUS(halyard_recover(groups[my_rank() != 0]), HALYARD_MISMATCH);
  EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

TEST(Replacement, RecoversAGroupThoughItSkipsOneThatOverlappedIt) {
  const uint32_t incarnation = join();
  const halyard_group earlier = incarnation == 0 ? make_group({0, 1}) : nullptr;
  const halyard_group group = make_group({0, 1});
  if (incarnation == 0) {
    EXPECT_OK(halyard_group_destroy(earlier));
    lose(1, group);
  }
  EXPECT_EQ(recover(group), HALYARD_OK) << "the ids differ";
  EXPECT_OK(halyard_finalize());
}

// The survivor's two groups have the ordinals 1 and 2, and the replacement's have 0 and 1.
TEST(Replacement, ThatSkipsAGroupDoesNotPairTwoLaterOnesWrongly) {
  const uint32_t incarnation = join();
  const halyard_group earlier = incarnation == 0 ? make_group({0, 1}) : nullptr;
  const std::array groups{make_group({0, 1}), make_group({0, 1})};
  if (incarnation == 0) {
    EXPECT_OK(halyard_group_destroy(earlier));
    lose(1, HALYARD_WORLD);
  }
  ASSERT_OK(recover(HALYARD_WORLD));
  const auto use = [&](int64_t index) {
    int64_t sum = index;
    ASSERT_OK(recover(groups[index]));
    ASSERT_OK(add_up(groups[index], sum));
    EXPECT_EQ(sum, 2 * index) << "the groups were paired wrongly";
  };
  std::thread other(use, 1);
  use(0);
  other.join();
  EXPECT_OK(halyard_finalize());
}

// Only rank 0 still has the first group when the parent is made, so the parent's id differs, and with it the child's.
TEST(Alone, TheChildOfADestroyedParentRecovers) {
  const uint32_t incarnation = join(&kResilient);
  const std::vector<int> all = ranks_from(0, job_size());
  const halyard_group first = make_group(all);
  if (my_rank() != 0) {
    EXPECT_OK(halyard_group_destroy(first));
  }
  if (incarnation == 0) lose(2, HALYARD_WORLD);
  const halyard_group parent = make_group(all);
  halyard_group child = nullptr;
  ASSERT_OK(halyard_group_create_within(parent, all.data(), all.size(), 1, &child));
  EXPECT_OK(halyard_group_destroy(parent));
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_EQ(recover(child), HALYARD_OK) << "the ids differ";
  EXPECT_OK(halyard_finalize());
}

// Rank 2's replacement is told of rank 1's earlier failure, and rank 3's may find rank 2 still missing.
TEST(Replacement, ConnectsInItsSetUpWhoeverHasFailed) {
  const uint32_t incarnation = join();
  const std::vector<int> all = ranks_from(0, job_size());
  EXPECT_OK(halyard_connect(all.data(), all.size()));
  if (incarnation == 0) lose(1, HALYARD_WORLD);
  if (incarnation == 0 || my_rank() == 1) {
    ASSERT_OK(recover(HALYARD_WORLD));
    halyard_sync(HALYARD_WORLD);
    if (my_rank() >= 2) crash();
    EXPECT_STATUS(halyard_sync(HALYARD_WORLD), HALYARD_PEER_FAILED);
  }
  while (halyard_recover(HALYARD_WORLD) == HALYARD_PEER_FAILED || halyard_sync(HALYARD_WORLD) == HALYARD_PEER_FAILED)
    continue;
  EXPECT_OK(halyard_finalize());
}

TEST(Survivor, CatchesUpOnceARecoveryHasSaidThatItIsBehind) {
  const uint32_t incarnation = join();
  allocate<char>(100);
  void* second = nullptr;
  if (incarnation == 0) lose(1, HALYARD_WORLD);
  EXPECT_STATUS(halyard_alloc(200, 0, &second), incarnation == 0 ? HALYARD_PEER_FAILED : HALYARD_OK);
  std::optional<Exchange> exchange;
  if (incarnation > 0) exchange.emplace(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
  EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_MISMATCH);
  if (incarnation == 0) {
    EXPECT_OK(halyard_alloc(200, 0, &second));
    exchange.emplace(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
  }
  ASSERT_OK(halyard_recover(HALYARD_WORLD));
  EXPECT_OK(exchange->step(0));
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
