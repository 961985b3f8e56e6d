// Collective calls that return at a member without having met the others' calls.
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
  EXPECT_THAT(last_message(), testing::AllOf(HasSubstr("rank " + std::to_string(rank)), HasSubstr("refused")));
}

// Keeps the caller out of halyard_finalize, which would end the others' calls by itself, until they have all given a
// cue. It polls, so nothing shows that it is not about to make their call.
void await_cues(int rank, uint64_t* cue) {
  if (my_rank() != rank) return signal_to(rank, cue);
  while (std::atomic_ref(*cue).load() != job_size() - 1U) std::this_thread::sleep_for(1ms);
}

// After the call that is refused, the member makes a like one, and then another. Each call has a job of its own.
TEST(LeftOut, ACallShiftsNoLaterOne) {
  for (size_t index = 0, count = 1; index < count; ++index) {
    SCOPED_TRACE(index);
    join();
    auto* cue = allocate<uint64_t>();
    const std::vector<Call> calls = repeatable_calls();
    count = calls.size();
    const int odd_one = static_cast<int>(index) % job_size();
    if (my_rank() == odd_one) {
      EXPECT_STATUS(calls[index](true), HALYARD_INVALID_ARGUMENT);
    }
    expect_out_of_step(calls[index](false), odd_one);
    expect_out_of_step(expect_sum(), odd_one);
    await_cues(odd_one, cue);
    EXPECT_OK(halyard_finalize());
  }
}

TEST(LeftOut, ACallOfEveryMembersBreaksOnlyItsGroup) {
  join();
  for (int turn = 0; turn < 2; ++turn) {
    const halyard_group group = make_group(ranks_from(0, job_size()));
    EXPECT_OK(halyard_broadcast(group, nullptr, 0, 0));
    EXPECT_STATUS(halyard_broadcast(group, nullptr, 0, -1), HALYARD_INVALID_ARGUMENT);
    expect_out_of_step(halyard_broadcast(group, nullptr, 0, 0), my_rank());
    EXPECT_OK(halyard_group_destroy(group));
    EXPECT_OK(expect_sum());
  }
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, AFreeThatIsNotRepeatedShiftsNoLaterCall) {
  for (const bool is_null : {false, true}) {
    join();
    void* const block = allocate<char>(64);
    if (my_rank() == 1)
      halyard_free(is_null ? nullptr : or_bad(block, true));
    else
      EXPECT_STATUS(halyard_free(block), HALYARD_MISMATCH);
    for (int turn = 0; turn < 3; ++turn) EXPECT_STATUS(expect_sum(), HALYARD_MISMATCH);
    EXPECT_OK(halyard_finalize());
  }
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
  const halyard_group meeting = make_group(ranks_from(0, job_size()));
  const auto broadcast = [](int64_t word) { return halyard_broadcast(HALYARD_WORLD, &word, sizeof word, 0); };
  if (my_rank() == 1) {
    std::array<halyard_status, 2> statuses{};
    std::jthread other([&] { statuses[0] = broadcast(0); });
    statuses[1] = broadcast(0);
    other.join();
    EXPECT_THAT(statuses, testing::UnorderedElementsAre(HALYARD_INVALID_ARGUMENT, HALYARD_MISMATCH));
  }
  EXPECT_OK(halyard_sync(meeting));
  for (int turn = 1; turn <= 2; ++turn) EXPECT_STATUS(broadcast(turn), HALYARD_MISMATCH);
  EXPECT_OK(halyard_finalize());
}

// The group that is then made with the same list and tag is a new one.
TEST(LeftOut, ACallFailsAtTheOthersThoughItsMemberMakesNoMore) {
  join();
  auto* cue = allocate<uint64_t>();
  const halyard_group group = make_group(ranks_from(0, job_size()));
  const halyard_status status = halyard_broadcast(group, nullptr, 0, my_rank() == 0 ? -1 : 0);
  if (my_rank() != 0) expect_out_of_step(status, 0);
  await_cues(0, cue);
  EXPECT_OK(halyard_group_destroy(group));
  EXPECT_OK(halyard_barrier(make_group(ranks_from(0, job_size()))));
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ACallThatIsNeverMadeShiftsNoLaterOne) {
  join();
  if (my_rank() == 0) halyard_barrier(HALYARD_WORLD);
  for (int64_t step = 1; step <= 3; ++step) {
    int64_t word = my_rank() == 0 ? step : 0;
    EXPECT_STATUS(halyard_broadcast(HALYARD_WORLD, &word, sizeof word, 0), HALYARD_MISMATCH);
    EXPECT_EQ(word, my_rank() == 0 ? step : 0);
  }
  EXPECT_OK(halyard_finalize());
}

// Rank 1's first creation is refused. Its second has the list and the tag of the others' first.
TEST(LeftOut, ACreationShiftsNoLaterOne) {
  join();
  const std::vector<int> ranks = ranks_from(0, job_size());
  halyard_group group = nullptr;
  if (const std::array wrong{1, job_size()}; my_rank() == 1) {
    EXPECT_STATUS(halyard_group_create(wrong.data(), wrong.size(), 7, &group), HALYARD_INVALID_ARGUMENT);
  }
  for (const uint64_t tag : {7, 7, 8})
    expect_out_of_step(halyard_group_create(ranks.data(), ranks.size(), tag, &group), 1);
  EXPECT_STATUS(expect_sum(), HALYARD_MISMATCH);  // a handle that is left null names the world
  EXPECT_OK(halyard_finalize());
}

TEST(LeftOut, ACreationFailsAtTheOthersThoughItsMemberMakesNoMore) {
  join();
  auto* cue = allocate<uint64_t>();
  const std::vector<int> ranks = ranks_from(0, job_size());
  halyard_group group = nullptr;
  const halyard_status status = halyard_group_create(my_rank() == 0 ? nullptr : ranks.data(), ranks.size(), 7, &group);
  if (my_rank() != 0) {
    expect_out_of_step(status, 0);
    EXPECT_OK(halyard_barrier(make_group(ranks_from(1, job_size()), 7)));
  }
  await_cues(0, cue);
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
