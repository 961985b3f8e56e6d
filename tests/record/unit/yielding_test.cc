// The planner's rules for a task that lacks room, a host that lacks memory, and files that ranks have declared.
#include <gtest/gtest.h>

#include "bootstrap/launcher_page.h"
#include "record/unit/leader.h"

namespace halyard::launcher::record {
namespace {

// Four hosts with a slot each, whose tasks never end unless the test says so.
struct Pool : Leader {
  Pool() : Leader(4, 0, 3, {.count = 9, .ranks = 1}) {
    new_ranks.readiness = WorldReport::Readiness::kUnsaved;
    run_for(1s);
    for (const WorldId task : {1, 2, 3}) finish(task);
  }
  Token host_of(WorldId task) const { return record.worlds.at(task).placement.at(0).host; }
  WorldReport& report_of(WorldId task) {
    return *std::ranges::find(report(host_of(task)).worlds, task, &WorldReport::world);
  }
  void finish(WorldId task) {
    report_of(task).phase = WorldReport::Phase::kFinished;
    run_for(200ms);
  }
  // Its ranks see each move at once.
  void live_for(Duration span) {
    for (const Time end = survey.now + span; survey.now < end; run_for(100ms))
      for (const auto& [id, each] : record.worlds)
        if (!each.waits() && report(host_of(id)).of(id)) report_of(id).move = each.move;
  }
  void lose_task_0() {
    silent.insert(host_of(0));
    while (!world().waits() || !world().stragglers.empty()) run_for(100ms);
  }
};

TEST(RedoneTask, ItRunsThoughOnlyALateDiskKnowsOfTheRedo) {
  Pool pool;
  DoneTasks old, later;
  old.done.add(7, 9);
  later.redos.by_date[100].add(7, 9);
  later.done.add(8);
  pool.report(1).done_earlier = old;
  pool.run_for(1s);
  ASSERT_EQ(pool.record.tasks.next, 9U);
  pool.report(2).done_earlier = later;
  pool.finish(4);
  for (const WorldId task : {0, 5, 6}) pool.finish(task);
  ASSERT_FALSE(pool.record.ending);
  ASSERT_EQ(pool.record.worlds.size(), 1U);
  pool.finish(7);
  EXPECT_TRUE(pool.record.ending);
  EXPECT_EQ(pool.record.tasks.done.text(), "0-8");
}

TEST(LostTask, ItGetsTheNextFreeSlot) {
  Pool pool;
  pool.lose_task_0();
  pool.live_for(5s);
  const Token freed = pool.host_of(4);
  pool.finish(4);
  EXPECT_EQ(pool.host_of(0), freed);
  EXPECT_EQ(pool.record.tasks.next, 7U);
  EXPECT_EQ(pool.record.worlds.at(6).incarnation, 0U);
}

TEST(LostTask, ItTakesTheLatestTasksSlotIfNoneEnds) {
  Pool pool;
  pool.lose_task_0();
  const Token latest = pool.host_of(6);
  pool.live_for(9s);
  EXPECT_TRUE(pool.world().waits());
  pool.live_for(60s);
  EXPECT_EQ(pool.host_of(0), latest);
  EXPECT_TRUE(pool.record.worlds.at(6).waits());
  EXPECT_EQ(pool.record.worlds.at(6).failures, 0U);
  EXPECT_EQ(pool.record.worlds.at(4).incarnation + pool.record.worlds.at(5).incarnation, 0U);
  pool.finish(0);
  EXPECT_EQ(pool.host_of(6), latest);
}

TEST(LostTask, ATaskThatHasRunLongGetsAsLongAgain) {
  Pool pool;
  pool.run_for(300s);
  pool.lose_task_0();
  pool.live_for(300s);
  EXPECT_TRUE(pool.world().waits());
  pool.live_for(20s);
  EXPECT_FALSE(pool.world().waits());
}

TEST(LostTask, ATaskThatKeepsCheckpointsSavesBeforeItYields) {
  Pool pool;
  pool.lose_task_0();
  pool.report_of(6).readiness = WorldReport::Readiness::kBusy;
  pool.live_for(40s);
  ASSERT_TRUE(pool.world().waits());
  pool.report_of(6).readiness = WorldReport::Readiness::kStanding;
  pool.live_for(1s);
  EXPECT_FALSE(pool.world().waits());
  EXPECT_TRUE(pool.record.worlds.at(6).cause.at_checkpoint);
}

TEST(LostTask, ItTakesNothingFromAnEarlierTaskOrOneWithALocalFile) {
  Pool pool;
  pool.report_of(6).keeps_local_file = true;
  pool.silent.insert(pool.host_of(5));
  pool.live_for(200s);
  EXPECT_TRUE(pool.record.worlds.at(5).waits());
  for (const WorldId task : {0, 4, 6}) EXPECT_EQ(pool.record.worlds.at(task).incarnation, 0U);
}

TEST(LackOfMemory, ThatHostYieldsToASpareWhicheverRankExits) {
  Leader leader(4, 1);
  leader.report(3).worlds.at(0).lacked_memory = true;
  leader.report(1).worlds.at(0).failure = {.kind = Cause::Kind::kExit, .rank = 0, .host = 1};
  leader.run_for(3s);
  EXPECT_EQ(leader.world().hosts(), (std::vector<Token>{1, 2, 5, 4}));
}

TEST(LocalFile, ASlowHostKeepsItsRanksUntilItIsDrained) {
  Leader leader(3, 1);
  leader.report(2).worlds.at(0).keeps_local_file = leader.report(2).is_slow = true;
  leader.run_for(10s);
  EXPECT_EQ(leader.world().move, 0U);
  leader.report(2).drains.push_back({1, 2});
  leader.run_for(100s);
  EXPECT_FALSE(leader.world().uses(2));
}

TEST(LocalFile, TheOtherEndOfACutGoes) {
  Leader leader(3, 1);
  leader.report(2).worlds.at(0).keeps_local_file = true;
  leader.report(1).worlds.at(0).failure = {.kind = Cause::Kind::kCut, .host = 2, .other_host = 1};
  leader.run_for(3s);
  EXPECT_EQ(leader.world().hosts(), (std::vector<Token>{4, 2, 3}));
}

TEST(FileInDoubt, ItOutlivesItsHostAndSpoilsOnlyTheStatus) {
  Leader leader(3, 1);
  leader.report(2).doubt = "a file";
  leader.run_for(1s);
  EXPECT_EQ(leader.world().closed_in, 0U);
  leader.silent.insert(2);
  leader.run_for(30s);
  leader.survey.hosts.erase(2);
  for (const Token host : leader.world().hosts())
    leader.report(host).worlds.at(0).phase = WorldReport::Phase::kFinished;
  leader.run_for(1s);
  ASSERT_TRUE(leader.record.ending);
  EXPECT_EQ(leader.record.ending.value_or(Cause()).exit_status, kFileInDoubtStatus);
}

TEST(FileInDoubt, ItsTaskIsDone) {
  Leader leader(1, 0, 3, {.count = 2, .ranks = 1});
  leader.report(1).doubt = "a file";
  leader.new_ranks.phase = leader.report(1).worlds.at(0).phase = WorldReport::Phase::kFinished;
  leader.run_for(3s);
  EXPECT_EQ(leader.record.tasks.done.size(), 2U);
  EXPECT_EQ(leader.record.ending.value_or(Cause()).exit_status, kFileInDoubtStatus);
}

}  // namespace
}  // namespace halyard::launcher::record
