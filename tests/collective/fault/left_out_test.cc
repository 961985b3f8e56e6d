// Collective calls that return at a member without having met the others' calls.
#include <span>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

using testing::HasSubstr;

// One call on the world, in a form that is left out and one that is not.
using Call = std::function<halyard_status(bool is_left_out)>;

template <typename Handle>
Handle or_bad(Handle handle, bool is_bad) {
  static char nothing;
  return is_bad ? reinterpret_cast<Handle>(&nothing) : handle;
}

halyard_grid make_grid() {
  halyard_grid_options options{.size = sizeof options, .dimensions = 1, .cells = {job_size()}};
  halyard_grid grid = nullptr;
  EXPECT_OK(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  return grid;
}

// The calls of which two in a row can have the same arguments.
std::vector<Call> repeatable_calls() {
  static std::array<int64_t, 64> words;
  static void* memory;
  static halyard_halo halo;
  static uint64_t step;
  const auto data = [](bool is_null) { return is_null ? nullptr : words.data(); };
  const halyard_combine nothing = [](void*, const void*, size_t, void*) {};
  void* const block = allocate<char>(64);
  const halyard_grid committed = make_grid();
  EXPECT_OK(halyard_grid_commit(committed));
  const halyard_grid fresh = make_grid();
  halyard_checkpoint checkpoint = nullptr;
  EXPECT_OK(halyard_checkpoint_create(HALYARD_WORLD, nullptr, &checkpoint));
  EXPECT_OK(halyard_checkpoint_add(checkpoint, "words", words.data(), sizeof words));
  const halyard_group world = HALYARD_WORLD;
  return {
      [=](bool out) { return halyard_sync(or_bad(world, out)); },
      [=](bool out) { return halyard_barrier(or_bad(world, out)); },
      [=](bool out) { return halyard_broadcast(world, words.data(), 8, out ? -1 : 0); },
      [=](bool out) { return halyard_broadcast(or_bad(world, out), words.data(), 8, 0); },
      [=](bool out) { return halyard_allgather(world, words.data(), data(out), 8); },
      [=](bool out) { return halyard_allgather(or_bad(world, out), words.data(), words.data(), 8); },
      [=](bool out) { return halyard_allreduce(world, data(out), data(out), 1, HALYARD_INT64, HALYARD_SUM); },
      [=](bool out) { return halyard_allreduce(or_bad(world, out), &step, &step, 1, HALYARD_INT64, HALYARD_SUM); },
      [=](bool out) { return halyard_allreduce_with(world, data(out), data(out), 1, 8, nothing, nullptr); },
      [=](bool out) { return halyard_alloc(8, out ? 3 : 0, &memory); },
      [=](bool out) { return halyard_alloc(8, 0, out ? nullptr : &memory); },
      [=](bool out) { return halyard_register(out ? block : words.data(), 8); },
      [=](bool out) { return halyard_register(data(out), 8); },
      [=](bool out) { return halyard_halo_create(world, nullptr, out, &halo); },
      [=](bool out) { return halyard_halo_create(or_bad(world, out), nullptr, 0, &halo); },
      [=](bool out) { return halyard_grid_commit(out ? committed : fresh); },
      [=](bool out) { return halyard_grid_commit(or_bad(fresh, out)); },
      [=](bool out) { return halyard_checkpoint_restore(checkpoint, out ? nullptr : &step); },
      [=](bool out) { return halyard_checkpoint_restore(or_bad(checkpoint, out), &step); },
  };
}

halyard_status expect_sum() {
  int64_t one = 1;
  const halyard_status status = halyard_allreduce(HALYARD_WORLD, &one, &one, 1, HALYARD_INT64, HALYARD_SUM);
  EXPECT_EQ(one, status == HALYARD_OK ? job_size() : 1);
  return status;
}

void expect_out_of_step(halyard_status status, int rank) {
  EXPECT_STATUS(status, HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), HasSubstr("rank " + std::to_string(rank) + " has left out a collective call"));
}

// A recovery breaks the group, which would change the error of a member that is still making its calls.
void recover_together() {
  ASSERT_OK(halyard_group_destroy(make_group(ranks_from(0, job_size()))));
  ASSERT_OK(halyard_recover(HALYARD_WORLD));
  ASSERT_OK(expect_sum());
}

// After the call that it has left out, the member makes a like one, or another.
TEST(LeftOut, ACallShiftsNoLaterOne) {
  join();
  std::vector<Call> calls = repeatable_calls();
  const size_t repeatable = calls.size();
  void* const block = allocate<char>(64);
  calls.emplace_back([&](bool out) { return halyard_free(out ? nullptr : block); });
  calls.emplace_back([&](bool out) { return halyard_free(or_bad(block, out)); });
  for (size_t index = 0; index < calls.size(); ++index) {
    for (const bool is_repeated : {false, true}) {
      if (is_repeated && index >= repeatable) continue;
      SCOPED_TRACE(index);
      const int odd_one = static_cast<int>(2 * index + is_repeated) % job_size();
      const halyard_status status = calls[index](my_rank() == odd_one);
      if (my_rank() != odd_one) expect_out_of_step(status, odd_one);
      expect_out_of_step(is_repeated ? calls[index](false) : expect_sum(), odd_one);
      expect_out_of_step(expect_sum(), odd_one);
      recover_together();
    }
  }
  EXPECT_OK(halyard_finalize());
}

// The others are waiting for that member meanwhile.
TEST(LeftOut, ACallThatNobodyElseMakesChangesNothing) {
  join();
  auto* cue = allocate<uint64_t>();
  const std::vector<Call> calls = repeatable_calls();
  std::vector<void*> blocks;
  while (blocks.size() < calls.size()) blocks.push_back(allocate<char>(64));
  for (size_t index = 0; index < calls.size(); ++index) {
    if (my_rank() == 1) {
      EXPECT_STATUS(calls[index](true), HALYARD_INVALID_ARGUMENT);
      EXPECT_OK(halyard_free(nullptr));
      signal_to(0, cue);
    }
    if (my_rank() == 0) await(cue, index + 1);
    EXPECT_OK(halyard_free(blocks[index]));
    EXPECT_OK(expect_sum());
  }
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ACallOfEveryMembersChangesNothing) {
  join();
  const std::vector<Call> calls = repeatable_calls();
  for (const Call& call : calls) {
    EXPECT_STATUS(call(true), HALYARD_INVALID_ARGUMENT);
    EXPECT_OK(expect_sum());
  }
  for (const Call& call : std::span(calls).first(11)) {
    EXPECT_STATUS(call(true), HALYARD_INVALID_ARGUMENT);
    EXPECT_OK(call(false));
  }
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ACallOnADestroyedGroupCountsOnlyInGroupsOfTheSameRanks) {
  join();
  const halyard_group alone = make_group({my_rank()});
  const halyard_group everyone = make_group({2, 1, 0});
  ASSERT_OK(halyard_group_destroy(alone));
  ASSERT_OK(halyard_group_destroy(everyone));
  if (my_rank() == 1) {
    EXPECT_STATUS(halyard_barrier(alone), HALYARD_INVALID_ARGUMENT);
  }
  EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  if (my_rank() == 1) {
    EXPECT_STATUS(halyard_barrier(everyone), HALYARD_INVALID_ARGUMENT);
  }
  expect_out_of_step(halyard_barrier(HALYARD_WORLD), 1);
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, AFreeMayBeRepeatedAlone) {
  join();
  void* const block = allocate<char>(64);
  halyard_halo halo = nullptr;
  ASSERT_OK(halyard_halo_create(HALYARD_WORLD, nullptr, 0, &halo));
  if (my_rank() == 1) {
    EXPECT_STATUS(halyard_free(&halo), HALYARD_INVALID_ARGUMENT);
  }
  EXPECT_OK(halyard_free(block));
  if (my_rank() == 2) {
    EXPECT_STATUS(halyard_halo_destroy(nullptr), HALYARD_INVALID_ARGUMENT);
  }
  EXPECT_OK(halyard_halo_destroy(halo));
  EXPECT_OK(expect_sum());
  EXPECT_OK(halyard_finalize());
}

// Rank 1 makes two broadcasts at once. The others come only when one of them has been refused.
TEST(LeftOut, ACallBesideAnotherThreadsShiftsNoLaterOne) {
  join();
  auto* cue = allocate<uint64_t>();
  const auto broadcast = [](int64_t word) { return halyard_broadcast(HALYARD_WORLD, &word, sizeof word, 0); };
  if (my_rank() == 1) {
    const auto race = [&] {
      const halyard_status status = broadcast(0);
      if (status == HALYARD_INVALID_ARGUMENT) return signal_to(0, cue);
      EXPECT_OK(status);
    };
    const std::jthread other(race);
    race();
  } else {
    if (my_rank() == 0) await(cue, 1);
    EXPECT_OK(broadcast(1));
  }
  expect_out_of_step(broadcast(2), 1);
  recover_together();
  EXPECT_OK(halyard_finalize());
}

// Rank 0 polls, so nothing else shows that it is not about to come.
TEST(LeftOut, ACallFailsAtTheOthersThoughItsMemberMakesNoMore) {
  join();
  auto* never = allocate<uint64_t>();
  halyard_status status = halyard_broadcast(HALYARD_WORLD, nullptr, 0, my_rank() == 0 ? -1 : 0);
  if (my_rank() == 0) {
    EXPECT_STATUS(status, HALYARD_INVALID_ARGUMENT);
    const halyard_wait_options options{.size = sizeof options, .timeout_ns = 100'000'000};
    while ((status = halyard_wait(never, HALYARD_NE, 0, &options, nullptr)) == HALYARD_TIMED_OUT) continue;
    expect_blame(status, 1);
  } else {
    expect_out_of_step(status, 0);
  }
  ASSERT_OK(halyard_recover(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ACallThatIsNeverMadeShiftsNoLaterOne) {
  join();
  if (my_rank() == 0) halyard_barrier(HALYARD_WORLD);
  for (int64_t step = 1; step <= 3; ++step) {
    int64_t word = my_rank() == 0 ? step : 0;
    if (halyard_broadcast(HALYARD_WORLD, &word, sizeof word, 0) == HALYARD_OK) {
      EXPECT_EQ(word, step);
    }
  }
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ARefusedExchangeShiftsNoLaterOne) {
  join();
  Exchange exchange(HALYARD_WORLD, torus(HALYARD_WORLD, 8));
  if (my_rank() == 1) {
    EXPECT_STATUS(halyard_halo_start(nullptr), HALYARD_INVALID_ARGUMENT);
  }
  exchange.step(my_rank());  // it checks the strips only if it succeeds
  EXPECT_OK(halyard_finalize());
}

// Rank 1's first creation is refused. Its second is of the others' first group only if it repeats the first.
enum class After { kRepeats, kUsesTheGroup, kSkipsTheGroup };
// Before that, every member may have had one refused, and have recovered a group.
enum class Recovered { kNothing, kTheWorld, kItsOwnGroup };
void broadcast_in_two_groups(After after, Recovered recovered = Recovered::kNothing) {
  join();
  if (recovered != Recovered::kNothing) {
    EXPECT_STATUS(halyard_group_create(nullptr, 1, 7, nullptr), HALYARD_INVALID_ARGUMENT);
    ASSERT_OK(halyard_recover(recovered == Recovered::kTheWorld ? HALYARD_WORLD : make_group({my_rank()})));
  }
  const std::vector<int> ranks = ranks_from(0, job_size());
  const std::vector<int> wrong{1, job_size()};
  halyard_group group = or_bad(HALYARD_WORLD, true);
  for (int64_t turn = 1; turn <= 2; ++turn) {
    const std::vector<int>& listed = my_rank() == 1 && turn == 1 ? wrong : ranks;
    halyard_status status = halyard_group_create(listed.data(), listed.size(), 7, &group);
    if (status != HALYARD_OK && after == After::kRepeats) group = make_group(ranks, 7);
    if (status != HALYARD_OK && after == After::kSkipsTheGroup) continue;
    if (after == After::kUsesTheGroup && listed == ranks) {
      EXPECT_STATUS(status, HALYARD_MISMATCH);
      EXPECT_THAT(last_message(), HasSubstr("rank 1 has gone on after its halyard_group_create was refused"));
    }
    int64_t word = my_rank() == 0 ? turn : 0;
    status = halyard_broadcast(group, &word, sizeof word, 0);
    EXPECT_TRUE(status == HALYARD_OK ? word == turn : after != After::kRepeats) << "turn " << turn << " got " << word;
  }
  if (after == After::kUsesTheGroup) {
    if (my_rank() == 1) {
      EXPECT_STATUS(halyard_group_create(ranks.data(), ranks.size(), 7, &group), HALYARD_MISMATCH);
    }
    EXPECT_OK(halyard_barrier(make_group(ranks, 8)));
    ASSERT_OK(halyard_recover(HALYARD_WORLD));
    EXPECT_OK(halyard_barrier(make_group(ranks, 7)));
  }
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ACreationOfEveryMembersChangesNothingThoughOnlySomeRecover) {
  join();
  const halyard_group alone = make_group({my_rank()});
  EXPECT_STATUS(halyard_group_create(nullptr, 1, 7, nullptr), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_barrier(or_bad(alone, true)), HALYARD_INVALID_ARGUMENT);
  if (my_rank() == 1) {
    ASSERT_OK(halyard_recover(alone));
  }
  EXPECT_OK(halyard_barrier(make_group(ranks_from(0, job_size()), 7)));
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ACreationMayBeRepeatedAlone) { broadcast_in_two_groups(After::kRepeats); }
TEST(LeftOut, ACreationWhoseGroupIsUsedShiftsNoLaterOne) { broadcast_in_two_groups(After::kUsesTheGroup); }
TEST(LeftOut, ACreationIsNotHiddenByOneBeforeARecovery) {
  broadcast_in_two_groups(After::kUsesTheGroup, Recovered::kTheWorld);
}
TEST(LeftOut, ACreationIsNotHiddenByOneBeforeASmallerGroupsRecovery) {
  broadcast_in_two_groups(After::kUsesTheGroup, Recovered::kItsOwnGroup);
}
TEST(LeftOut, ACreationWhoseGroupIsSkippedShiftsNoLaterOne) { broadcast_in_two_groups(After::kSkipsTheGroup); }

constexpr uint64_t kTag = 7;

// Returns the handle that the program is left with.
halyard_group be_refused() {
  halyard_group group = or_bad(HALYARD_WORLD, true);
  EXPECT_STATUS(halyard_group_create(nullptr, 1, kTag, &group), HALYARD_INVALID_ARGUMENT);
  return group;
}

void use(halyard_group refused) { EXPECT_STATUS(halyard_barrier(refused), HALYARD_INVALID_ARGUMENT); }

void expect_gone_on(int rank, const std::vector<int>& ranks = ranks_from(0, job_size())) {
  halyard_group group = nullptr;
  EXPECT_STATUS(halyard_group_create(ranks.data(), ranks.size(), kTag, &group), HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), HasSubstr("rank " + std::to_string(rank) + " has gone on"));
}

void expect_level() { EXPECT_OK(halyard_barrier(make_group(ranks_from(0, job_size()), kTag))); }

// As in `recover_together`, the slower members get their errors first.
void recover_everyone(halyard_group group) {
  ASSERT_OK(halyard_group_destroy(make_group(ranks_from(0, job_size()))));
  ASSERT_OK(halyard_recover(group));
}

TEST(LeftOut, ACreationIsNotHiddenByOneOfEveryMembers) {
  join();
  be_refused();
  if (my_rank() == 1) use(be_refused());
  expect_gone_on(1);
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ACreationThatAllGiveUpChangesNothingThoughOneTriesAgain) {
  join();
  if (my_rank() == 1) be_refused();
  use(be_refused());
  expect_level();
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ACreationIsForgivenOnlyByARecoveryOfAllItsMembers) {
  join();
  const halyard_group alone = make_group({my_rank()});
  const halyard_group everyone = make_group(ranks_from(0, job_size()));
  for (int rank = 0; rank < job_size(); ++rank) {
    if (my_rank() == rank) use(be_refused());
    ASSERT_OK(halyard_recover(alone));
    expect_gone_on(rank);
    recover_everyone(everyone);
  }
  if (my_rank() == 1) use(be_refused());
  recover_everyone(everyone);
  use(be_refused());
  expect_level();
  EXPECT_OK(halyard_finalize());
}

// Rank 1 makes its group with rank 2 before it uses the one with rank 0, or after.
void miss_one_of_two_lists(bool is_used_first) {
  join();
  const halyard_group refused = my_rank() == 1 ? be_refused() : nullptr;
  if (my_rank() == 1 && is_used_first) use(refused);
  halyard_group other = nullptr;
  if (const std::array ranks{1, 2}; my_rank() != 0) {
    EXPECT_STATUS(halyard_group_create(ranks.data(), ranks.size(), kTag, &other),
                  is_used_first ? HALYARD_MISMATCH : HALYARD_OK);
  }
  if (my_rank() == 1 && !is_used_first) use(refused);
  if (my_rank() == 1 && is_used_first) make_group({1}, kTag);
  if (my_rank() != 2) expect_gone_on(1, {0, 1});
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ACreationIsNotHiddenByAnotherListWithItsTag) { miss_one_of_two_lists(false); }
TEST(LeftOut, ACreationIsNotHiddenByAnotherListsMismatch) { miss_one_of_two_lists(true); }

TEST(LeftOut, ACreationThatWasRepeatedIsNotMissedByALaterBadHandle) {
  join();
  const std::vector<int> ranks = ranks_from(0, job_size());
  halyard_group group = nullptr;
  if (my_rank() == 1) {
    EXPECT_STATUS(halyard_group_create(nullptr, 1, kTag, &group), HALYARD_INVALID_ARGUMENT);
  }
  ASSERT_OK(halyard_group_create(ranks.data(), ranks.size(), kTag, &group));
  use(or_bad(group, true));
  expect_level();
  EXPECT_OK(halyard_finalize());
}

// Every member is refused, and rank 1 is replaced. Its replacement repeats that before the recovery, or after it.
void miss_after_replacement(bool repeats_first, int missing) {
  const bool is_replacement = join() > 0;
  if (!is_replacement || repeats_first) use(be_refused());
  if (!is_replacement) {
    halyard_sync(HALYARD_WORLD);
    lose(1, HALYARD_WORLD);
  }
  ASSERT_OK(recover(HALYARD_WORLD));
  if (is_replacement && !repeats_first) use(be_refused());
  if (my_rank() == missing) use(be_refused());
  missing < 0 ? expect_level() : expect_gone_on(missing);
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ASurvivorsCreationIsNotHiddenByOneBeforeAFailure) { miss_after_replacement(true, 0); }
TEST(LeftOut, AReplacementsCreationIsNotHiddenByOneBeforeAFailure) { miss_after_replacement(true, 1); }
TEST(LeftOut, AReplacementMayRepeatARefusedCreationAfterItsRecovery) { miss_after_replacement(false, -1); }

}  // namespace
}  // namespace halyard::test
