#include "checkpoint/storage/stored_part.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>

#include "base/digest.h"
#include "base/error.h"

namespace halyard::checkpoint {
namespace {

class PartOnADisk : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(pwrite(file_.get(), saved_.data(), saved_.size(), 0), std::ssize(saved_));
    answer_.checksum = mix(digest(ByteView(saved_).first(64)), digest(ByteView(saved_).subspan(64)));
  }

  const Bytes saved_ = Bytes(100, std::byte{7});
  Fd file_{open(testing::TempDir().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600)};
  const int descriptor_ = file_.get();
  StoreAnswer answer_{.bytes = 100, .block_bytes = 64};
};

TEST_F(PartOnADisk, IsNotChangedByDamageAfterItHasBeenTaken) {
  const std::optional<StoredPart> part = StoredPart::take(file_, answer_);
  ASSERT_EQ(pwrite(file_.get(), "x", 1, 99), 1);
  EXPECT_TRUE(part && std::ranges::equal(part->bytes(), saved_));
}

TEST_F(PartOnADisk, ThatIsReadByWindowsGivesNoByteThatHasGoneBadSince) {
  const StoredPart part = StoredPart::take(file_, answer_, 10).value_or(StoredPart());
  ASSERT_EQ(part.bytes().size(), 10);
  archive::SavedState state = part.from(10);
  EXPECT_TRUE(std::ranges::equal(state.at(0, 20), ByteView(saved_).subspan(10, 20)));
  ASSERT_EQ(pwrite(descriptor_, "x", 1, 99), 1);
  EXPECT_THROW(state.at(50, 20), Error);
}

TEST_F(PartOnADisk, IsNotTakenIfAByteHasGoneBad) {
  ASSERT_EQ(pwrite(file_.get(), "x", 1, 99), 1);
  EXPECT_FALSE(StoredPart::take(file_, answer_));
}

TEST_F(PartOnADisk, IsNotTakenIfItCannotBeReadToItsEnd) {
  ASSERT_EQ(ftruncate(file_.get(), 50), 0);
  EXPECT_FALSE(StoredPart::take(file_, answer_));
}

}  // namespace
}  // namespace halyard::checkpoint
