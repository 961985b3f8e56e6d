#include "base/proc.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

namespace halyard {
namespace {

TEST(Proc, AChildWithAnAwkwardNameIsKnownUntilItIsReaped) {
  std::this_thread::sleep_for(30ms);  // some clock ticks
  const pid_t child = fork();
  if (child == 0) _exit(prctl(PR_SET_NAME, "a) S 1 (b"));
  siginfo_t exit{};
  ASSERT_EQ(waitid(P_PID, child, &exit, WEXITED | WNOWAIT), 0);

  const KernelStatus facts = kernel_status_of(child).value();
  EXPECT_EQ(facts.name, "a) S 1 (b");
  EXPECT_EQ(facts.state, 'Z');
  EXPECT_EQ(facts.parent, getpid());
  EXPECT_GT(facts.start_ticks, kernel_status_of(getpid()).value().start_ticks);

  waitpid(child, nullptr, 0);
  EXPECT_FALSE(kernel_status_of(child));
}

}  // namespace
}  // namespace halyard
