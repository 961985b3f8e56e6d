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

TEST(Injector, KeepsAnOrderForARankThatIsRejoining) {
  std::string folder = testing::TempDir() + "injector-XXXXXX";
  const WorkerPages pages(1);
  const Workload workload{.records = mkdtemp(folder.data()), .pages = pages.path()};
  const WorkerPage page(workload.pages, 0);
  page->pid = getpid();
  page->call = ApiCall::recover;
  Injector injector(workload, {.ranks = 1}, {Step{.seconds = 1, .order = Order::kCompute}});
  std::filesystem::remove_all(folder);
  injector.hooks().on_start(0, getpid());
  page->origin = unix_now();

  std::this_thread::sleep_for(200ms);  // in which the order is due
  page->order = Order::kNone;          // as a new log does
  page->call = ApiCall::none;
  if (unix_now() - page->origin > 2) GTEST_SKIP() << "this thread was held up for longer than an injector waits";
  while (page->order == Order::kNone && unix_now() < page->origin + 30) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(page->order, Order::kCompute);
}

}  // namespace
}  // namespace halyard::check
