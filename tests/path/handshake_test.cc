#include "path/handshake.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace halyard {
namespace {

using State = Handshake::State;
constexpr Hello kHello{.job = 7, .from = {0, 1}, .to = {3, 2}};

// A byte at a time. Returns the answer.
Bytes feed(Handshake& end, ByteView bytes) {
  Bytes answer;
  for (const std::byte byte : bytes) {
    if (end.space().empty()) break;
    end.space()[0] = byte;
    std::ranges::copy(end.received(1), std::back_inserter(answer));
  }
  return answer;
}

struct Call {
  Call(const Secret& diallers, const Secret& acceptors) : dialler(diallers, kHello), acceptor(acceptors) {}

  // Flips a bit in the `damaged`th byte to cross the wire.
  void make(size_t damaged = SIZE_MAX) {
    const auto cross = [&](ByteView sent) {
      Bytes bytes(sent.begin(), sent.end());
      if (damaged < bytes.size()) bytes[damaged] ^= std::byte{1};
      damaged -= bytes.size();
      wire.push_back(bytes);
      return bytes;
    };
    feed(acceptor, cross(feed(dialler, cross(feed(acceptor, cross(dialler.opening()))))));
  }

  Handshake dialler;
  Handshake acceptor;
  std::vector<Bytes> wire;
};

class Handshakes : public testing::Test {
 protected:
  Handshakes() { good.make(); }

  const Secret secret{"ours"};
  Call good{secret, secret};
};

TEST_F(Handshakes, ProveBothEndsAndWhoCallsWhom) {
  EXPECT_EQ(good.dialler.state(), State::kProven);
  EXPECT_EQ(good.acceptor.state(), State::kProven);
  EXPECT_EQ(good.acceptor.hello().from, kHello.from);
  EXPECT_EQ(good.acceptor.hello().to, kHello.to);
}

TEST_F(Handshakes, FailWithAnotherSecretAndTheAcceptorThenProvesNothing) {
  const Secret other("theirs");
  Call call(secret, other);
  call.make();
  EXPECT_EQ(call.dialler.state(), State::kRefused);
  EXPECT_NE(call.acceptor.state(), State::kProven);
  EXPECT_EQ(call.wire[1], Bytes(call.wire[1].size()));  // no proof, against which to test guesses
  EXPECT_TRUE(call.wire[2].empty());
}

TEST_F(Handshakes, FailIfAnyByteIsChanged) {
  for (size_t at = 0; at < good.wire[0].size() + good.wire[1].size() + good.wire[2].size(); ++at) {
    Call call(secret, secret);
    call.make(at);
    EXPECT_NE(call.acceptor.state(), State::kProven) << at;
  }
}

TEST_F(Handshakes, CannotBeReplayedToEitherEnd) {
  Call again(secret, secret);
  feed(again.acceptor, good.wire[0]);
  feed(again.acceptor, good.wire[2]);
  EXPECT_EQ(again.acceptor.state(), State::kRefused);
  feed(again.dialler, good.wire[1]);
  EXPECT_EQ(again.dialler.state(), State::kRefused);
}

TEST_F(Handshakes, RefuseTheAcceptorsOwnProofSentBack) {
  Handshake acceptor(secret);
  const Bytes challenge = feed(acceptor, good.wire[0]);
  feed(acceptor, ByteView(challenge).last(sizeof(Proof)));
  EXPECT_EQ(acceptor.state(), State::kRefused);
}

}  // namespace
}  // namespace halyard
