// Waits for a process that is alive, but is in a call from which it will never write. And some that only look so.
#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

using testing::HasSubstr;

enum class Style { kWait, kShortWaits, kTests };

halyard_status await_neighbours(const uint64_t* word, uint64_t count, Style style) {
  const std::array neighbours{(my_rank() + job_size() - 1) % job_size(), (my_rank() + 1) % job_size()};
  halyard_wait_options options{sizeof options, neighbours.data(), neighbours.size()};
  if (style == Style::kShortWaits) options.timeout_ns = 20'000'000;
  halyard_status status = HALYARD_TIMED_OUT;
  while (style != Style::kTests && status == HALYARD_TIMED_OUT)
    status = halyard_wait(word, HALYARD_GE, count, &options, nullptr);
  for (int met = 0; style == Style::kTests && !met; std::this_thread::sleep_for(100us))
    if ((status = halyard_test(word, HALYARD_GE, count, &options, &met, nullptr))) break;
  return status;
}

halyard_status ring_step(uint64_t* counts, uint64_t step, Style style) {
  for (const int side : {0, 1}) {
    const int neighbour = (my_rank() + job_size() + 2 * side - 1) % job_size();
    if (const halyard_status status =
            halyard_put_signal(kDefault, nullptr, nullptr, 0, &counts[side], 1, HALYARD_SIGNAL_ADD, neighbour))
      return status;
  }
  for (const int side : {0, 1})
    if (const halyard_status status = await_neighbours(&counts[side], step + 1, style)) return status;
  return HALYARD_OK;
}

class Ring : public testing::TestWithParam<Style> {};
INSTANTIATE_TEST_SUITE_P(Listed, Ring, testing::Values(Style::kWait, Style::kShortWaits, Style::kTests));

TEST_P(Ring, RestartsThoughMostWaitsDoNotListTheFailedRank) {
  const uint32_t incarnation = join(&kWillRejoin);
  const auto run = [&] {
    auto* counts = allocate<uint64_t>(2);
    halyard_status status = halyard_barrier(HALYARD_WORLD);
    for (uint64_t step = 0; step < 100 && !status; ++step) {
      if (step == 50 && my_rank() == 3 && incarnation == 0) crash();
      status = ring_step(counts, step, GetParam());
    }
    return status ? status : halyard_barrier(HALYARD_WORLD);
  };
  if (incarnation == 0) {
    EXPECT_STATUS(run(), HALYARD_PEER_FAILED);
    ASSERT_OK(halyard_rejoin());
  }
  EXPECT_OK(run());
  EXPECT_OK(halyard_finalize());
}

TEST(Listed, AWaitGoesOnBesideABrokenGroup) {
  join();
  auto* word = allocate<uint64_t>();
  const halyard_group group = make_group(ranks_from(0, job_size()));
  const int writer = 1;
  const halyard_wait_options options{sizeof options, &writer, 1};
  if (my_rank() == 0) {
    EXPECT_OK(halyard_wait(word, HALYARD_EQ, 1, &options, nullptr));
  }
  if (my_rank() == writer) std::this_thread::sleep_for(2500ms), signal_to(0, word);
  if (my_rank() == 2) break_group(group);
  EXPECT_OK(halyard_finalize());
}

TEST(Listed, PollsGoOnBesideABrokenGroup) {
  join();
  auto* count = allocate<uint64_t>();
  const halyard_group group = make_group({0, 1});
  if (my_rank() == 1) break_group(group);
  for (uint64_t turn = 1; turn <= 250; ++turn) {
    if (my_rank() == 1) std::this_thread::sleep_for(8ms);
    signal_to(1 - my_rank(), count);
    ASSERT_OK(await_neighbours(count, turn, Style::kTests));
  }
  EXPECT_OK(halyard_finalize());
}

void expect_abandoned(halyard_status status) {
  EXPECT_STATUS(status, HALYARD_MISMATCH);
  EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_LEFT);
  EXPECT_THAT(last_message(), HasSubstr("has called halyard_finalize"));
}

// Rank 2 finalizes only once rank 0 has given up on rank 1, and first writes to a wait that lists them both.
TEST(Finalize, EndsAWaitOnlyWhenEveryListedRankIsInIt) {
  join();
  auto* words = allocate<uint64_t>(2);
  const std::array listed{1, 2};
  halyard_wait_options options{sizeof options, listed.data(), 1};
  if (my_rank() == 0) {
    expect_abandoned(halyard_wait(&words[0], HALYARD_EQ, 1, &options, nullptr));
    EXPECT_EQ(halyard_last_error()->rank, 1);
    options.timeout_ns = 1'100'000'000;
    EXPECT_STATUS(halyard_wait(&words[0], HALYARD_EQ, 1, &options, nullptr), HALYARD_TIMED_OUT);
    EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_LEFT);
    options.timeout_ns = 0;
    signal_to(2, &words[0]);
    options.rank_count = 2;
    EXPECT_OK(halyard_wait(&words[1], HALYARD_EQ, 1, &options, nullptr));
  } else if (my_rank() == 2) {
    await(&words[0], 1);
    std::this_thread::sleep_for(3s);
    signal_to(0, &words[1]);
  }
  EXPECT_OK(halyard_finalize());
}

TEST(OneThread, AWaitOnTheWorldEndsWhenAllTheOthersFinalize) {
  join();
  auto* word = allocate<uint64_t>();
  if (my_rank() == 1) expect_abandoned(halyard_wait(word, HALYARD_EQ, 1, nullptr, nullptr));
  EXPECT_OK(halyard_finalize());
}

TEST(Finalize, DoesNotEndAWaitThatAnotherThreadMayEnd) {
  join();
  auto* word = allocate<uint64_t>();
  if (my_rank() == 1) {
    const std::jthread writer([&] { std::this_thread::sleep_for(3500ms), signal_to(1, word); });
    await(word, 1);
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Finalize, AnswersACollectiveCallOnAnotherGroup) {
  join();
  const halyard_group group = make_group(ranks_from(0, job_size()));
  if (my_rank() != 1) {
    EXPECT_STATUS(halyard_barrier(group), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), HasSubstr("rank 1 called halyard_finalize"));
  }
  EXPECT_OK(halyard_finalize());
}

// Ranks 0 to 2 make a group in each order, and rank 1 keeps those that the others destroy.
TEST(Unreplaced, FinalizeEndsThoughMembersHaveDestroyedDifferentGroups) {
  join();
  std::vector<int> order{0, 1, 2};
  make_group(my_rank() == 3 ? std::vector{3} : order);
  while (my_rank() != 3 && std::ranges::next_permutation(order).found) {
    if (const halyard_group group = make_group(order); my_rank() != 1) {
      EXPECT_OK(halyard_group_destroy(group));
    }
  }
  lose(3, HALYARD_WORLD);
  expect_blame(halyard_finalize(), 3);
}

void expect_deadlock(halyard_status status) {
  EXPECT_STATUS(status, HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), testing::ContainsRegex("same order|different calls|halyard_finalize"));
}

TEST(OneThread, BarriersInDifferentGroupsAreAMismatch) {
  join();
  const halyard_group other = make_group(ranks_from(0, job_size()));
  expect_deadlock(halyard_barrier(my_rank() == 1 ? other : HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

TEST(OneThread, AnExchangeAgainstABarrierIsAMismatch) {
  join();
  Exchange exchange(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
  ASSERT_OK(exchange.step(0));
  expect_deadlock(my_rank() == 1 ? exchange.step(1) : halyard_barrier(HALYARD_WORLD));
  EXPECT_STATUS(exchange.step(2), HALYARD_MISMATCH);
  EXPECT_OK(halyard_finalize());
}

// Rank 2 polls, so the job never stands still.
TEST(OneThread, ExchangesInDifferentOrdersAreAMismatch) {
  join();
  auto* cue = allocate<uint64_t>();
  if (my_rank() == 2) {
    const auto end = std::chrono::steady_clock::now() + 45s;
    while (__atomic_load_n(cue, __ATOMIC_ACQUIRE) == 0 && std::chrono::steady_clock::now() < end)
      std::this_thread::sleep_for(10ms);
    EXPECT_NE(__atomic_load_n(cue, __ATOMIC_ACQUIRE), 0U) << "they were not told while this rank worked";
  } else {
    const halyard_group pair = make_group({0, 1});
    const std::vector<halyard_edge> edges{{1 - my_rank(), 0, 0, 8, 8}};
    Exchange first(pair, edges), second(pair, edges);
    ASSERT_OK(first.step(0));
    expect_deadlock(my_rank() == 0 ? first.step(1) : second.step(0));
    EXPECT_STATUS(first.step(2), HALYARD_MISMATCH);
    EXPECT_STATUS(second.step(2), HALYARD_MISMATCH);
    if (my_rank() == 0) signal_to(2, cue);
  }
  EXPECT_OK(halyard_finalize());
}

// Two pairs take the objects in opposite orders. In each, one rank waits for a late rank 4 or 5, and the other for it.
TEST(OneThread, ExchangesThatOnlyStrangersOrderDifferentlyAreNoDeadlock) {
  join();
  const int side = my_rank() % 2;
  std::vector<halyard_edge> line;
  if (my_rank() >= 2) line.push_back({my_rank() - 2, 0, 1, 8, 8});
  if (my_rank() < 4) line.push_back({my_rank() + 2, 1, 0, 8, 8});
  Exchange first(HALYARD_WORLD, line), second(HALYARD_WORLD, line);
  if (my_rank() >= 4) std::this_thread::sleep_for(7s);
  EXPECT_OK((side == 0 ? first : second).step(0));
  EXPECT_OK((side == 0 ? second : first).step(0));
  EXPECT_OK(halyard_finalize());
}

// Each rank enters the barrier of the pair that it shares with the next.
TEST(OneThread, ACycleOfThreeBarriersIsAMismatch) {
  join();
  std::array<halyard_group, 3> pairs{};
  for (int first = 0; first < 3; ++first)
    if (my_rank() != (first + 2) % 3) pairs[first] = make_group({first, (first + 1) % 3});
  expect_deadlock(halyard_barrier(pairs[my_rank()]));
  EXPECT_OK(halyard_finalize());
}

// Rank 0 waits in the world for rank 1, which waits in a pair for rank 2, which waits in an exchange for a late rank 3.
TEST(OneThread, AChainOfLongWaitsIsNoDeadlock) {
  join();
  const halyard_group pair = my_rank() == 1 || my_rank() == 2 ? make_group({1, 2}) : nullptr;
  std::vector<halyard_edge> edges;
  if (my_rank() >= 2) edges.push_back({5 - my_rank(), 0, 0, 8, 8});
  Exchange exchange(HALYARD_WORLD, edges);
  if (my_rank() == 3) std::this_thread::sleep_for(7s);
  if (my_rank() >= 2) {
    EXPECT_OK(exchange.step(0));
  }
  if (pair) {
    EXPECT_OK(halyard_barrier(pair));
  }
  EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
