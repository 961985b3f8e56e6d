#include "checkpoint/checkpoint_file.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <numeric>

#include "base/digest.h"

namespace halyard::checkpoint {
namespace {

class File : public testing::Test {
 protected:
  File() {
    Generation generation = Generation::with_snapshot({.id = generation_id(3, 7), .step = 42, .bytes = 300}, pool_);
    std::ranges::fill(generation.state(), std::byte{5});
    generation.label.checksum = digest(generation.state());
    const Label other{.id = generation.label.id, .step = 42, .bytes = 200, .code = {2, 1}};
    const Shard shard{{other, 2, 1}, pool_.take(other.shard_bytes())};
    std::ranges::fill(shard.data.bytes(), std::byte{9});

    const Fd file(memfd_create("checkpoint", 0));
    write_checkpoint_file(file, provenance_, generation, {&shard, 1});
    bytes_.resize(lseek(file.get(), 0, SEEK_END));
    EXPECT_EQ(pread(file.get(), bytes_.data(), bytes_.size(), 0), bytes_.size());
  }

  static std::optional<CheckpointFile> open(ByteView bytes) {
    Fd file(memfd_create("checkpoint", 0));
    EXPECT_EQ(write(file.get(), bytes.data(), bytes.size()), bytes.size());
    return CheckpointFile::open(std::move(file));
  }
  std::shared_ptr<Generation> load(ByteView bytes) {
    const std::optional<CheckpointFile> file = open(bytes);
    return file ? file->load(pool_) : nullptr;
  }

  const Provenance provenance_{"wave", "a model", "u (300 bytes)", 4, 1, 0x5eed};
  BufferPool pool_;
  Bytes bytes_;
};

TEST_F(File, GivesBackWhatWasWritten) {
  const std::optional<CheckpointFile> file = open(bytes_);
  ASSERT_TRUE(file && file->provenance() == provenance_);
  const std::shared_ptr<Generation> generation = load(bytes_);
  ASSERT_TRUE(generation && generation->held.size() == 1);
  EXPECT_EQ(generation->label.step, 42);
  EXPECT_EQ(std::ranges::count(generation->state(), std::byte{5}), 300);
  EXPECT_EQ(generation->held[0].label.owner, 2);
  EXPECT_EQ(std::ranges::count(generation->held[0].data.bytes(), std::byte{9}), 128);
}

TEST_F(File, IsRefusedIfAnyBitIsFlipped) {
  for (size_t bit = 0; bit < 8 * bytes_.size(); ++bit) {
    Bytes damaged = bytes_;
    damaged[bit / 8] ^= std::byte{1} << bit % 8;
    ASSERT_FALSE(load(damaged)) << "bit " << bit;
  }
}

TEST_F(File, IsRefusedIfItIsCutShortOrExtended) {
  for (size_t length = 0; length < bytes_.size(); ++length)
    ASSERT_FALSE(load(ByteView(bytes_).first(length))) << length;
  bytes_.push_back({});
  EXPECT_FALSE(load(bytes_));
}

TEST(Difference, NamesOnlyTheFirstArrayThatDiffers) {
  const auto between = [](const char* found, const char* wanted) {
    return describe_difference({"wave", "", found, 4, 1}, {"wave", "", wanted, 4, 1});
  };
  EXPECT_EQ(between("a[2, 2] (4 bytes), b (8 bytes), c (1 bytes)", "a[2, 2] (4 bytes), b (9 bytes), c (2 bytes)"),
            "holds b (8 bytes), and this member keeps b (9 bytes)");
  EXPECT_EQ(between("a (4 bytes)", "a (4 bytes), b (8 bytes)"),
            "holds nothing more, and this member keeps b (8 bytes)");
}

}  // namespace
}  // namespace halyard::checkpoint
