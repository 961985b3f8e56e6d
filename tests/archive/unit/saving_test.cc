// Which checkpoints are kept and chosen, whatever the disk does.
#include <fstream>
#include <map>

#include "base/private_files.h"
#include "threaded_job.h"

namespace halyard::archive {
namespace {

using Saving = DirectoryTest;

TEST_F(Saving, KeepsTheLatestTwoWhateverTheirStepsAreCalled) {
  EXPECT_EQ(restored(), "");
  uint64_t previous = 7;
  save_steps({previous});
  for (const uint64_t step :
       {UINT64_MAX, UINT64_MAX - 10, uint64_t{1} << 63, uint64_t{50}, uint64_t{0}, uint64_t{60}}) {
    save_steps({step});
    EXPECT_EQ(restored(), fmt::format("step {}", step));
    EXPECT_EQ(files(fmt::format("step-{}.part", std::exchange(previous, step))).size(), 3);
    EXPECT_EQ(files(".part").size() + files(".manifest").size() + files(".saved").size(), 2 * 5);
  }
}

TEST_F(Saving, GoesBackWithAWarningIfAnyOneFileIsDamagedOrMissing) {
  for (const char* ending : {"step-20.part", "step-20.manifest"})
    for (const bool is_missing : {false, true}) {
      fs::remove_all(directory_);
      save_steps({10, 20});
      is_missing ? void(fs::remove(file(ending))) : fs::resize_file(file(ending), 30);
      testing::internal::CaptureStderr();
      EXPECT_EQ(restored(), "step 10");
      EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::ContainsRegex("warning: .*step 20 .*step 10"));
    }
}

TEST_F(Saving, IsNotForgottenWithAllTheManifestsOrAllTheMembersFolders) {
  for (const char* ending : {".manifest", "members"}) {
    fs::remove_all(directory_);
    save_steps({10, 20});
    for (const fs::path& path : files(ending)) fs::remove_all(path);
    EXPECT_THAT(restored(), Fails(HALYARD_NO_CHECKPOINT, "step 20"));
  }
}

TEST_F(Saving, AfterGoingBackKeepsTheCheckpointThatWasWhole) {
  save_steps({10, 20});
  fs::remove(file("step-20.part"));
  save_steps({15});
  fs::remove(file("step-15.part"));
  EXPECT_EQ(restored(), "step 10");
}

TEST_F(Saving, LeavesADamagedCheckpointThatIsNoAncestorHoweverFarItGoes) {
  save_steps({10, 20});
  fs::rename(file("step-20.part"), scratch_ / "away");
  save_steps({15, 25, 35});
  EXPECT_EQ(files("step-20.part").size() + files("step-20.manifest").size(), 2 + 1);
  EXPECT_EQ(files(".manifest").size(), 3);
}

TEST_F(Saving, KnowsAnAncestorByItsMarkIfItsManifestIsDamaged) {
  save_steps({10, 20});
  fs::resize_file(file("step-10.manifest"), 30);
  testing::internal::CaptureStderr();
  save_steps({30});
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
  EXPECT_EQ(files(".part").size() + files(".manifest").size(), 2 * 4);
}

TEST_F(Saving, NamesAndLeavesACheckpointThatHasLostBothItsLabels) {
  save_steps({10, 20});
  for (const char* ending : {"step-20.manifest", "step-20.saved"}) fs::resize_file(file(ending), 30);
  save_steps({30, 40, 50});
  EXPECT_EQ(files("step-20.part").size(), 3);
  testing::internal::CaptureStderr();
  EXPECT_EQ(restored(), "step 50");
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::ContainsRegex("warning: .*step 20 .*damaged"));
}

TEST_F(Saving, OnAFullDiskGivesUpItsFallbackOnlyForTheSakeOfAnotherBranch) {
  for (const bool has_branch : {false, true}) {
    fs::remove_all(directory_);
    save_steps({10, 20});
    ThreadedJob job(directory_, 1);
    job.wish = {.has_step = has_branch, .step = 10};
    job.restore();
    for (const uint64_t step : {21, 22}) ASSERT_EQ(job.save(step), "");
    job.hook = [&](const DiskCall& call) {
      return call.name == "write" && !files("step-21.manifest").empty() ? ENOSPC : 0;
    };
    EXPECT_THAT(job.save(23), has_branch ? testing::Matcher<std::string>("") : Fails(HALYARD_NO_RESOURCES, "No space"));
    EXPECT_EQ(files("step-20.part").size() + files("step-21.part").size() + files("step-22.part").size(), 2 * 3);
    EXPECT_EQ(files("step-23.part").size(), has_branch ? 3 : 0);
  }
}

TEST_F(Saving, ThatFailsAtAnyCallLeavesTheOlderCheckpointsAndCanBeTriedAgain) {
  save_steps({1, 2});
  ThreadedJob job(directory_, 1);
  ASSERT_EQ(job.restore(), "step 2");
  uint64_t step = 2;
  int failures = 0;
  for (const int member : {0, 2})
    for (int at = 1, calls = 1; calls >= at - 1; ++at) {
      calls = 0;
      const std::set<fs::path> before = files(".part");
      job.hook = [&](const DiskCall& call) {
        return call.member == member && call.name != "readdir" && ++calls == at ? EIO : 0;
      };
      const std::string outcome = job.save(++step);
      job.hook = nullptr;
      if (!outcome.empty()) {
        ++failures;
        EXPECT_THAT(outcome, Fails(HALYARD_NO_RESOURCES, "cannot write .*Input/output error"));
        EXPECT_EQ(files(".part"), before);
      }
      ASSERT_EQ(job.restore(), fmt::format("step {}", step - !outcome.empty()));
      ASSERT_EQ(job.save(++step), "");
      ASSERT_EQ(files(".part").size() + files(".manifest").size(), 2 * 4);
    }
  EXPECT_GT(failures, 10);
}

TEST_F(Saving, SyncsEveryPartBeforeTheManifestAndAllBeforeItRemovesAnything) {
  save_steps({1, 2});
  std::mutex mutex;
  std::set<fs::path> synced_contents, synced_names;
  int checks = 0;
  const auto expect_durable = [&](std::string_view ending, size_t count) {
    const auto ends_so = [&](const fs::path& path) { return path.native().ends_with(ending); };
    EXPECT_EQ(std::ranges::count_if(synced_contents, ends_so), count) << ending;
    EXPECT_EQ(std::ranges::count_if(synced_names, ends_so), count) << ending;
    ++checks;
  };
  ThreadedJob job(directory_, 1);
  ASSERT_EQ(job.open(), "");
  job.hook = [&](const DiskCall& call) {
    const std::lock_guard lock(mutex);
    if (call.name == "fsync" && is_directory(call.path))
      for (const std::string& name : names_in(call.path)) synced_names.insert(call.path / name);
    if (call.name == "fsync") synced_contents.insert(call.path);
    if (call.name == "openat" && call.path.extension() == ".manifest") expect_durable("step-3.part", 3);
    if (call.name == "openat" && call.path.extension() == ".saved") expect_durable("step-3.manifest", 1);
    if (call.name == "unlinkat") expect_durable("step-3.saved", 1);
    return 0;
  };
  EXPECT_EQ(job.save(3), "");
  EXPECT_EQ(checks, 2 + 5);
}

TEST_F(Saving, FirstRemovesWhatAnEarlierWriterHadNoTimeTo) {
  {
    ThreadedJob old(directory_, 1);
    old.hook = [](const DiskCall& call) {
      return call.name == "unlinkat" || call.path.native().ends_with("step-4.manifest") ? EIO : 0;
    };
    for (const uint64_t step : {1, 2, 3, 4}) old.save(step);
  }
  ASSERT_EQ(files(".part").size(), 4 * 3);
  ThreadedJob job(directory_, 1, 1);
  job.hook = [&](const DiskCall& call) {
    const bool needs_room = call.name == "write" && call.path.extension() == ".part";
    return needs_room && files("step-1.part").size() + files("step-4.part").size() > 0 ? ENOSPC : 0;
  };
  EXPECT_EQ(job.save(5), "");
}

TEST_F(Saving, ResumesOnADiskWithNoRoomForAGateAndCatchesUp) {
  save_steps({1});
  ThreadedJob job(directory_, 1);
  job.hook = [](const DiskCall& call) { return call.name == "mkdirat" || call.name == "write" ? ENOSPC : 0; };
  EXPECT_EQ(job.restore(), "step 1");
  EXPECT_THAT(job.save(2), Fails(HALYARD_NO_RESOURCES, "No space left"));
  job.hook = nullptr;
  EXPECT_EQ(job.save(3), "");
  job.release();
  EXPECT_EQ(restored(), "step 3");
}

TEST_F(Saving, GoesOnAfterAJobInWhichOnlyTheFirstMemberHadNoRoomForAGate) {
  save_steps({1});
  for (const uint64_t id : {1, 2, 3}) {
    ThreadedJob job(directory_, id);
    job.hook = [=](const DiskCall& call) { return call.name == "mkdirat" && call.member == 0 && id == 3 ? ENOSPC : 0; };
    EXPECT_EQ(job.restore(), "step 1");
    job.release();
  }
  save_steps({2});
  EXPECT_EQ(restored(), "step 2");
}

TEST_F(Saving, MakesADirectoryAgainThatHasBeenRemoved) {
  ThreadedJob job(directory_, 1);
  ASSERT_EQ(job.save(1), "");
  fs::remove_all(directory_);
  EXPECT_EQ(job.save(2), "");
  EXPECT_THAT(restored(), Fails(HALYARD_NO_RESOURCES, "another job"));
  job.release();
  EXPECT_EQ(restored(), "step 2");
}

using Opening = DirectoryTest;

TEST_F(Opening, RefusesFilesOfAnotherOwnerOrLayoutAndLeavesThem) {
  save_steps({1, 2});
  const std::set<fs::path> before = files(".part");
  const std::map<std::string, std::function<void(SharedDirectory::Options&)>> changes{
      {"the program 'wave', and this is 'heat'", [](auto& options) { options.owner.program = "heat"; }},
      {"this run is of 'reef'", [](auto& options) { options.owner.description = "reef"; }},
      {"other ranks", [](auto& options) { options.owner.ranks[2] = 7; }},
      {"this member keeps v", [](auto& options) {
         options.layout = Layout({{"v", ThreadedJob::kStateBytes}});
       }}};
  for (const auto& [words, change] : changes) {
    ThreadedJob job(directory_, ++jobs_);
    change(job.options);
    EXPECT_THAT(job.open(), Fails(HALYARD_MISMATCH, words));
  }
  EXPECT_THAT(restored(4), Fails(HALYARD_MISMATCH, "a group of 3 ranks, and this one has 4"));
  EXPECT_EQ(files(".part"), before);
  EXPECT_EQ(restored(), "step 2");
}

TEST_F(Opening, ADirectoryThatCannotBeListedIsAnErrorAndNotEmpty) {
  fs::create_symlink(directory_, directory_);
  EXPECT_THAT(restored(), Fails(HALYARD_NO_RESOURCES, "cannot use the checkpoint directory"));
}

TEST_F(Opening, DoesNotMakeADirectoryThatTheJobHasUsed) {
  ThreadedJob job(directory_, 1, 1);
  job.options.was_used = true;
  EXPECT_THAT(job.open(), Fails(HALYARD_NO_RESOURCES, "unmounted"));
  EXPECT_FALSE(fs::exists(directory_));
}

TEST_F(Opening, WaitsForNamesThatShowLate) {
  save_steps({1, 2});
  std::array<int, 3> looks{};
  ThreadedJob job(directory_, 1);
  job.hook = [&](const DiskCall& call) {
    const std::string name = call.path.filename();
    const bool is_new = call.member == 0 ? name.find("step-2.") != std::string::npos : name.starts_with("claim-");
    looks.at(call.member) += is_new && call.name == "openat";
    return is_new && looks.at(call.member) < 6 ? ENOENT : 0;
  };
  EXPECT_EQ(job.restore(), "step 2");
}

}  // namespace
}  // namespace halyard::archive
