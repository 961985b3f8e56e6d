#include "check/injector.h"

#include <gtest/gtest.h>

namespace halyard::check {
namespace {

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
