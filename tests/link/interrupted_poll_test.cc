// A poll of the network may stop after it has read from a connection and before it has served it. The lock is then
// released, so whatever a quiet or a fence looks at must be true at that point too.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include "agent/connection.h"

namespace halyard {
namespace {

constexpr StreamId kStream = kFirstContextStream;

// One end of a connection, whose event loop the test runs by hand.
class End final : private Connection::Owner {
 public:
  End(Rank self, Fd socket) : shared_{*this, paths_, links_, regions_, mailbox_, settings_, self, time, burst_} {
    regions_.add(std::as_writable_bytes(std::span(words)));
    connection.emplace(shared_, 1 - self, Endpoint(), 1);
    connection->on_path({.from = {1 - self, 0}, .to = {self, 0}}, std::move(socket), false, {}, time);
  }

  void read() {
    Poller::Events events;
    for (std::span<const epoll_event> ready; !(ready = poller_.collect(events, {})).empty();) poller_.dispatch(ready);
  }
  void serve() { connection->service(time); }
  void put(size_t first_word, ByteView source) {
    const Header header{.kind = FrameKind::kWrite, .address = Address(0, 8 * first_word).bits()};
    connection->issue(kStream, {.header = header, .source = source, .copy = true}, time);
  }
  // What a quiet asks first.
  bool has_unfinished_puts() const { return connection->link().send_queue().find(kStream)->unfinished != 0; }

 private:
  Connection::ConnectResult start_connect(const Connection&, uint16_t) override {
    return Connection::ConnectResult::kPostponed;
  }
  void needs_service(Connection&) override {}

  Poller poller_;
  Counters counters_{};
  PathShared paths_{poller_, counters_};
  LinkShared links_{counters_};
  Regions regions_;
  Mailbox mailbox_;
  Settings settings_;
  Burst burst_;
  Connection::Shared shared_;

 public:
  Time time = now();
  std::vector<uint64_t> words = std::vector<uint64_t>(4096);
  std::optional<Connection> connection;
};

// The puts before the run fill the batch to each level in turn. At one of them the run's first puts leave with the full
// batch, and so can be acknowledged while the rest are still being combined.
TEST(InterruptedPoll, LeavesNoCombinedPutHiddenFromAQuiet) {
  constexpr size_t kRunStart = 2048, kRunWords = 8;
  for (size_t filler = 0; filler < 600; ++filler) {
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
    End sender(0, Fd(sockets[0])), target(1, Fd(sockets[1]));
    const uint64_t value = 7;
    for (size_t count = 0; count < filler; ++count) sender.put(0, bytes_of(value));
    for (size_t word = 0; word < kRunWords; ++word) sender.put(kRunStart + word, bytes_of(value));

    target.read();
    target.serve();
    target.time += kMaxAckDelay;
    target.serve();
    sender.read();
    if (!sender.has_unfinished_puts()) {
      ASSERT_EQ(target.words[kRunStart + kRunWords - 1], value) << filler << " puts before the run";
    }
    sender.put(kRunStart + kRunWords, bytes_of(value));
    ASSERT_TRUE(sender.has_unfinished_puts()) << filler << " puts before the run";
  }
}

// A direct store may pass a link only if that has nothing unfinished.
TEST(InterruptedPoll, LeavesNoQueuedPutHiddenFromAFence) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  End sender(0, Fd(sockets[0]));
  const Fd target(sockets[1]);
  const Bytes source(2 * kWindowBytes);
  sender.put(0, source);  // only its first fragment enters the window
  ASSERT_TRUE(sender.connection->link().in_flight());
  const Header ack{.kind = FrameKind::kAck, .ack = sender.connection->link().oldest() + 1};
  ASSERT_EQ(write(target.get(), &ack, sizeof ack), std::ssize(bytes_of(ack)));
  sender.read();
  ASSERT_FALSE(sender.connection->link().in_flight());
  ASSERT_TRUE(sender.has_unfinished_puts());
  EXPECT_TRUE(sender.connection->link().unfinished());
}

}  // namespace
}  // namespace halyard
