#include "base/threads.h"

#include <gtest/gtest.h>

#include <atomic>

#include "support/conditions.h"

namespace halyard {
namespace {

void exit_once_a_thread_has_ended() {
  std::atomic<pid_t> id = 0;
  const Thread thread = start_thread("test", [&] { id = gettid(); });
  test::await_that([&] { return id != 0 && test::is_in_state("/proc/self/task/" + std::to_string(id), ""); });
  _exit(0);
}

// It is the thread sanitizer that would object.
TEST(Threads, NeedNotBeJoinedBeforeAnExit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(exit_once_a_thread_has_ended(), testing::ExitedWithCode(0), "^$");
}

}  // namespace
}  // namespace halyard
