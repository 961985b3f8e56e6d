#include <fstream>

#include "archive/durable_files.h"
#include "archive/inventory.h"
#include "archive/names.h"
#include "threaded_job.h"

namespace halyard::archive {
namespace {

const FieldShape kShape{102,        1,           2,           {1, 0, 2}, {64, 48, 1},
                        {32, 0, 0}, {32, 48, 1}, {34, 50, 1}, {1, 1, 0}, {{{1, 1}, {1, 1}}}};

TEST(Part, DescribesItself) {
  const Layout written({{"u", 13600, kShape}, {"new", 8, {}, true}, {"a fact", 0}});
  const Layout read = Layout::parse(written.preamble()).value_or(Layout());
  ASSERT_EQ(read.entries().size(), 3);
  EXPECT_EQ(read.entries()[0].field, kShape);
  EXPECT_TRUE(read.entries()[1].follows_pointer && !read.entries()[1].field);
  EXPECT_EQ(read.state_bytes(), 13608);
  EXPECT_EQ(read.preamble().size(), 4096);
  EXPECT_EQ(difference(read, written), std::nullopt);
}

TEST(Part, IsRefusedIfItsSizesOverflow) {
  EXPECT_FALSE(Layout::parse(Layout({{"u", UINT64_MAX}, {"v", 9}}).preamble()));
}

TEST(Difference, NamesOnlyTheFirstArrayThatDiffers) {
  EXPECT_EQ(difference(Layout({{"a[2, 2]", 4}, {"b", 8}, {"c", 1}}), Layout({{"a[2, 2]", 4}, {"b", 9}, {"c", 2}})),
            "holds b (8 bytes), and this member keeps b (9 bytes)");
  EXPECT_EQ(difference(Layout({{"a", 4}}), Layout({{"a", 4}, {"b", 8}})),
            "holds nothing more, and this member keeps b (8 bytes)");
}

TEST(Difference, ComparesShapesIfBothAreKnown) {
  FieldShape other = kShape;
  other.first[0] = 0;
  EXPECT_TRUE(difference(Layout({{"u", 8, kShape}}), Layout({{"u", 8, other}})));
  EXPECT_FALSE(difference(Layout({{"u", 8}}), Layout({{"u", 8, other}})));
}

TEST(Difference, PacksTheEntriesOfFormat1AsItsWriterDid) {
  const Layout old({{"u", 8}, {"v", 8}}, Layout::Order::kAsAdded);
  EXPECT_FALSE(difference(old, Layout({{"v", 8}, {"u", 8, {}, true}, {"a block", 0}})));
  EXPECT_TRUE(difference(old, Layout({{"v", 8}, {"u", 8}})));
  EXPECT_TRUE(difference(old, Layout({{"u", 8}})));
}

TEST(CheckpointIds, AreParsedOnlyIfTheyAreExactlyWhatWouldBeWritten) {
  const CheckpointId id{2, 1, 17, UINT64_MAX};
  EXPECT_EQ(id.text(), "2-1-17-step-18446744073709551615");
  EXPECT_EQ(CheckpointId::parse(id.text()), id);
  for (const char* other : {"", "----", "02-1-17-step-4", "2-1-17-step-4.copy", "00000003-00000007-step-40", "marker"})
    EXPECT_FALSE(CheckpointId::parse(other)) << other;
}

class Files : public DirectoryTest {
 protected:
  Files() { save_steps({42}, 1); }

  bool is_whole() const {
    const fs::path object = object_folder(directory_, "name");
    const std::optional<Manifest> manifest = read_manifest(object, {1, 0, 1, 42});
    const std::optional<PartFile> part = manifest ? PartFile::open(object, *manifest, 0) : std::nullopt;
    Bytes state(ThreadedJob::kStateBytes);
    return part && part->read(state);
  }
};

TEST_F(Files, AreRefusedIfAnyBitIsFlipped) {
  for (const fs::path& path : {file(".part"), file(".manifest")}) {
    std::fstream stream(path);
    const auto flip = [&](std::streamoff bit) {
      const int byte = stream.seekg(bit / 8).get();
      stream.seekp(bit / 8).put(static_cast<char>(byte ^ 1 << bit % 8)).flush();
    };
    for (auto bit = static_cast<std::streamoff>(8 * file_size(path)); bit-- > 0; flip(bit)) {
      flip(bit);
      ASSERT_FALSE(is_whole()) << path << ", bit " << bit;
    }
    EXPECT_TRUE(is_whole());
  }
}

TEST_F(Files, AreRefusedIfTheyAreCutShortOrExtended) {
  for (const fs::path& path : {file(".part"), file(".manifest")}) {
    fs::copy_file(path, scratch_ / "copy");
    const size_t bytes = file_size(path);
    for (size_t length = bytes + 2; length-- > 0;) {
      resize_file(path, length);
      ASSERT_EQ(is_whole(), length == bytes) << path << ", " << length;
    }
    fs::rename(scratch_ / "copy", path);
  }
}

// Whoever can write a file can give it the right checksums.
TEST_F(Files, WhoseStateIsShortGiveAnErrorAndNoAbortThoughTheirChecksumsAreRight) {
  const auto forge = [&](const Layout& layout, size_t state_bytes) {
    Bytes part(layout.preamble().size() + state_bytes);
    copy_bytes(layout.preamble(), part);
    const Manifest manifest{
        {1, 0, 1, 42}, {.point = {1, 1}, .step = 42}, {"wave", "a model", {0}}, {PartSummary::of(part)}};
    for (const auto& [path, bytes] : {std::pair(file(".part"), part), {file(".manifest"), manifest.encode()}}) {
      fs::remove(path);
      write_new_file(Folder::reach(path.parent_path()), path.filename(), {bytes});
    }
  };
  forge(Layout({{"u", 8}}), 8);
  EXPECT_THAT(restored(1), Fails(HALYARD_MISMATCH, "holds u .8 bytes"));
  forge(Layout({{"u", ThreadedJob::kStateBytes}}), 8);
  EXPECT_THAT(restored(1), Fails(HALYARD_NO_CHECKPOINT, "step 42"));
}

}  // namespace
}  // namespace halyard::archive
