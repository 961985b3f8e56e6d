#include "path/path.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "support/pattern.h"

namespace halyard {
namespace {

class Paths : public testing::Test {
 protected:
  void open(const Impairment& impairment = {}) {
    int ends[2];
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
    near.emplace(Fd(ends[0]), false, Settings{.impairment = impairment}, 1, staging);
    far.emplace(Fd(ends[1]), false, Settings{}, 2, staging);
  }

  Bytes drain() {
    Bytes all;
    for (Bytes piece(70'001);;) {
      near->on_timer(now() + 1h);
      near->flush();
      const size_t count = far->receive(piece);
      if (count == 0) return all;
      all.insert(all.end(), piece.begin(), piece.begin() + count);
    }
  }

  StagingBuffer staging;
  std::optional<Path> near;
  std::optional<Path> far;
};

TEST_F(Paths, SendTheRestOfAFrameAsItWasThoughItsSourceHasBeenFreed) {
  open();
  Bytes expected;
  for (uint64_t frame = 0; frame < 60; ++frame) {
    auto source = test::pattern(frame, frame % 3 ? 150'000 : frame);
    const ByteView body = std::as_bytes(std::span(source));
    near->send(bytes_of(frame), body, false);
    for (const ByteView part : {bytes_of(frame), body}) expected.insert(expected.end(), part.begin(), part.end());
    std::ranges::fill(source, 0);
  }
  ASSERT_TRUE(near->blocked());
  EXPECT_TRUE(drain() == expected);
  EXPECT_FALSE(near->blocked());
}

// Such a peer can draw any number of acknowledgements and replies, by asking for them.
TEST_F(Paths, BreakRatherThanHoldWithoutBoundForAPeerThatNeverReads) {
  open();
  const Bytes reply(4000);
  for (size_t bytes = 0; bytes < 100 * kMiB && !near->broken(); bytes += reply.size()) near->send({}, reply, false);
  EXPECT_TRUE(near->broken());
}

TEST_F(Paths, BreakWithoutASignalWhenTheFarEndCloses) {
  open();
  far.reset();
  near->send(bytes_of(1), {}, false);
  near->flush();
  EXPECT_TRUE(near->broken());
}

TEST_F(Paths, WhenImpairedDropDuplicateAndReorderWholeFrames) {
  open({.drop = 0.1, .duplicate = 0.1, .jitter = 10s});
  constexpr uint32_t kFrames = 2000;
  for (uint32_t frame = 0; frame < kFrames; ++frame) near->send(bytes_of(frame), bytes_of(~frame), false);
  const Bytes all = drain();
  std::vector<std::array<uint32_t, 2>> frames(all.size() / 8);
  std::memcpy(frames.data(), all.data(), all.size());

  std::vector<int> copies(kFrames);
  for (const auto& [head, body] : frames) {
    ASSERT_EQ(head, ~body);
    ++copies.at(head);
  }
  EXPECT_NEAR(std::ranges::count(copies, 0), 182, 60);
  EXPECT_NEAR(std::ranges::count(copies, 2), 162, 60);
  EXPECT_FALSE(std::ranges::is_sorted(frames));
}

TEST_F(Paths, WhenImpairedKeepTheirOwnCopyOfALargeFrameThatIsDelayed) {
  open({.delay = 1s});
  Bytes expected;
  for (uint64_t frame = 0; frame < 3; ++frame) {
    const auto source = test::pattern(frame, 20'000);
    const ByteView body = std::as_bytes(std::span(source));
    near->send({}, body, true);
    expected.insert(expected.end(), body.begin(), body.end());
  }
  EXPECT_TRUE(drain() == expected);
}

}  // namespace
}  // namespace halyard
