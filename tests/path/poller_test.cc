#include "path/poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

namespace halyard {
namespace {

struct CountingHandler final : Poller::Handler {
  void on_ready(int /*descriptor*/, uint32_t /*events*/) override { ++calls; }
  int calls = 0;
};

TEST(Poller, DropsAnEventWhoseDescriptorWasForgottenAndThenReused) {
  Poller poller;
  Poller::Events storage;
  CountingHandler earlier, later;
  const Fd ready(eventfd(1, 0));
  poller.watch(ready, EPOLLIN, earlier);
  const auto stale = poller.collect(storage, {});
  ASSERT_EQ(stale.size(), 1U);

  poller.forget(ready);
  poller.watch(ready, EPOLLIN, later);
  poller.dispatch(stale);
  EXPECT_EQ(earlier.calls + later.calls, 0);

  poller.dispatch(poller.collect(storage, {}));
  EXPECT_EQ(later.calls, 1);
}

TEST(Poller, KeepsAnEventWhenOnlyTheHandlerHasChanged) {
  Poller poller;
  Poller::Events storage;
  CountingHandler earlier, later;
  const Fd ready(eventfd(1, 0));
  poller.watch(ready, EPOLLIN, earlier);
  const auto events = poller.collect(storage, {});
  poller.watch(ready, EPOLLIN | EPOLLOUT, later);
  poller.dispatch(events);
  EXPECT_EQ(std::pair(earlier.calls, later.calls), std::pair(0, 1));
}

TEST(Poller, ComesToEachBusyDescriptorThoughEveryPollStopsAfterOne) {
  Poller poller;
  Poller::Events storage;
  std::array<CountingHandler, 3> handlers;
  std::vector<Fd> busy;
  for (CountingHandler& handler : handlers) poller.watch(busy.emplace_back(eventfd(1, 0)), EPOLLIN, handler);
  for (size_t poll = 0; poll < handlers.size(); ++poll)
    poller.dispatch_until(poller.collect(storage, {}), [](size_t handled) { return handled != 0; });
  for (const CountingHandler& handler : handlers) EXPECT_EQ(handler.calls, 1);
}

}  // namespace
}  // namespace halyard
