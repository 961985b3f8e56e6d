// A new job loses hosts before it has taken up what their disks hold.
#include "store/simulation/history.h"

namespace halyard::launcher::store {
namespace {

using EarlyLoss = History;

TEST_F(EarlyLoss, HostsThatAreCutOffBeforeTheyReportTheirDisksAreAwaited) {
  run(on({0, 1}), {}, {30});
  start(on({6, 7, 8, 0, 1}));
  for (const int host : {3, 4}) job->hosts[host].is_cut_off = true;
  job->run_for(6s);
  group.begin(*job, Group::Kind::kRestore, 1ms);
  job->run_until([&] { return group.advance(*job); }, 15s);
  for (Host& host : job->hosts) host.is_cut_off = false;
  EXPECT_EQ(group.restore(*job).step, 30U);
}

TEST_F(EarlyLoss, HostsWithNoticeHandTheirFilesOnMeanwhile) {
  run(six, {}, {30});
  start(six, on({6, 7, 8}));
  job->hosts[5].crash();
  for (const int host : {3, 4}) job->hosts[host].report.notice.emplace();
  job->run_for(20s);
  for (const int host : {3, 4}) job->hosts[host].crash();
  job->run_for(6s);
  const Reply reply = group.restore(*job);
  EXPECT_EQ(reply.found, StoreAnswer::Found::kPart) << reply.reason.data();
}

TEST_F(EarlyLoss, AJobThatStartsAfreshWithoutSuchHostsSaysSo) {
  start(six);
  job->hosts[5].crash();
  job->run_for(6s);
  EXPECT_EQ(group.restore(*job).found, StoreAnswer::Found::kNothing);
  EXPECT_THAT(job->warnings, testing::Contains(testing::HasSubstr("was lost before")));
}

TEST_F(EarlyLoss, AHostThatHasReportedAnEmptyDiskIsNotAwaited) {
  start(six).run_for(1s);
  job->hosts[5].crash();
  job->run_for(6s);
  const Time began = job->now();
  EXPECT_EQ(group.restore(*job).found, StoreAnswer::Found::kNothing);
  EXPECT_LT(job->now() - began, 3s);
  EXPECT_THAT(job->warnings, testing::IsEmpty());
}

TEST_F(EarlyLoss, AnOldCheckpointWithNoReceiptDoesNotStandInForOneThatIsCutOff) {
  run(on({0}), {}, {30});
  const auto old = std::make_shared<FakeDisk>(*disks[0]);
  std::erase_if(old->files, [](const auto& each) { return each.second->receipt.has_value(); });
  old->sync();
  run(on({0}), {}, {40, 50});
  start({disks[6], disks[0], old}).run_for(1s);
  job->hosts[1].is_cut_off = true;
  job->run_for(15s);
  job->hosts[1].is_cut_off = false;
  EXPECT_EQ(group.restore(*job).step, 50U);
}

}  // namespace
}  // namespace halyard::launcher::store
