// A host that leaves hands on all that is on its disk, whoever has saved it, or its drain fails.
#include "store/simulation/history.h"

namespace halyard::launcher::store {
namespace {

using testing::HasSubstr;
using Found = StoreAnswer::Found;

uint64_t step_in(const Reply& reply) { return reply.found == Found::kPart ? reply.step : 0; }

class Drains : public History {
 protected:
  // The job of another program moves from machines 0 to 2 onto 3 to 5.
  void move_another_job(bool by_notice = false, uint32_t tasks = 0) {
    start(on({0, 1, 2}), on({3, 4, 5}), "other", tasks).percent_lost = 5;
    other.restore(*job), save(other, {1});
    for (int host = 0; host < 3; ++host) {
      by_notice ? void(job->hosts[host].report.notice.emplace()) : job->drain(job->hosts[host]);
      ASSERT_TRUE(job->run_until([&] { return !job->hosts[host].is_on(); })) << job->describe();
    }
  }

  std::string refusal_of_drain() {
    job->drain(job->hosts[0]);
    const bool is_refused = job->run_until([&] { return !job->record().refusals.empty(); }, 200s);
    EXPECT_TRUE(job->hosts[0].is_on());
    return is_refused ? job->record().refusals[0].reason : "";
  }

  Group other = Group::of_all(6, 100, 2);
};

TEST_F(Drains, HandOnAnUnrelatedProgramsCheckpointsWithTheirRedundancy) {
  group = Group::of_all(6, 40 * kBlockBytes);
  run(on({0, 1, 2}), {}, {20, 30});
  const size_t before = files_of(20) + files_of(30);
  move_another_job();
  EXPECT_EQ(files_of(20) + files_of(30), 2 * before);
  EXPECT_EQ(step_in(group.restore(start(on({4, 5, 6})))), 30U);
}

TEST_F(Drains, HandOnTheVoteOfADiskThatWasKilledBeforeItsReceipt) {
  run(on({0, 6}), {}, {30});
  std::erase_if(disks[0]->files, [](const auto& each) { return each.second->receipt.has_value(); });
  move_another_job();
  EXPECT_EQ(step_in(group.restore(start(on({3, 4, 5, 6})))), 30U);
}

TEST_F(Drains, ByNoticeDoTheSame) {
  run(on({0, 1, 2}), {}, {30});
  move_another_job(true);
  EXPECT_EQ(step_in(group.restore(start(on({3, 4, 5})))), 30U);
  EXPECT_THAT(job->warnings, testing::Each(HasSubstr("of another job")));
}

TEST_F(Drains, HandOnTheTasksOfASurveyThatIsNotRunning) {
  Group task(1, {0}, kBlockBytes);
  task.task = 1;
  task.restore(start(on({0, 1, 2}), {}, "solver", 2)), save(task, {30});
  disks[1]->kept_notes = {{"done-tasks-1", Bytes(10)}, {"finished-1", {}}};
  move_another_job();
  EXPECT_EQ(std::ranges::count(on({3, 4, 5}), disks[1]->kept_notes, &FakeDisk::kept_notes), 1);
  EXPECT_EQ(step_in(task.restore(start(on({3, 4, 5}), {}, "solver", 2))), 30U);
}

TEST_F(Drains, HandOnShardsThatAreNotWholeWithoutOtherMachines) {
  run(on({0, 1, 2, 6, 7, 8}), {}, {30});
  move_another_job();
  EXPECT_EQ(step_in(group.restore(start(on({3, 4, 5, 6})))), 30U);
}

TEST_F(Drains, HandOnTheBranchThatTheUserHasLeft) {
  run(on({0, 1, 2}), {}, {20, 30});
  group.chosen_step = 20;
  run(on({0, 1, 2}), on({3, 4, 5}), {21, 22, 23});
  for (int host = 0; host < 3; ++host) {
    job->drain(job->hosts[host]);
    ASSERT_TRUE(job->run_until([&] { return !job->hosts[host].is_on(); }));
  }
  group.chosen_step.reset();
  const Reply reply = group.restore(start(on({3, 4, 5})));
  EXPECT_EQ(std::pair(step_in(reply), reply.passed_over.step), std::pair(uint64_t{23}, uint64_t{30}));
  group.chosen_step = 30;
  EXPECT_EQ(step_in(group.restore(start(on({3, 4, 5})))), 30U);
}

TEST_F(Drains, TurnToAnotherHeirAndLeaveNothingOnOneThatHasNoRoom) {
  run(on({0}), {}, {30});
  disks[3]->room = disks[0]->used() / 2;
  other.restore(start(on({0, 1, 2}), on({3}), "other")), save(other, {1});
  job->drain(job->hosts[0]);
  ASSERT_TRUE(job->run_until([&] { return !job->hosts[0].is_on(); }));
  EXPECT_EQ(files_of(30), 12U);
  EXPECT_EQ(step_in(group.restore(start(on({1, 2})))), 30U);
}

TEST_F(Drains, FailIfNoHostHasRoom) {
  run(on({0}), {}, {30});
  for (const int machine : {1, 2, 3}) disks[machine]->room = disks[0]->used() / 2;
  other.restore(start(on({0, 1, 2}), on({3}), "other")), save(other, {1});
  EXPECT_THAT(refusal_of_drain(), HasSubstr("other checkpoints in this host's --checkpoint-dir"));
  EXPECT_EQ(files_of(30), 6U);
}

TEST_F(Drains, FailIfAnotherJobsFileCannotBeRead) {
  run(on({0}), {}, {30});
  damage(30, 2);
  other.restore(start(on({0, 1, 2}), on({3}), "other")), save(other, {1});
  EXPECT_THAT(refusal_of_drain(), HasSubstr("step 30"));
}

}  // namespace
}  // namespace halyard::launcher::store
