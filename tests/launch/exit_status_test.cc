#include "launcher/process/exit_status.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "bootstrap/sources.h"

namespace halyard::launcher {
namespace {

constexpr int kTries = 1000;

// It runs until it is killed.
class Child {
 public:
  Child() : pid_(fork()) {
    if (pid_ < 0) throw std::system_error(errno, std::generic_category());
    if (pid_ == 0)
      while (true) pause();
    pidfd_ = Fd(static_cast<int>(syscall(SYS_pidfd_open, pid_, 0)));
  }

  // Returns as soon as the kernel tells of the end.
  void kill() const {
    ::kill(pid_, SIGKILL);
    await_socket(pidfd_.get(), POLLIN, now() + 60s);
  }

  void reap() const { waitpid(pid_, nullptr, 0); }
  std::optional<int> status() const { return wait_status_of(pidfd_); }

 private:
  pid_t pid_;
  Fd pidfd_;
};

TEST(ExitStatus, IsKnownFromTheMomentOfTheEnd) {
  for (int count = 0; count < kTries && !HasFailure(); ++count) {
    const Child child;
    EXPECT_EQ(child.status(), std::nullopt);
    child.kill();
    EXPECT_EQ(child.status(), SIGKILL) << "in try " << count;
    child.reap();
  }
}

TEST(ExitStatus, IsKnownWhileTheParentReaps) {
  const Child first;
  first.kill();
  first.reap();
  if (!first.status()) GTEST_SKIP() << "the kernel keeps no status of a process that was reaped";

  for (int count = 0; count < kTries && !HasFailure(); ++count) {
    const Child child;
    child.kill();
    std::atomic<bool> is_reaped = false;
    const std::jthread parent([&] {
      child.reap();
      is_reaped = true;
    });
    while (!is_reaped) ASSERT_EQ(child.status(), SIGKILL) << "in try " << count;
  }
}

}  // namespace
}  // namespace halyard::launcher
