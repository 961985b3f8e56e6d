// A handle of a process where the kernel has no pidfd.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/proc.h"
#include "base/process_handle.h"

namespace halyard {
namespace {

Fd stat_file_of(pid_t pid) { return Fd(open(("/proc/" + std::to_string(pid) + "/stat").c_str(), O_RDONLY)); }

TEST(ProcessWithNoPidfd, IsFollowedUntilItHasBeenReaped) {
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0)
    while (true) pause();
  const Fd process = stat_file_of(child);
  EXPECT_FALSE(signals_its_exit(process));
  EXPECT_FALSE(has_exited(process));
  EXPECT_EQ(pid_of(process), child);

  ASSERT_TRUE(signal_process(process, SIGKILL));
  siginfo_t end{};
  ASSERT_EQ(waitid(P_PID, child, &end, WEXITED | WNOWAIT), 0);
  EXPECT_TRUE(has_exited(process));

  waitpid(child, nullptr, 0);
  EXPECT_TRUE(has_exited(process));
  EXPECT_FALSE(signal_process(process, SIGKILL));
  EXPECT_EQ(errno, ESRCH);
  // Its pid may be another's by the time that the handle is received.
  EXPECT_TRUE(has_exited(received_process(Fd(dup(process.get())), getpid())));
}

TEST(MountId, TellsMountsApart) {
  EXPECT_EQ(mount_id_of("/proc"), mount_id_of("/proc/self/fd"));
  EXPECT_NE(mount_id_of("/proc"), mount_id_of("/"));
}

}  // namespace
}  // namespace halyard
