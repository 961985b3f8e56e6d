#include "path/staging_buffer.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/threads.h"

namespace halyard {
namespace {

constexpr size_t kStrip = 64 * kKiB;

class StagingBuffers : public testing::Test {
 protected:
  void SetUp() override {
    if (!take_when_open()) GTEST_SKIP() << "this kernel gives no huge page";
    int ends[2];
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
    near = Fd(ends[0]);
    far = Fd(ends[1]);
  }

  PooledBuffer take_when_open() {
    for (int tries = 0; tries < 100; ++tries)
      if (PooledBuffer block = staging.take(kStrip)) return block;
    return {};
  }

  static ByteView filled(const PooledBuffer& block, size_t bytes, uint8_t value) {
    std::fill_n(block.get(), bytes, std::byte{value});
    return {block.get(), bytes};
  }

  StagingBuffer staging;
  Fd near;
  Fd far;
};

TEST_F(StagingBuffers, HandOutBlocksThatDoNotOverlapUntilTheyAreFull) {
  const auto size_of = [](size_t index) { return 32 * kKiB + index * 37'001 % (224 * kKiB); };
  std::vector<PooledBuffer> blocks;
  while (PooledBuffer block = staging.take(size_of(blocks.size()))) {
    ASSERT_TRUE(staging.holds(filled(block, size_of(blocks.size()), blocks.size())));
    blocks.push_back(std::move(block));
  }
  ASSERT_GT(blocks.size(), 8U);
  for (size_t index = 0; index < blocks.size(); ++index)
    EXPECT_EQ(std::count(&blocks[index][0], &blocks[index][size_of(index)], std::byte(index)), size_of(index));
  const std::byte* freed = std::exchange(blocks[3], {}).get();
  EXPECT_EQ(staging.take(size_of(3)).get(), freed);
}

// A link has been dropped, and its peer, which does not know that yet, still has a strip to read.
TEST_F(StagingBuffers, LeaveWhatIsInTheKernelAloneOnceRetired) {
  ASSERT_EQ(staging.send(near, filled(staging.take(kStrip), kStrip, 1)), kStrip);
  staging.retire();
  const PooledBuffer next = take_when_open();
  if (next) filled(next, kStrip, 2);
  Bytes arrived(kStrip);
  ASSERT_EQ(recv(far.get(), arrived.data(), kStrip, 0), kStrip);
  EXPECT_EQ(std::ranges::count(arrived, std::byte{1}), kStrip);
}

// Thousands of ranks on one machine take a few steps a second, and all would wait for their pages in the same step.
TEST_F(StagingBuffers, AreAllocatedForBorrowedSourcesOnlyAtAHighRate) {
  const auto staged_strips = [](Duration step_time) {
    StagingBuffer fresh;
    int staged = 0;
    for (int strip = 0; strip < 600; ++strip)
      staged += fresh.take_for_borrowed(kStrip, Time() + 1h + strip / 6 * step_time) != nullptr;
    return staged;
  };
  EXPECT_EQ(staged_strips(200ms), 0);
  EXPECT_EQ(staged_strips(5ms), 0);
  EXPECT_GT(staged_strips(500us), 500);
}

TEST_F(StagingBuffers, RaiseNoSignalWhenTheFarEndHasClosed) {
  far = {};
  EXPECT_EQ(staging.send(near, filled(staging.take(kStrip), kStrip, 1)), 0U);
}

TEST_F(StagingBuffers, LeaveTheProgramASignalThatItHadBlocked) {
  far = {};
  const SignalsBlocked blocked;
  raise(SIGPIPE);
  EXPECT_EQ(staging.send(near, filled(staging.take(kStrip), kStrip, 1)), 0U);
  sigset_t broken_pipe{};
  sigaddset(&broken_pipe, SIGPIPE);
  const timespec at_once{};
  EXPECT_EQ(sigtimedwait(&broken_pipe, nullptr, &at_once), SIGPIPE);
}

}  // namespace
}  // namespace halyard
