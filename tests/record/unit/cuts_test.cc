#include <gtest/gtest.h>

#include "record/unit/leader.h"

namespace halyard::launcher::record {
namespace {

void report_cut(Leader& leader, Token host, Token other_host) {
  leader.report(host).worlds.at(0).failure = {.kind = Cause::Kind::kCut, .host = host, .other_host = other_host};
  leader.run_for(3s);
}

// The hosts of a task that would follow task 0.
std::vector<Token> hosts_of_next_task(const Leader& leader) {
  std::vector<const Member*> members;
  for (const auto& [host, member] : leader.record.members) members.push_back(&member);
  Room room(leader.record, members);
  room.give_back(leader.world().placement);
  return World{.placement = room.take()}.hosts();
}

TEST(KnownCuts, TasksArePlacedRoundThem) {
  Leader leader(5, 0, 5, {.count = 1, .ranks = 3});
  report_cut(leader, 2, 1);
  ASSERT_EQ(leader.world().hosts(), (std::vector<Token>{1, 4, 3}));
  report_cut(leader, 4, 3);
  EXPECT_EQ(leader.world().hosts(), (std::vector<Token>{1, 5, 3}));
  EXPECT_EQ(hosts_of_next_task(leader), (std::vector<Token>{1, 3, 5}));
}

TEST(KnownCuts, TheyKeepNoTaskWaiting) {
  Leader leader(3, 0, 5, {.count = 1, .ranks = 3});
  report_cut(leader, 2, 1);
  EXPECT_EQ(leader.world().incarnation, 1U);
  EXPECT_EQ(hosts_of_next_task(leader), (std::vector<Token>{1, 2, 3}));
}

}  // namespace
}  // namespace halyard::launcher::record
