// Several groups in one job.
#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

void work(Exchange& exchange, int steps) {
  for (int step = 0; step < steps; ++step) ASSERT_OK(exchange.step(step));
}

// Ranks 0 and 1 finish at once, and 2 and 3 work until the last pair has. Ranks 4 and 5 die in turn.
TEST(Shots, AllStartAgain) {
  const uint32_t incarnation = join();
  auto* over = allocate<uint64_t>();
  const int first = my_rank() / 2 * 2;
  const halyard_group shot = make_group({first, first + 1});
  Exchange exchange(shot, torus(shot, 10'000));
  halyard_sync(HALYARD_WORLD);
  if (incarnation < 2 && my_rank() == 4 + static_cast<int>(incarnation)) crash();

  const auto run = [&] {
    for (uint64_t seen = 0, step = 0; first == 2 && !seen; ++step) {
      TRY(exchange.step(step));
      seen = __atomic_load_n(over, __ATOMIC_ACQUIRE);
      TRY(halyard_allreduce(shot, &seen, &seen, 1, HALYARD_UINT64, HALYARD_MAX));
    }
    for (int step = 0; first == 4 && step < 10; ++step) TRY(exchange.step(step));
    if (first == 4) signal_to(2, over);
    TRY(halyard_halo_destroy(exchange.halo()));
    TRY(halyard_group_destroy(shot));
    return halyard_finalize();
  };
  EXPECT_STATUS(run(), incarnation < 2 ? HALYARD_PEER_FAILED : HALYARD_OK);
  if (incarnation < 2) start_again();
}

TEST(Unreplaced, EveryGroupOfTheFailedRankStaysBroken) {
  join();
  auto* word = allocate<uint64_t>();
  const halyard_group first = make_group(ranks_from(0, 4));
  const halyard_group second = make_group(ranks_from(0, 4));
  Exchange exchange(second, torus(second, 100));
  lose(1, first);
  for (int turn = 0; turn < 2; ++turn) {
    void* memory = nullptr;
    expect_blame(halyard_put_signal(nullptr, nullptr, nullptr, 0, word, 1, HALYARD_SIGNAL_ADD, 1), 1);
    expect_blame(exchange.step(0), 1);
    expect_blame(halyard_barrier(first), 1);
    expect_blame(halyard_wait(word, HALYARD_GE, 0, nullptr, nullptr), 1);
    expect_blame(halyard_alloc(8, 0, &memory), 1);
  }
  expect_blame(halyard_finalize(), 1);
}

// The child has lost nobody, and its parent has been destroyed. A new group of its members works.
TEST(Unreplaced, AChildBreaksWithItsParent) {
  join();
  const std::vector<int> all = ranks_from(0, 4);
  halyard_group parent = nullptr;
  halyard_group child = nullptr;
  if (my_rank() != 3) {
    ASSERT_OK(halyard_group_create_within(HALYARD_WORLD, all.data(), 3, 0, &parent));
    ASSERT_OK(halyard_group_create_within(parent, all.data(), 3, 0, &child));
    ASSERT_OK(halyard_group_destroy(parent));
    EXPECT_OK(halyard_barrier(child));
  }
  lose(3, HALYARD_WORLD);
  EXPECT_OK(halyard_barrier(make_group({0, 1, 2})));
  expect_blame(halyard_barrier(child), 3);
  expect_blame(halyard_finalize(), 3);
}

// Rank 3 dies in a job without restarts. Rank 0 finalizes long before rank 1 has taken its last strips.
TEST(Unreplaced, UnharmedGroupFinishesItsWork) {
  join();
  const int first = my_rank() / 2 * 2;
  const halyard_group shot = make_group({first, first + 1});
  Exchange exchange(shot, torus(shot, 10'000));
  lose(3, HALYARD_WORLD);
  if (first == 0) {
    work(exchange, 10);
    ASSERT_OK(exchange.start(10));
    if (my_rank() == 1) std::this_thread::sleep_for(1s);
    EXPECT_OK(exchange.finish(10));
  }
  expect_blame(halyard_finalize(), 3);
}

}  // namespace
}  // namespace halyard::test
