// Histories in which files are damaged or missing, or their holders stop answering.
#include "store/simulation/history.h"

namespace halyard::launcher::store {
namespace {

class Damage : public History {
 protected:
  using Found = StoreAnswer::Found;

  // The judge would otherwise demand the damaged files of their holders.
  void excuse_holders() {
    job->allow_going_back();
    for (Host& host : job->hosts) host.has_files_again_at = kNever;
  }

  void await_restart() {
    ASSERT_TRUE(job->run_until([&] { return job->world().incarnation == 1; }));
  }

  std::string refusal_of_drain(int host) {
    job->drain(job->hosts[host]);
    return job->run_until([&] { return !job->record().refusals.empty(); }, 300s) ? job->record().refusals[0].reason
                                                                                 : "";
  }

  void remove_receipts(uint64_t step, const Disks& from) {
    for (const auto& disk : from)
      std::erase_if(disk->files, [&](const auto& each) {
        return each.second->receipt && each.second->label.checkpoint.step == step;
      });
  }
};

TEST_F(Damage, ARestartThatFindsBothOfAnEarlierJobsStepsDamagedMayStartAgain) {
  run(on({0}), {}, {90, 100});
  run(on({0}), {}, {});
  damage(90, 1), damage(100, 1);
  excuse_holders();
  job->fail_rank(1);
  await_restart();
  const Ticket ticket = job->ask(1, 1, {.kind = Group::Kind::kRestore, .members = 6, .object = 1});
  ASSERT_TRUE(job->run_until([&] { return ticket->has_value(); }, 300s));
  EXPECT_EQ(ticket->value().found, Found::kLost) << ticket->value().reason.data();

  group.starts_again_if_lost = true;
  EXPECT_EQ(group.restore(*job).found, Found::kLost);
  save(group, {10});
  EXPECT_EQ(files_of(90) + files_of(100), 12U);
}

TEST_F(Damage, ADrainIsRefusedIfAPartCannotBeHandedOn) {
  run(on({0, 1, 2}), on({3}), {30});
  damage(30, 1);
  excuse_holders();
  EXPECT_THAT(refusal_of_drain(0), testing::HasSubstr("rank 1's part"));
}

TEST_F(Damage, ADrainIsRefusedWhileOnlyALostMachineCouldMakeItsFilesWhole) {
  run(six, {}, {30});
  Group other = Group::of_all(6, 100, 2);
  other.restore(start(on({0, 1, 2, 3, 6, 7}), on({8, 9})));
  job->hosts[3].crash();
  job->run_for(30s);
  EXPECT_THAT(refusal_of_drain(1), testing::HasSubstr("step 30"));
}

TEST_F(Damage, AFetchTurnsToAnotherCopyIfItsSourceFallsSilent) {
  for (const int silent : {0, 1}) {
    Job three(1, {3, 3});
    Group large = Group::of_all(3, 600 * kBlockBytes);
    large.save(three);
    three.add_spare();
    three.run_for(1s);
    three.hosts[2].crash();
    // The other's offer comes too late to be the first.
    three.hosts[1 - silent].store_is_deaf = true;
    const size_t before = three.shard_traffic;
    ASSERT_TRUE(three.run_until([&] { return three.shard_traffic > before + kMiB; }));
    std::swap(three.hosts[0].store_is_deaf, three.hosts[1].store_is_deaf);
    ASSERT_TRUE(three.run_until([&] { return three.world().incarnation == 1; }));
    EXPECT_EQ(large.restore(three).found, Found::kPart);
  }
}

TEST_F(Damage, AResumptionFindsTheShardsOfAPartWhoseHolderIsSilent) {
  disks = empty_disks(20);
  Group all = Group::of_all(20);
  for (const bool resumes : {false, true}) {
    Job twenty(1 + resumes, {20, 20, disks});
    twenty.run_for(3s);
    twenty.hosts[6].store_is_deaf = resumes;
    if (!resumes) all.save(twenty);
    const Ticket ticket = twenty.ask(0, 0, {.kind = Group::Kind::kRestore, .members = 20, .object = 1});
    ASSERT_TRUE(twenty.run_until([&] { return ticket->has_value(); }));
    EXPECT_TRUE(ticket->value().part == all.state_of(0, 1)) << ticket->value().reason.data();
    twenty.run_for(1s);
    twenty.chance.shuffle(disks);
  }
}

TEST_F(Damage, AResumptionThatHasFailedIsTriedAgainOnOtherHosts) {
  run(on({0, 1, 2}), {}, {30});
  disks[3]->is_full = start(on({0, 1, 3})).hosts[2].memory.is_full = true;
  EXPECT_EQ(group.restore(*job).status, HALYARD_NO_RESOURCES);
  job->hosts[2].crash();
  job->hosts[0].store_is_deaf = true;  // so that the ranks ask before the repair has ended
  await_restart();
  group.begin(*job, Group::Kind::kRestore);
  job->run_until([&] { return group.advance(*job); }, 2s);
  job->hosts[0].store_is_deaf = false;
  ASSERT_TRUE(job->run_until([&] { return group.advance(*job); }));
  EXPECT_EQ(group.worst_reply().found, Found::kPart);
}

TEST_F(Damage, HostsWithNoticeEachHandOverTheirOwnParts) {
  Job three(1, {3, 3});
  Group large = Group::of_all(3, 16 * kMiB);
  large.save(three);
  for (int spare = 0; spare < 3; ++spare) three.add_spare();
  three.run_for(1s);
  for (int host = 0; host < 3; ++host) three.hosts[host].report.notice.emplace(), three.hosts[host].shards_sent = 0;
  ASSERT_TRUE(three.run_until([&] { return std::ranges::count_if(three.hosts, &Host::is_on) == 3; }));
  for (int host = 0; host < 3; ++host) EXPECT_LT(three.hosts[host].shards_sent, 25 * kMiB);
  EXPECT_EQ(large.restore(three).found, Found::kPart);
}

TEST_F(Damage, ALargeShardGoesInLongPiecesWhichMayBeLostOrDamaged) {
  for (const bool damages : {false, true}) {
    Job lossy(1, {6, 6});
    Group large{1, {2}, 70 * kMiB + 77};
    lossy.add_spare();
    lossy.run_for(1s);
    (damages ? lossy.percent_damaged : lossy.percent_lost) = damages ? 1 : 5;
    ASSERT_EQ(large.save(lossy).status, HALYARD_OK);
    EXPECT_GT(lossy.longest_message, 2 * kMostBlocksInMessage * kBlockBytes);
    lossy.percent_damaged = lossy.percent_lost = 0;
    lossy.hosts[2].crash();
    ASSERT_TRUE(lossy.run_until([&] { return lossy.world().incarnation == 1; }));
    EXPECT_EQ(large.restore(lossy).found, Found::kPart);
  }
}

TEST_F(Damage, AWholeCheckpointNeedsNoReceipts) {
  run(six, {}, {20, 30});
  remove_receipts(30, on({1, 2, 3, 4, 5}));
  EXPECT_EQ(group.restore(start(six)).step, 30U);
  save(group, {40});
  remove_receipts(40, six);
  EXPECT_EQ(group.restore(start(six)).step, 40U);
}

TEST_F(Damage, AJobThatHasShrunkMissesNoDiskThatIsThereAsASpare) {
  run(six, {}, {30});
  EXPECT_EQ(group.restore(start(on({0, 1, 2, 3}), on({4, 5}))).found, Found::kPart);
  EXPECT_THAT(job->warnings, testing::IsEmpty());
}

TEST_F(Damage, AFileThatHasNoCopyIsReadBackWholeBeforeOlderOnesGo) {
  run(on({0}), {}, {10});
  disks[0]->spoils_data = true;
  for (int saves = 0; saves < 3; ++saves) EXPECT_FALSE(group.save(*job).on_disk);
  disks[0]->spoils_data = false;
  EXPECT_EQ(group.restore(start(on({0}))).found, Found::kPart);
}

}  // namespace
}  // namespace halyard::launcher::store
