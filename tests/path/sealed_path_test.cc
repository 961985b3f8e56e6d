#include <gtest/gtest.h>
#include <sys/socket.h>

#include "path/path.h"
#include "path/send_batch.h"
#include "support/pattern.h"

namespace halyard {
namespace {

class SealedPaths : public testing::TestWithParam<Sealing> {
 protected:
  void open(const Impairment& impairment = {}) {
    int ends[2];
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
    near.emplace(Fd(ends[0]), false, Settings{.impairment = impairment}, 1, staging);
    far.emplace(Fd(ends[1]), false, Settings{}, 2, staging);
    const KeySchedule::Setup out{{std::byte{1}}, GetParam()}, back{{std::byte{2}}, GetParam()};
    near->seal_with({Sealer(out), Opener(back)}, pool);
    far->seal_with({Sealer(back), Opener(out)}, pool);
    sent.clear();
    received.clear();
  }

  // The source is overwritten at once, even if it was borrowed.
  void send(uint64_t frame, size_t size, bool borrowed) {
    auto source = test::pattern(frame, size);
    const ByteView body = std::as_bytes(std::span(source));
    near->send(bytes_of(frame), body, borrowed);
    for (const ByteView part : {bytes_of(frame), body}) sent.insert(sent.end(), part.begin(), part.end());
    std::ranges::fill(source, 0);
  }

  Path::Reading read() {
    return far->receive_records(
        [&](ByteView content) { received.insert(received.end(), content.begin(), content.end()); });
  }

  // Returns whether it met damage.
  bool drain() {
    for (;;) {
      near->flush();
      if (const Path::Reading reading = read(); reading.bytes == 0) return reading.damaged;
    }
  }

  StagingBuffer staging;
  BlockPool pool;
  std::optional<Path> near, far;
  Bytes sent, received;
};
INSTANTIATE_TEST_SUITE_P(, SealedPaths, testing::Values(Sealing::kEncrypted, Sealing::kChecksum));

TEST_P(SealedPaths, CarryFramesOfEverySizeInOrderThroughAFullSocket) {
  open();
  constexpr std::array<size_t, 8> kSizes{0, 8, 4096, 4097, kMaxRecordContent - 8, 4000, kMaxRecordContent, kMaxPayload};
  bool was_blocked = false;
  for (uint64_t frame = 0; frame < 400; ++frame) {
    send(frame, kSizes[frame / 50 % 2 ? frame % 3 : frame % 8], frame % 5 < 2);
    was_blocked |= near->blocked();
    if (frame % 37 == 0) read(), near->flush();
  }
  EXPECT_TRUE(was_blocked);
  EXPECT_FALSE(near->stats().delivered);
  EXPECT_FALSE(drain());
  EXPECT_TRUE(received == sent);
  EXPECT_TRUE(near->stats().delivered && !near->dirty() && !far->within_record());
}

TEST_P(SealedPaths, CarryThemWhileRecordsChangeTheirSize) {
  open();
  constexpr std::array<size_t, 7> kSizes{0, 4096, 4000, 4088, 8, 4097, kMaxPayload};
  for (uint64_t frame = 0; frame < 400; ++frame) {
    near->use_short_records(frame / 13 % 3 != 0);
    send(frame, kSizes[frame / 50 % 2 ? frame % 5 : frame % 7], frame % 5 < 2);
    if (frame % 37 == 0) read(), near->flush();
  }
  EXPECT_FALSE(drain());
  EXPECT_TRUE(received == sent);
}

TEST_P(SealedPaths, HandOnMostOfAFrameThatIsCutShortIfRecordsAreShort) {
  open();
  near->use_short_records(true);
  send(0, 64 * kKiB, false);
  std::array<std::byte, 64 * kKiB> wire;
  ASSERT_EQ(recv(far->socket().get(), wire.data(), wire.size(), 0), std::ssize(wire));
  RecordReader reader(Opener({{std::byte{1}}, GetParam()}), pool);
  size_t checked = 0;
  EXPECT_TRUE(reader.take(wire, [&](ByteView content) { checked += content.size(); }));
  EXPECT_EQ(checked, 60 * kKiB);
}

TEST_P(SealedPaths, PutSmallFramesInOneRecordWhichAnotherMaySend) {
  open();
  for (uint64_t frame = 0; frame < 100; ++frame) send(frame, 8, false);
  ASSERT_TRUE(near->dirty());
  Path::Unsent parts = near->unsent();
  near->on_sent(writev(near->socket().get(), parts.data(), parts.size()));
  EXPECT_EQ(read().bytes, sent.size() + kRecordOverhead);
  EXPECT_TRUE(received == sent && !near->dirty());
}

TEST_P(SealedPaths, BreakRatherThanHoldWithoutBoundForAPeerThatNeverReads) {
  open();
  const Bytes reply(4000);
  for (size_t bytes = 0; bytes < 100 * kMiB && !near->broken(); bytes += reply.size()) near->send({}, reply, false);
  EXPECT_TRUE(near->broken());
}

TEST_P(SealedPaths, HandOnNothingOfOrAfterARecordWithAFlippedBit) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    open({.seed = seed, .corrupt = 0.5});
    for (uint64_t frame = 0; frame < 40; ++frame) send(frame, frame % 2 ? 5000 : frame, false);
    ASSERT_TRUE(drain() && far->broken());
    ASSERT_TRUE(received.size() < sent.size() && std::equal(received.begin(), received.end(), sent.begin()));
  }
}

}  // namespace
}  // namespace halyard
