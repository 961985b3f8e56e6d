#include "checkpoint/directory.h"

#include <gtest/gtest.h>

#include "base/digest.h"

namespace halyard::checkpoint {
namespace {

class Writers : public testing::Test {
 protected:
  Writers() { EXPECT_TRUE(mkdtemp(root_.data())); }
  ~Writers() override { std::filesystem::remove_all(root_); }

  Directory writer(uint64_t group, Incarnation incarnation) const {
    return {root_, "name", {"wave", "", "u (8 bytes)", 1, 0}, {group, incarnation}};
  }
  static FileName name_of(uint64_t step) { return {{1, 2, 3, 4}, generation_id(step, 7), step, step}; }
  int write(Directory& directory, uint64_t step) {
    const Generation generation = Generation::with_snapshot({.id = name_of(step).id, .step = step, .bytes = 8}, pool_);
    std::ranges::fill(generation.state(), std::byte{1});
    return directory.write(name_of(step), generation, {});
  }
  std::vector<std::string> files() const {
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(root_ + "/name.0"))
      if (entry.is_regular_file()) names.push_back(entry.path().filename());
    std::ranges::sort(names);
    return names;
  }

  std::string root_ = std::filesystem::temp_directory_path() / "writers-XXXXXX";
  BufferPool pool_;
};

TEST_F(Writers, ASupersededIncarnationCanNeitherWriteNorRenameNorRemove) {
  Directory old = writer(100, 0);
  ASSERT_EQ(write(old, 1), 0);
  const auto expect_refused = [&] {
    const std::vector<std::string> before = files();
    EXPECT_EQ(write(old, 9), ESTALE);
    old.mark_saved(name_of(1));
    old.note_departure(name_of(1));
    old.remove(3, {}, [](const FileName&) { return true; });
    EXPECT_EQ(files(), before);
  };
  {
    Directory replacement = writer(100, 1);
    ASSERT_EQ(write(replacement, 2), 0);
    expect_refused();
  }
  expect_refused();
  EXPECT_EQ(files().size(), 2);
}

TEST_F(Writers, NorCanOneThatWasPausedBeforeItsFirstUse) {
  Directory replacement = writer(100, 1);
  ASSERT_EQ(replacement.claim(), 0);
  EXPECT_EQ(writer(100, 0).claim(), ESTALE);
  EXPECT_EQ(write(replacement, 1), 0);
}

TEST_F(Writers, AnotherGroupIsRefusedUntilTheFirstHasGone) {
  Directory below = writer(4, 0);
  {
    Directory first = writer(100, 0);
    ASSERT_EQ(first.claim(), 0);
    EXPECT_EQ(below.claim(), EBUSY);
    EXPECT_EQ(writer(UINT64_MAX, 5).claim(), EBUSY);
    EXPECT_EQ(write(first, 1), 0);
  }
  EXPECT_EQ(write(below, 2), 0);
}

TEST_F(Writers, ADirectoryThatHasBeenRemovedIsMadeAgain) {
  Directory directory = writer(100, 0);
  ASSERT_EQ(write(directory, 1), 0);
  std::filesystem::remove_all(root_);
  EXPECT_EQ(write(directory, 2), 0);
  EXPECT_EQ(files().size(), 1);
}

TEST_F(Writers, OnlyTheGivenLineageIsRemoved) {
  Directory directory = writer(100, 0);
  ASSERT_EQ(write(directory, 1), 0);
  directory.remove(5, {}, [](const FileName&) { return true; });
  EXPECT_EQ(files().size(), 1);
  directory.remove(3, {}, [](const FileName&) { return true; });
  EXPECT_TRUE(files().empty());
}

TEST(FileNames, AreParsedOnlyIfTheyAreExactlyWhatWouldBeWritten) {
  const FileName name{{0xa, 0xb, 0xc, 0xd}, generation_id(3, 7), 50, 40, FileName::State::kSaved};
  EXPECT_EQ(name.text(), "00000003-00000007-a-b-c-d-50-step-40.ckpt");
  EXPECT_EQ(FileName::parse(name.text()).value_or(FileName()).text(), name.text());
  for (const char* other : {"00000003-00000007-step-40.ckpt", "3-7-a-b-c-d-50-step-40.ckpt", "--------", "marker",
                            "00000003-00000007-a-b-c-d-50-step-40.ckpt.copy"})
    EXPECT_FALSE(FileName::parse(other)) << other;
}

}  // namespace
}  // namespace halyard::checkpoint
