#include <gmock/gmock.h>

#include "store/simulation/group.h"

namespace halyard::launcher::store {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Found = StoreAnswer::Found;

// A job on six hosts has saved three steps.
class Resumption : public testing::Test {
 protected:
  Resumption() {
    for (int step = 0; step < 3; ++step) EXPECT_TRUE(group.save(*job).on_disk);
  }

  Reply resume(const Disks& on, const Disks& spares = {}) {
    group.note_end_of_job();
    job = std::make_unique<Job>(job->chance.state, Job::Shape{static_cast<HostIndex>(on.size()), 12, on});
    for (const auto& disk : spares) job->add_spare(disk);
    return group.restore(*job);
  }

  void damage(uint64_t step, Rank rank, int copies) {
    for (const auto& disk : disks)
      for (const auto& [name, file] : disk->files)
        if (!file->receipt && file->label.checkpoint.step == step && file->label.rank == rank && copies-- > 0)
          file->bytes.back() ^= std::byte{1};
  }

  static Disks of_another_command() {
    const Disks foreign = empty_disks(3);
    for (const auto& disk : foreign) disk->calendar *= 1000;
    Job other(99, {3, 12, foreign, "solver --other-model"});
    Group others = Group::of_all(12);
    others.model = 1;
    others.step = 70;
    others.save(other);
    return foreign;
  }

  Disks disks = empty_disks(6);
  std::unique_ptr<Job> job = std::make_unique<Job>(1, Job::Shape{6, 12, disks});
  Group group = Group::of_all(12);
};

TEST_F(Resumption, NothingThatIsOnDiskIsKeptInMemory) {
  for (const Host& host : job->hosts) EXPECT_EQ(host.memory.used, 0U);
}

TEST_F(Resumption, OnTheSameMachinesMovesNoData) {
  EXPECT_EQ(resume(disks).found, Found::kPart);
  EXPECT_LT(job->shard_traffic, kBlockBytes);
  EXPECT_THAT(job->warnings, IsEmpty());
}

TEST_F(Resumption, ASmallerJobSharesOutAllThePartsAndAnyRankCanHaveAnyOneUnderTheFormerIdentity) {
  job = std::make_unique<Job>(job->chance.state, Job::Shape{6, 6, disks});
  ASSERT_TRUE(job->run_until([&] { return !job->world().closed; }));
  std::map<Token, int> owned;
  for (Rank rank = 0; rank < 12; ++rank) {
    const StoreRequest request{
        .kind = Group::Kind::kRestore, .members = 6, .object = 2, .former_objects = {1}, .other_rank = rank};
    const Ticket ticket = job->ask(job->world().incarnation, rank % 5, request, {});
    ASSERT_TRUE(job->run_until([&] { return ticket->has_value(); }));
    EXPECT_EQ(ticket->value().members, 12U);
    EXPECT_TRUE(ticket->value().part == group.state_of(rank, 3));
    const record::Saved& saved = job->record().catalog.object(0, 1).saved.value();
    EXPECT_LE(++owned[job->record().catalog.holders(saved.checkpoint, saved.layout, rank)[0].host], 2);
  }
}

TEST_F(Resumption, WorkThatBeganAfreshHidesTheFormerIdentitysOnlyOnceItHasCaughtUp) {
  Group fresh = Group::of_all(12, kBlockBytes, 2);
  fresh.step = 10;
  for (const uint64_t expected : {3, 3, 13}) {
    fresh.save(*job);
    const Ticket ticket =
        job->ask(job->world().incarnation, 0,
                 {.kind = Group::Kind::kRestore, .members = 12, .object = 2, .former_objects = {1}}, {});
    ASSERT_TRUE(job->run_until([&] { return ticket->has_value(); }));
    EXPECT_EQ(ticket->value().step, expected);
  }
}

TEST_F(Resumption, WorksOnShuffledMachinesWithAnEmptyDiskAndAForeignOne) {
  const Disks foreign = of_another_command();
  const auto before = foreign[0]->files;
  EXPECT_EQ(resume({disks[4], foreign[0], disks[0], empty_disks(1)[0], disks[5], disks[2]}).found, Found::kPart);
  for (int step = 0; step < 3; ++step) group.save(*job);
  EXPECT_TRUE(std::ranges::includes(foreign[0]->files, before));
  EXPECT_THAT(job->warnings, Contains(HasSubstr("step 71 of another job")));
}

TEST_F(Resumption, ASparesForeignDiskIsNotRestored) {
  Job fresh(2, {6, 12, empty_disks(6)});
  for (const auto& disk : of_another_command()) fresh.add_spare(disk);
  fresh.run_for(2s);
  EXPECT_EQ(Group::of_all(12).restore(fresh).found, Found::kNothing);
}

TEST_F(Resumption, OneDiskOverrulesEmptyOnesAndSparesMayBringTheRest) {
  Disks mostly_empty = empty_disks(6);
  mostly_empty[3] = disks[0];
  const Reply reply = resume(mostly_empty);
  EXPECT_EQ(reply.found, Found::kLost);
  EXPECT_THAT(reply.reason.data(), HasSubstr("only 1 of the 6 disks that held step 3"));
  EXPECT_EQ(resume(mostly_empty, {disks.begin() + 1, disks.end()}).found, Found::kPart);
}

TEST_F(Resumption, TheMachinesThatAJobHasLeftAreNotTakenForItsLatest) {
  for (int host = 0; host < 6; ++host) {
    job->add_spare(empty_disks(1)[0]);
    job->drain(job->hosts[host]);
    ASSERT_TRUE(job->run_until([&] { return !job->hosts[host].is_on() && job->is_settled(); }));
  }
  job->run_for(5s);
  EXPECT_TRUE(group.save(*job).on_disk);
  EXPECT_EQ(resume(disks).found, Found::kLost);
}

TEST_F(Resumption, HostsThatAreDrainedBeforeAnyRankAsksHandTheirFilesOn) {
  Job next(2, {6, 12, disks});
  for (const auto& disk : empty_disks(6)) next.add_spare(disk);
  for (int host = 0; host < 6; ++host) next.drain(next.hosts[host]);
  next.run_for(20s);
  EXPECT_LE(std::ranges::count_if(next.hosts, &Host::is_on), 7);
  EXPECT_EQ(group.restore(next).found, Found::kPart);
}

TEST_F(Resumption, DamageWithinTheRedundancyIsReportedAndRepaired) {
  damage(3, 0, 2);
  EXPECT_EQ(resume(disks).found, Found::kPart);
  EXPECT_THAT(job->warnings, Contains(HasSubstr("a checksum is wrong")));
  resume(disks);
  EXPECT_THAT(job->warnings, IsEmpty());
}

TEST_F(Resumption, WorseDamageGivesTheCheckpointBeforeWithAWarning) {
  damage(3, 7, 6);
  group.may_go_back = true;
  EXPECT_EQ(resume(disks).found, Found::kPart);
  EXPECT_THAT(job->warnings, Contains("files of step 3 are damaged or missing, so the job goes back to step 2"));
  group.may_go_back = false;
  group.save(*job);
  EXPECT_EQ(resume(disks).found, Found::kPart);
  EXPECT_THAT(job->warnings, IsEmpty());
}

TEST_F(Resumption, DamageToBothIsAnErrorAndTheFilesStay) {
  damage(3, 7, 6), damage(2, 1, 6);
  for (const auto& disk : disks) disk->sync();
  const auto before = disks[0]->files;
  const Reply reply = resume(disks);
  EXPECT_EQ(reply.found, Found::kLost);
  EXPECT_EQ(reply.step, 3U);
  EXPECT_TRUE(std::ranges::includes(disks[0]->files, before));
}

TEST_F(Resumption, ADiskThatCannotBeReadIsReported) {
  disks[2]->is_unreadable = true;
  const Reply reply = resume(disks);
  EXPECT_EQ(reply.found, Found::kPart);
  EXPECT_FALSE(reply.on_disk);
  EXPECT_THAT(job->warnings, Contains(HasSubstr("Input/output error")));
}

TEST_F(Resumption, NoSaveIsOnDiskWhileADiskCannotBeRead) {
  Group large = Group::of_all(12, 70 * kBlockBytes, 2);  // each shard comes in several pieces
  disks[2]->is_unreadable = true;
  for (Group* each : {&group, &large, &group, &large}) {
    const Reply reply = each->save(*job);
    EXPECT_EQ(reply.status, HALYARD_OK);
    EXPECT_FALSE(reply.on_disk);
  }
  EXPECT_THAT(job->warnings, Contains(HasSubstr("only in memory, since host 2 cannot read what it has written")));
  job->drain(job->hosts[0]);
  EXPECT_FALSE(job->run_until([&] { return !job->hosts[0].is_on(); }, 5s));
  disks[2]->is_unreadable = false;
  EXPECT_TRUE(job->run_until([&] { return !job->hosts[0].is_on(); }, 10s));
  EXPECT_TRUE(group.restore(*job).on_disk);
}

TEST_F(Resumption, ADiskThatHasFailedOnceIsReadBackWhole) {
  damage(3, 0, 1);
  EXPECT_TRUE(resume(disks).on_disk);
  disks[0]->spoils_data = true;
  for (int step = 0; step < 2; ++step) EXPECT_FALSE(group.save(*job).on_disk);
  disks[0]->spoils_data = false;
  for (int step = 0; step < 2; ++step) EXPECT_TRUE(group.save(*job).on_disk);
  job->run_for(1s);
  for (const auto& [name, file] : disks[0]->files) EXPECT_GE(file->label.checkpoint.step, 6U);
}

TEST_F(Resumption, FilesThatCouldNotBeReadAreTriedAgain) {
  for (const auto& disk : disks) disk->is_unreadable = true;
  job->fail_rank(0);
  ASSERT_TRUE(job->run_until([&] { return job->world().incarnation == 1 && job->is_settled(); }));
  group.begin(*job, Group::Kind::kRestore);
  EXPECT_FALSE(job->run_until([&] { return group.advance(*job); }, 20s));
  for (const auto& disk : disks) disk->is_unreadable = false;
  ASSERT_TRUE(job->run_until([&] { return group.advance(*job); }, 10s));
  EXPECT_EQ(group.worst_reply().found, Found::kPart);
}

TEST_F(Resumption, AFullDiskLeavesTheSaveInMemoryAndTheOlderFilesAlone) {
  disks[2]->is_full = true;
  for (int step = 0; step < 3; ++step) {
    const Reply reply = group.save(*job);
    EXPECT_EQ(reply.status, HALYARD_OK);
    EXPECT_FALSE(reply.on_disk);
  }
  EXPECT_THAT(job->warnings, Contains("the latest checkpoint is only in memory, since host 2 has a full disk"));
  disks[0] = empty_disks(1)[0], disks[1] = empty_disks(1)[0];
  EXPECT_EQ(resume(disks).found, Found::kPart);
  EXPECT_EQ(group.step, 3U);
}

TEST_F(Resumption, ADrainNeedsNoNewSaveOnceAFullDiskHasRoom) {
  disks[2]->is_full = true;
  EXPECT_FALSE(group.save(*job).on_disk);
  job->drain(job->hosts[0]);
  EXPECT_FALSE(job->run_until([&] { return !job->hosts[0].is_on(); }, 20s));
  disks[2]->is_full = false;
  EXPECT_TRUE(job->run_until([&] { return !job->hosts[0].is_on(); }, 10s));
  disks[0] = empty_disks(1)[0], disks[3] = empty_disks(1)[0], disks[4] = empty_disks(1)[0];
  EXPECT_EQ(resume(disks).found, Found::kPart);
  EXPECT_EQ(group.step, 4U);
}

TEST_F(Resumption, ADrainIsCalledOffIfADiskStaysFull) {
  job->add_spare(empty_disks(1)[0]).disk->is_full = true;
  job->run_for(2s);
  for (const size_t host : {0, 1}) {
    job->drain(job->hosts[host]);
    ASSERT_TRUE(job->run_until([&] { return job->record().refusals.size() > host; }, 70s));
    EXPECT_THAT(job->record().refusals.back().reason, HasSubstr("keep the machine"));
    job->run_for(10s);
    EXPECT_TRUE(job->hosts[host].is_on());
    group.restore(*job);
    if (host == 0) {
      EXPECT_FALSE(group.save(*job).on_disk);
    }
  }
  EXPECT_EQ(resume(disks).found, Found::kPart);
}

TEST_F(Resumption, ADrainWaitsUntilAFullDiskHasTakenItsShare) {
  for (const int host : {0, 1}) {
    Host& spare = job->add_spare(empty_disks(1)[0]);
    spare.disk->is_full = true;
    job->run_for(2s);
    job->drain(job->hosts[host]);
    job->run_for(10s);
    group.restore(*job);
    if (host == 1) group.save(*job);
    EXPECT_FALSE(job->run_until([&] { return !job->hosts[host].is_on(); }, 10s));
    spare.disk->is_full = false;
    if (host == 1) group.save(*job);
    EXPECT_TRUE(job->run_until([&] { return !job->hosts[host].is_on(); }, 10s));
    disks[host] = spare.disk;
  }
  disks[2] = empty_disks(1)[0], disks[3] = empty_disks(1)[0];
  EXPECT_EQ(resume(disks).found, Found::kPart);
}

TEST_F(Resumption, OnOtherRanksNoPartIsCopiedToMemoryForEachThatAsks) {
  job = std::make_unique<Job>(job->chance.state, Job::Shape{6, 24, disks});
  job->run_for(3s);
  for (const auto& [takes_sample, other_rank] : {std::pair(true, -1), std::pair(false, -1), std::pair(false, 3)}) {
    StoreRequest request{.kind = Group::Kind::kRestore, .members = 24, .object = 1};
    request.takes_sample = takes_sample;
    request.other_rank = other_rank;
    const Ticket ticket = job->ask(0, 13, request);
    ASSERT_TRUE(job->run_until([&] { return ticket->has_value(); }));
    EXPECT_TRUE(ticket->value().is_file);
  }
}

TEST_F(Resumption, AHolderThatHasYetToHearOfADrainVouchesForNoFiles) {
  Host& spare = job->add_spare(std::make_shared<FakeDisk>());
  job->run_for(1s);
  Host& holder = job->hosts[3];
  holder.disk->is_full = true;
  ASSERT_FALSE(group.save(*job).on_disk);
  job->run_for(100ms);
  holder.disk->is_full = false;
  holder.store_lags = true;
  job->drain(spare);
  job->run_for(500ms);
  group.step += 1;
  group.begin(*job, Group::Kind::kSave);
  job->hosts[4].store_is_deaf = true;
  job->run_until([&] { return group.advance(*job); }, 500ms);  // the judge looks at the holder's files
  holder.store_lags = job->hosts[4].store_is_deaf = false;
  ASSERT_TRUE(job->run_until([&] { return group.advance(*job) && !spare.is_on(); }));
  EXPECT_TRUE(group.worst_reply().on_disk);
}

TEST_F(Resumption, ALateReportOfASaveCountsForNothingTowardsItsRepair) {
  Host& spare = job->add_spare(std::make_shared<FakeDisk>());
  job->run_for(1s);
  job->hosts[3].disk->is_full = true;
  ASSERT_FALSE(group.save(*job).on_disk);
  job->drain(spare);
  job->run_for(5s);
  const record::Record& record = job->record();
  const record::Saved& saved = record.catalog.object(0, 1).saved.value();
  ASSERT_TRUE(needs_repair(record, saved));

  // Each rank's host says that its part is on the disks. `late` says so of the save, and the others of the repair.
  const auto is_committed = [&](Token late) {
    record::Survey survey;
    for (Rank rank = 0; rank < record.ranks; ++rank) {
      const Token host = job->host_of(rank).token;
      survey.hosts[host].report.store.spread.push_back({.checkpoint = saved.checkpoint,
                                                        .layout = record.catalog.of(0).current_layout(),
                                                        .ranks = {rank},
                                                        .digest = rank == 0 ? saved.digest : 0,
                                                        .is_repair = host != late});
    }
    return std::ranges::any_of(plan_catalog(record, survey, false), [](const record::CatalogChange& change) {
      return std::holds_alternative<record::CatalogChange::Commit>(change.what);
    });
  };
  EXPECT_TRUE(is_committed(kNoToken));
  for (Rank rank = 0; rank < record.ranks; ++rank) EXPECT_FALSE(is_committed(job->host_of(rank).token)) << rank;
}

TEST(LargeResumption, TakesNoRoomInTheRecordForEachRank) {
  const Disks disks = empty_disks(3);
  Group group = Group::of_all(210, 8);
  std::optional<Job> job(std::in_place, 1, Job::Shape{3, 210, disks});
  group.save(*job), group.save(*job);
  job->run_for(1s);
  group.note_end_of_job();
  group.begin(job.emplace(2, Job::Shape{3, 210, disks}), Group::Kind::kRestore);
  size_t largest = 0;
  record::Version measured = 0;
  ASSERT_TRUE(job->run_until([&] {
    if (std::exchange(measured, job->record().version) != job->record().version)
      largest = std::max(largest, encoding::encode(job->record()).size());
    return group.advance(*job);
  }));
  EXPECT_EQ(group.worst_reply().found, Found::kPart);
  EXPECT_LT(largest, 3000U);
}

}  // namespace
}  // namespace halyard::launcher::store
