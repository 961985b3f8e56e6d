#include "launcher/mesh/job_note.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>

namespace halyard::launcher::mesh {
namespace {

namespace fs = std::filesystem;

class JobNotes : public testing::Test {
 protected:
  JobNotes() {
    std::string name = fs::temp_directory_path() / "notes-XXXXXX";
    place_ = mkdtemp(name.data());
    fs::permissions(place_, fs::perms::all | fs::perms::sticky_bit);
    folder_ = note().path().parent_path();
  }
  ~JobNotes() override { fs::remove_all(place_); }

  JobNote note() { return JobNote(Secret(secret_), work_, place_); }
  bool is_inherited() { return note().inherited().has_value(); }
  void note_moved(bool has_moved) { note().follow({.job = 1, .keepers = {{.token = 100}}, .has_moved = has_moved}); }

  std::string secret_;
  std::string work_;
  fs::path place_;
  fs::path folder_;
};

TEST_F(JobNotes, AreThereOnlyWhileSparesAreAMajorityAndOnlyForTheirUser) {
  note_moved(false);
  EXPECT_TRUE(fs::is_empty(place_));
  note_moved(true);
  EXPECT_TRUE(is_inherited());
  EXPECT_EQ(fs::status(folder_).permissions(), fs::perms::owner_all);
  EXPECT_EQ(fs::status(note().path()).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  note_moved(false);
  EXPECT_TRUE(fs::is_empty(folder_));
}

TEST_F(JobNotes, ShowThatAKeeperHasEndedOnlyOnceItHas) {
  const auto ended = [&] { return JobNote(200, Secret(secret_), work_, place_).ended_keepers(); };
  {
    JobNote living(100, Secret(secret_), work_, place_);
    living.follow({.job = 1, .keepers = {{.token = 100}}, .has_moved = true});
    while (!fs::exists(living.path()) && living.error() == 0) std::this_thread::yield();
    EXPECT_TRUE(ended().empty());
  }
  ASSERT_EQ(ended().size(), 1U);
  EXPECT_EQ(ended()[0].token, 100U);
  EXPECT_EQ(ended()[0].keepers, std::vector<Token>{100});
  work_ = "other";
  EXPECT_TRUE(ended().empty());
}

TEST_F(JobNotes, SayNothingToAJobWithAnotherSecretOrCommand) {
  note_moved(true);
  work_ = "other";
  EXPECT_FALSE(is_inherited());
  work_.clear();
  secret_ = "another secret, long enough";
  EXPECT_FALSE(is_inherited());
}

TEST_F(JobNotes, OfEarlierJobsGoOnceTheyAreOldAndMany) {
  std::vector<fs::path> notes;  // the first is 100 days old, and the last one day
  for (int days = 100; days > 0; --days) {
    work_ = std::to_string(days);
    note_moved(true);
    fs::last_write_time(notes.emplace_back(note().path()),
                        fs::file_time_type::clock::now() - std::chrono::days(days) - 1h);
  }
  const auto count = [&] {
    return std::ranges::count_if(notes, [](const fs::path& each) { return fs::exists(each); });
  };
  EXPECT_EQ(count(), 64);
  EXPECT_TRUE(fs::exists(notes[100 - 64]));

  for (int job = 0; job < 100; ++job) {
    work_ = "today " + std::to_string(job);
    note_moved(true);
    notes.push_back(note().path());
  }
  EXPECT_EQ(count(), 100 + 29) << "a job may run for weeks after its first hosts have left";
}

TEST_F(JobNotes, ThatAreCutShortSayNothing) {
  note_moved(true);
  fs::resize_file(note().path(), fs::file_size(note().path()) - 1);
  EXPECT_FALSE(is_inherited());
}

TEST_F(JobNotes, AreNeitherReadNorWrittenInAFolderThatOthersCanOpen) {
  note_moved(true);
  fs::permissions(folder_, fs::perms::all);
  EXPECT_FALSE(is_inherited());
  fs::remove(note().path());
  note_moved(true);
  EXPECT_TRUE(fs::is_empty(folder_));
}

TEST_F(JobNotes, ThatCannotBeWrittenSayWhyAndAreTriedAgain) {
  fs::create_directory(folder_);
  fs::permissions(folder_, fs::perms::all);
  const Membership moved{.job = 1, .has_moved = true};
  JobNote own = note();
  const auto comes_to = [&](int error) {
    own.follow(moved);
    for (const Time end = now() + 100s; own.error() != error && now() < end;) std::this_thread::sleep_for(1ms);
    return own.error() == error;
  };
  EXPECT_TRUE(comes_to(EACCES));
  fs::permissions(folder_, fs::perms::owner_all);
  EXPECT_TRUE(comes_to(0));
  EXPECT_TRUE(is_inherited());
}

TEST_F(JobNotes, FollowNoLinkOfAnotherUsersAndUseNoFolderOfOne) {
  if (geteuid() != 0) GTEST_SKIP() << "it needs root";
  const fs::path target = place_ / "target";
  fs::create_directory(target);
  fs::permissions(target, fs::perms::owner_all);
  fs::create_symlink(target, folder_);
  ASSERT_EQ(lchown(folder_.c_str(), 65534, 65534), 0);
  note_moved(true);
  EXPECT_TRUE(fs::is_empty(target));

  fs::remove(folder_);
  fs::rename(target, folder_);
  ASSERT_EQ(chown(folder_.c_str(), 65534, 65534), 0);
  note_moved(true);
  EXPECT_TRUE(fs::is_empty(folder_));
}

}  // namespace
}  // namespace halyard::launcher::mesh
