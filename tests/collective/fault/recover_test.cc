#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

using testing::HasSubstr;

TEST(Recover, WaitsForASurvivorThatMissedTheWholeRestart) {
  const uint32_t incarnation = join();
  Exchange exchange(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
  if (incarnation == 0) {
    halyard_sync(HALYARD_WORLD);
    if (my_rank() == 2) crash();
    if (my_rank() == 0) std::this_thread::sleep_for(3s);
    EXPECT_STATUS(halyard_sync(HALYARD_WORLD), HALYARD_PEER_FAILED);
  }
  if (my_rank() == 0) {
    expect_blame(exchange.step(0), 2);
    EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_EXITED);
    EXPECT_EQ(halyard_last_error()->incarnation, 0);
  }
  ASSERT_OK(halyard_recover(HALYARD_WORLD));
  EXPECT_OK(exchange.step(1));
  EXPECT_OK(halyard_finalize());
}

// Rank 4 never enters the recovery that rank 1's death begins. It dies too, once the other survivors are about to.
TEST(Recover, FailsAtASecondFailure) {
  const uint32_t incarnation = join();
  auto* entering = allocate<uint64_t>();
  Exchange exchange(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
  if (incarnation == 0) {
    lose(1, HALYARD_WORLD);
    if (my_rank() == 4) {
      const std::array<int, 3> survivors{0, 2, 3};
      const halyard_wait_options options{sizeof options, survivors.data(), survivors.size()};
      ASSERT_OK(halyard_wait(entering, HALYARD_EQ, 3, &options, nullptr));
      std::this_thread::sleep_for(2s);
      crash();
    }
    ASSERT_OK(halyard_put_signal(nullptr, nullptr, nullptr, 0, entering, 1, HALYARD_SIGNAL_ADD, 4));
    expect_blame(halyard_recover(HALYARD_WORLD), 4);
    EXPECT_STATUS(exchange.step(0), HALYARD_PEER_FAILED);
  }
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_OK(exchange.step(1));
  EXPECT_OK(halyard_finalize());
}

TEST(Recover, NeedsNoSurvivor) {
  const uint32_t incarnation = join();
  Exchange exchange(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
  if (incarnation == 0) {
    halyard_sync(HALYARD_WORLD);
    crash();
  }
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_OK(exchange.step(1));
  EXPECT_OK(halyard_finalize());
}

TEST(Recover, TellsAReplacementThatLeftSomethingOut) {
  const bool replacement = join() > 0;
  std::optional<Exchange> exchange;
  if (!replacement) {
    allocate<char>(100);
    exchange.emplace(HALYARD_WORLD, torus(HALYARD_WORLD, 100));
    lose(1, HALYARD_WORLD);
  }
  EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), HasSubstr("halyard_alloc"));
  EXPECT_EQ(halyard_last_error()->cause, HALYARD_CAUSE_NONE);
  if (replacement) allocate<char>(100);

  EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), HasSubstr("halo objects"));
  if (replacement) exchange.emplace(HALYARD_WORLD, torus(HALYARD_WORLD, 101));

  EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_MISMATCH);
  EXPECT_THAT(last_message(), HasSubstr("edges"));
  EXPECT_STATUS(halyard_halo_destroy(exchange->halo()), replacement ? HALYARD_OK : HALYARD_PEER_FAILED);

  ASSERT_OK(halyard_recover(HALYARD_WORLD));
  EXPECT_OK(exchange.emplace(HALYARD_WORLD, torus(HALYARD_WORLD, 100)).step(0));
  EXPECT_OK(halyard_finalize());
}

TEST(Unreplaced, NoReplacementComes) {
  join();
  // Finalizing waits for this group, so that no survivor's exit is a second failure while another still recovers.
  if (my_rank() != 3) make_group({0, 1, 2});
  const auto before_the_crash = std::chrono::steady_clock::now();
  lose(3, HALYARD_WORLD);
  const auto began = std::chrono::steady_clock::now();
  EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_TIMED_OUT);
  EXPECT_THAT(last_message(), HasSubstr("rank 3"));
  // Two deadlines can end the wait. The launcher's counts from the crash, and the call's own from its start.
  const bool was_given_up = last_message().find("before the launchers gave the rank up") != std::string::npos;
  EXPECT_GE(std::chrono::steady_clock::now() - (was_given_up ? before_the_crash : began), 5s);
  expect_blame(halyard_finalize(), 3);
}

// The start-up timeout is longer than the test may take.
TEST(Unreplaced, RecoverSaysAtOnceThatNoReplacementCanCome) {
  join();
  if (my_rank() != 3) make_group({0, 1, 2});
  lose(3, HALYARD_WORLD);
  EXPECT_STATUS(halyard_recover(HALYARD_WORLD), HALYARD_TIMED_OUT);
  EXPECT_THAT(last_message(), HasSubstr("does not replace ranks; start it with halyard run --restarts"));
  EXPECT_EQ(halyard_last_error()->rank, 3);
  expect_blame(halyard_finalize(), 3);
}

// With a timeout of 5 s, rank 0 gives up and exits after 5, which fails the others' calls when they have 1 s left.
TEST(Unreplaced, CallingRecoverAgainDoesNotPutOffTheDeadline) {
  join();
  lose(3, HALYARD_WORLD);
  if (my_rank() != 0) std::this_thread::sleep_for(1s);
  const auto began = std::chrono::steady_clock::now();
  EXPECT_STATUS(recover(HALYARD_WORLD), HALYARD_TIMED_OUT);
  EXPECT_THAT(last_message(), HasSubstr("rank 3"));
  EXPECT_LT(std::chrono::steady_clock::now() - began, 8s);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 5s);
  // Rank 0 must exit while the others still recover, so finalizing must not wait for the replacement all over again.
  const auto timed_out = std::chrono::steady_clock::now();
  expect_blame(halyard_finalize(), 3);
  EXPECT_LT(std::chrono::steady_clock::now() - timed_out, my_rank() == 0 ? 1s : 3s);
}

}  // namespace
}  // namespace halyard::test
