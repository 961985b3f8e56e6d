// Rank 1 dies before it has answered a non-blocking get, and the group recovers before the get's context is quieted.
#include <functional>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

constexpr int kVictim = 1;

enum class Lost { kReply, kPut };

void lose_a_reply(const std::function<void(halyard_context)>& recover_and_quiet, Lost lost = Lost::kReply) {
  const halyard_init_options resilient{.size = sizeof resilient, .set_up_despite_failure = 1};
  const uint32_t incarnation = join(&resilient);
  auto* pid = allocate<pid_t>(1);
  *pid = getpid();
  if (incarnation == 0) {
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
    recover_and_quiet(context);
  } else {
    ASSERT_OK(recover(HALYARD_WORLD));
  }
  EXPECT_OK(halyard_finalize());
}

void recover_after_the_error() {
  expect_blame(halyard_sync(HALYARD_WORLD), kVictim);
  ASSERT_OK(recover(HALYARD_WORLD));
}

TEST(LostReply, FailsOneQuietThoughAnotherThreadHasRecovered) {
  lose_a_reply([](halyard_context context) {
    std::jthread(recover_after_the_error).join();
    expect_blame(halyard_quiet_ranks(context, &kVictim, 1), kVictim);
    EXPECT_OK(halyard_quiet(context));
  });
}

TEST(LostReply, FailsNoQuietOfTheThreadThatHasRecovered) {
  lose_a_reply([](halyard_context context) {
    recover_after_the_error();
    EXPECT_OK(halyard_quiet(context));
  });
}

// A known bug.
TEST(LostPut, FailsAQuietThoughAnotherThreadHasRecovered) {
  const auto quiet_afterwards = [](halyard_context context) {
    std::jthread(recover_after_the_error).join();
    EXPECT_NE(halyard_quiet(context), HALYARD_OK) << "the quiet has passed over a lost put";
  };
  lose_a_reply(quiet_afterwards, Lost::kPut);
}

}  // namespace
}  // namespace halyard::test
