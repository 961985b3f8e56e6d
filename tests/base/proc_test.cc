#include "base/proc.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "base/threads.h"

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

TEST(Proc, AChildsProcessorTimeCountsBeforeAndAfterItIsReaped) {
  if (access("/proc/thread-self/children", R_OK) != 0) GTEST_SKIP() << "this kernel lists no children";
  const Duration before = cpu_of_descendants(getpid());
  const pid_t child = fork();
  if (child == 0) {
    while (thread_processor_time() < 100ms) continue;
    _exit(0);
  }
  siginfo_t exit{};
  ASSERT_EQ(waitid(P_PID, child, &exit, WEXITED | WNOWAIT), 0);
  EXPECT_GE(cpu_of_descendants(getpid()) - before, 70ms);
  waitpid(child, nullptr, 0);
  EXPECT_GE(cpu_of_descendants(getpid()) - before, 70ms);
}

}  // namespace
}  // namespace halyard
