#include "check/injector.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace halyard::check {
namespace {

// With the status 0, if it outlives an injector that signals it while no launcher runs, and Ctrl-C works afterwards.
[[noreturn]] void exit_after_a_late_signal(const std::filesystem::path& records) {
  std::signal(SIGINT, SIG_DFL);
  JobOptions job;
  job.ranks = 1;
  const WorkerPages pages(job.ranks);
  Workload workload;
  workload.pages = pages.path();
  workload.records = records;
  {
    const Injector injector(workload, job, {});
    kill(getpid(), SIGINT);
  }
  std::signal(SIGINT, [](int) { _exit(0); });
  std::raise(SIGINT);
  _exit(1);
}

TEST(Injector, ThatEndsAHungJobWhichHasEndedAlreadyLeavesTheCommandToReport) {
  std::string records = testing::TempDir() + "injector-XXXXXX";
  ASSERT_NE(mkdtemp(records.data()), nullptr);
  EXPECT_EXIT(exit_after_a_late_signal(records), testing::ExitedWithCode(0), "");
  std::filesystem::remove_all(records);
}

}  // namespace
}  // namespace halyard::check
