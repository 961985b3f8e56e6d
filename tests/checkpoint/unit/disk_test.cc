// What a directory leaves on a disk that loses power, and says of one that cannot be read.
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <map>

#include "base/error.h"
#include "base/private_files.h"
#include "checkpoint/directory.h"

namespace {

// By folder, the names that it had when it was last synced. No others are sure to survive a power loss.
std::map<std::filesystem::path, std::vector<std::string>> durable_names;

}  // namespace

extern "C" int fsync(int fd) {
  const std::filesystem::path path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd));
  if (std::filesystem::is_directory(path)) durable_names[path] = halyard::names_in(path);
  return static_cast<int>(syscall(SYS_fsync, fd));
}

namespace halyard::checkpoint {
namespace {

class Disk : public testing::Test {
 protected:
  Disk() { EXPECT_TRUE(mkdtemp(scratch_.data())); }
  ~Disk() override { std::filesystem::remove_all(scratch_); }

  std::filesystem::path root() const { return std::filesystem::canonical(scratch_) / "root"; }
  Directory member_0() const { return {root(), "name", {"wave", "", "u (8 bytes)", 2, 0}, {100, 0}}; }

  std::string scratch_ = std::filesystem::temp_directory_path() / "disk-XXXXXX";
};

TEST_F(Disk, APowerLossCannotUndoTheMarkThatACheckpointWasSaved) {
  BufferPool pool;
  Directory directory = member_0();
  const FileName name{{1, 2, 3, 4}, generation_id(1, 7), 5, 5};
  ASSERT_EQ(directory.write(name, Generation::with_snapshot({.id = name.id, .step = 5, .bytes = 8}, pool), {}), 0);
  EXPECT_THAT(durable_names[directory.folder_of(0)], testing::Contains(name.text()));
  directory.mark_saved(name);
  EXPECT_THAT(durable_names[directory.folder_of(0)], testing::Contains(name.in_state(FileName::State::kSaved).text()));
}

// It may hold the folders of members that now run elsewhere.
TEST_F(Disk, ARootThatCannotBeListedIsAnErrorAndNotEmpty) {
  const Directory directory = member_0();
  std::filesystem::create_symlink(root(), root());
  const std::array<uint64_t, 2> machines{1, 2};
  EXPECT_THAT([&] { directory.members_in_care(machines); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("cannot use the checkpoint directory")));
}

}  // namespace
}  // namespace halyard::checkpoint
