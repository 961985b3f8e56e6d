// Several groups in one job.
#include <atomic>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

void work(Exchange& exchange, int steps) {
  for (int step = 0; step < steps; ++step) ASSERT_OK(exchange.step(step));
}

// Ranks 0 and 1 finish at once, 2 and 3 work through the failures, and 4 and 5 each die once. Nobody recovers the
// world.
TEST(Shots, RecoverApart) {
  const uint32_t incarnation = join();
  auto* over = allocate<uint64_t>();
  const int first = my_rank() / 2 * 2;
  const halyard_group shot = make_group({first, first + 1});
  Exchange exchange(shot, torus(shot, 10'000));
  if (incarnation == 0) halyard_sync(HALYARD_WORLD);

  if (first == 2) {
    for (uint64_t seen = 0, step = 0; !seen; ++step) {
      ASSERT_OK(exchange.step(step));
      seen = std::atomic_ref(*over).load();
      ASSERT_OK(halyard_allreduce(shot, &seen, &seen, 1, HALYARD_UINT64, HALYARD_MAX));
    }
    EXPECT_STATUS(halyard_sync(HALYARD_WORLD), HALYARD_PEER_FAILED);
  } else if (first == 4) {
    if (my_rank() == 4 && incarnation == 0) crash();
    if (incarnation == 0) expect_blame(exchange.step(0), 4);
    if (my_rank() == 4 || incarnation == 0) {
      ASSERT_OK(halyard_recover(shot));
      lose(5, shot);
    }
    ASSERT_OK(halyard_recover(shot));
    work(exchange, 10);

    // This one is new, and so collective, though two replacements make it.
    const halyard_group next = make_group({5, 4});
    EXPECT_OK(halyard_sync(next));
    EXPECT_OK(halyard_put_signal(nullptr, nullptr, nullptr, 0, over, 1, HALYARD_SIGNAL_SET, 2));
  }
  EXPECT_OK(halyard_halo_destroy(exchange.halo()));
  EXPECT_OK(halyard_group_destroy(shot));
  EXPECT_OK(halyard_finalize());
}

TEST(Shots, EachGroupNeedsItsOwnRecovery) {
  const uint32_t incarnation = join();
  auto* word = allocate<uint64_t>();
  const halyard_group first = make_group(ranks_from(0, 4));
  const halyard_group second = make_group(ranks_from(0, 4));
  Exchange exchange(second, torus(second, 100));
  if (incarnation == 0) lose(1, first);

  ASSERT_OK(halyard_recover(first));
  EXPECT_OK(halyard_put_signal(nullptr, nullptr, nullptr, 0, word, 1, HALYARD_SIGNAL_ADD, 1));
  expect_blame(exchange.step(0), 1);
  expect_blame(halyard_sync(HALYARD_WORLD), 1);
  expect_blame(halyard_wait(word, HALYARD_GE, 0, nullptr, nullptr), 1);
  ASSERT_OK(halyard_barrier(first));
  EXPECT_EQ(std::atomic_ref(*word).load(), my_rank() == 1 ? 4 : 0);

  ASSERT_OK(halyard_recover(second));
  work(exchange, 5);
  ASSERT_OK(halyard_recover(HALYARD_WORLD));
  void* memory = nullptr;
  EXPECT_STATUS(halyard_alloc(8 + incarnation, 0, &memory), HALYARD_MISMATCH);  // so it is collective again
  EXPECT_OK(halyard_finalize());
}

// Rank 3 dies and cannot be replaced. Rank 0 finalizes long before rank 1 has taken its last strips.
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
