// Rank 1 dies before it has answered a non-blocking get or a put, and another thread is told first.
#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

constexpr int kVictim = 1;

enum class Lost { kReply, kPut };

void expect_every_quiet_to_fail(Lost lost) {
  if (join(&kWillRejoin) == 0) {
    auto* pid = allocate<pid_t>(1);
    *pid = getpid();
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    while (my_rank() == kVictim) pause();
    halyard_context context = nullptr;
    pid_t victim = 0;
    pid_t never_filled = 0;
    ASSERT_OK(halyard_context_create(&context));
    ASSERT_OK(halyard_get(context, &victim, pid, sizeof victim, kVictim));
    kill(victim, SIGSTOP);
    await_stopped(victim);
    ASSERT_OK(lost == Lost::kPut ? halyard_put(context, pid, &victim, sizeof victim, kVictim)
                                 : halyard_get_nbi(context, &never_filled, pid, sizeof never_filled, kVictim));
    kill(victim, SIGKILL);
    std::jthread([&] { expect_blame(halyard_quiet(context), kVictim); }).join();
    for (int turn = 0; turn < 2; ++turn) {
      expect_blame(halyard_quiet_ranks(context, &kVictim, 1), kVictim);
      expect_blame(halyard_quiet(context), kVictim);
    }
    std::jthread([] { ASSERT_OK(halyard_rejoin()); }).join();
    EXPECT_STATUS(halyard_quiet(context), HALYARD_INVALID_ARGUMENT);
  }
  EXPECT_OK(halyard_finalize());
}

TEST(LostReply, FailsEveryQuiet) { expect_every_quiet_to_fail(Lost::kReply); }
TEST(LostPut, FailsEveryQuiet) { expect_every_quiet_to_fail(Lost::kPut); }

// The free gives up a get from a living rank, so the quiets must say that it was not filled.
TEST(Unreplaced, AFailedFreeDoesNotHideThatAReplyWasLost) {
  constexpr int kSlow = 1;
  join();
  auto* pid = allocate<pid_t>();
  *pid = getpid();
  const halyard_group unharmed = my_rank() != 2 ? make_group({0, 1, 3}) : nullptr;
  pid_t slow = 0;
  ASSERT_OK(halyard_barrier(HALYARD_WORLD));
  ASSERT_OK(halyard_get(nullptr, &slow, pid, sizeof slow, kSlow));
  lose(2, HALYARD_WORLD);
  if (my_rank() == 0) {
    pid_t fetched = 0;
    kill(slow, SIGSTOP);
    await_stopped(slow);
    ASSERT_OK(halyard_get_nbi(nullptr, &fetched, pid, sizeof fetched, kSlow));
    expect_blame(halyard_free(pid), 2);
    kill(slow, SIGCONT);
    for (int turn = 0; turn < 2; ++turn) expect_blame(halyard_quiet_ranks(nullptr, &kSlow, 1), 2);
    // Only filling all of that destination again makes up for it.
    ASSERT_OK(halyard_get(nullptr, &slow, pid, sizeof slow, kSlow));
    for (const int byte : {1, 3, 0, 2}) {
      expect_blame(halyard_quiet_ranks(nullptr, &kSlow, 1), 2);
      char* to = reinterpret_cast<char*>(&fetched) + byte;
      const char* from = reinterpret_cast<char*>(pid) + byte;
      const halyard_strides one{.block_bytes = 1, .count = {1, 1}, .local_stride = {1, 1}, .remote_stride = {1, 1}};
      ASSERT_OK(byte == 3 ? halyard_get_strided(nullptr, to, from, &one, kSlow)
                          : halyard_get_nbi(nullptr, to, from, 1, kSlow));
    }
    ASSERT_OK(halyard_quiet_ranks(nullptr, &kSlow, 1));
    EXPECT_EQ(fetched, slow);
  }
  EXPECT_OK(halyard_barrier(unharmed));
  expect_blame(halyard_finalize(), 2);
}

}  // namespace
}  // namespace halyard::test
