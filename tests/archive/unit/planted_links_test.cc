#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

#include "base/error.h"
#include "base/private_files.h"
#include "threaded_job.h"

namespace halyard::archive {
namespace {

const auto kIsRefused = Fails(HALYARD_NO_RESOURCES, "another user owns");

// `scratch_` is open to all, as /tmp is, and `other_run_` is a directory of the job's own user.
class PlantedLinks : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(mkdtemp(root_.data()));
    scratch_ = fs::path(root_) / "scratch";
    other_run_ = fs::path(root_) / "other";
    fs::create_directory(scratch_);
    fs::create_directory(other_run_);
    fs::permissions(scratch_, fs::perms::all | fs::perms::sticky_bit);
    fs::create_directory(scratch_ / "theirs");
    if (!give_away(scratch_ / "theirs")) GTEST_SKIP() << "this needs root";
  }
  void TearDown() override { fs::remove_all(root_); }

  static bool give_away(const fs::path& path) { return lchown(path.c_str(), geteuid() + 1, -1) == 0; }
  fs::path plant(const fs::path& link) const {
    fs::create_symlink(other_run_, link);
    EXPECT_TRUE(give_away(link));
    return link;
  }
  static std::string use(const fs::path& path) { return ThreadedJob(path, 1, 0, 1).open(); }

  std::string root_ = fs::temp_directory_path() / "planted-XXXXXX";
  fs::path scratch_;
  fs::path other_run_;
};

TEST_F(PlantedLinks, AreNotFollowedToMakeAFolder) {
  fs::create_symlink("link", scratch_ / "own");
  for (const fs::path& path : {plant(scratch_ / "link"), scratch_ / "link/below", scratch_ / "own",
                               plant(scratch_ / "theirs/link"), scratch_ / "theirs/../link"}) {
    EXPECT_THAT(use(path), kIsRefused) << path;
  }
  EXPECT_TRUE(fs::is_empty(other_run_));
}

TEST_F(PlantedLinks, AreNotFollowedToAnotherRunsFiles) {
  ASSERT_EQ(use(other_run_), "");
  EXPECT_THROW(list_privately(plant(scratch_ / "link") / "name.checkpoints"), std::system_error);
  EXPECT_THAT(use(scratch_ / "link"), kIsRefused);
}

// The other user keeps exchanging its folder with its link, so a check of the path says nothing of the next use.
TEST_F(PlantedLinks, AreNotFollowedIfTheyComeAndGo) {
  const fs::path link = plant(scratch_ / "link"), theirs = scratch_ / "theirs";
  const std::jthread other_user([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) renameat2(AT_FDCWD, link.c_str(), AT_FDCWD, theirs.c_str(), RENAME_EXCHANGE);
  });
  for (int attempt = 0; attempt < 3000 && fs::is_empty(other_run_); ++attempt) use(theirs);
  EXPECT_TRUE(fs::is_empty(other_run_));
}

TEST_F(PlantedLinks, AreNotFollowedInAGroupsStickyFolder) {
  fs::permissions(scratch_, fs::perms::owner_all | fs::perms::group_all | fs::perms::sticky_bit);
  EXPECT_THAT(use(plant(scratch_ / "link")), kIsRefused);
  fs::permissions(scratch_, fs::perms::sticky_bit, fs::perm_options::remove);  // its members trust each other
  EXPECT_EQ(use(scratch_ / "link"), "");
}

TEST_F(PlantedLinks, AreNotThoseOfTheKernel) {
  const Fd held(open(other_run_.c_str(), O_PATH | O_CLOEXEC));
  EXPECT_EQ(use("/proc/self/fd/" + std::to_string(held.get())), "");
  EXPECT_FALSE(fs::is_empty(other_run_));
}

TEST_F(PlantedLinks, AreNotThoseOfTheUserNorThoseInAFolderThatIsNotOpenToAll) {
  fs::create_symlink(other_run_, scratch_ / "own");
  for (const fs::path& path : {scratch_ / "own", plant(fs::path(root_) / "colleagues")})
    EXPECT_EQ(use(path), "") << path;
}

}  // namespace
}  // namespace halyard::archive
