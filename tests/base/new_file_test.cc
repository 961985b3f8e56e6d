#include "base/new_file.h"

#include <gtest/gtest.h>
#include <sys/inotify.h>
#include <sys/mount.h>

#include <fstream>

#include "base/handles.h"

namespace halyard {
namespace {

namespace fs = std::filesystem;

struct NewFileTest : testing::Test {
  NewFileTest() { fs::create_directory(folder); }
  ~NewFileTest() override { fs::remove_all(folder); }

  std::vector<fs::path> names() const { return {fs::directory_iterator(folder), {}}; }

  const fs::path folder = fs::temp_directory_path() / ("halyard-new-file-" + std::to_string(getpid()));
  const fs::path path = folder / std::string(250, 'x');
};

TEST_F(NewFileTest, KeepsTheModeOfTheFileThatItReplaces) {
  std::ofstream(path) << "old";
  for (const int mode : {0600, 0664}) {
    fs::permissions(path, fs::perms(mode));
    NewFile(path, 8).commit();
    EXPECT_EQ(fs::status(path).permissions(), fs::perms(mode));
    EXPECT_EQ(fs::file_size(path), 8);
  }
}

TEST_F(NewFileTest, RemovesWhatAKilledWriterLeftButNotALivingOnesFile) {
  fs::path abandoned;
  {
    const NewFile killed(path, 1);
    abandoned = names().at(0);
  }
  NewFile living(path, 2);
  std::ofstream(abandoned) << "half";
  NewFile(path, 3).commit();
  living.commit();
  EXPECT_EQ(names(), std::vector{path});
  EXPECT_EQ(fs::file_size(path), 2);
}

TEST_F(NewFileTest, LeavesAnotherMachinesFileUntilItHasLainIdle) {
  std::string other;
  {
    const NewFile own(path, 1);
    other = names().at(0);
  }
  other[other.rfind('-') - 1] = 'z';
  std::ofstream(other) << "half";
  NewFile(path, 1).commit();
  ASSERT_TRUE(fs::exists(other));
  fs::last_write_time(other, fs::last_write_time(other) - std::chrono::hours(1));
  NewFile(path, 1).commit();
  EXPECT_EQ(names(), std::vector{path});
}

TEST_F(NewFileTest, RemovesAnotherMachinesFileThatIsInTheWay) {
  if (mount("none", folder.c_str(), "tmpfs", 0, "size=1m") != 0) GTEST_SKIP() << "it needs a small file system";
  constexpr size_t kBytes = 600'000;
  std::string other = (NewFile(path, 1), names().at(0));
  other[other.rfind('-') - 1] = 'z';
  std::ofstream(other) << std::string(kBytes, 'x');
  EXPECT_NO_THROW(NewFile(path, kBytes).commit());
  EXPECT_EQ(names(), std::vector{path});
  umount2(folder.c_str(), MNT_DETACH);
}

TEST_F(NewFileTest, OpensItsFolderToSyncItOnceItHasItsName) {
  NewFile file(path, 1);
  const Fd watcher(inotify_init1(IN_NONBLOCK));
  ASSERT_GE(inotify_add_watch(watcher.get(), folder.c_str(), IN_OPEN), 0);
  file.commit();
  inotify_event event{};
  EXPECT_EQ(read(watcher.get(), &event, sizeof event), sizeof event);
  EXPECT_EQ(event.mask, IN_OPEN | IN_ISDIR);
}

}  // namespace
}  // namespace halyard
