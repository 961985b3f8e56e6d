// How a path recognises an overloaded network link, and how it is throttled.
#include <gtest/gtest.h>
#include <poll.h>

#include "path/interfaces.h"
#include "path/path.h"
#include "path/sockets.h"
#include "path/tcp_info.h"

namespace halyard {
namespace {

class Overflow : public testing::Test {
 protected:
  Overflow() {
    facts.tcpi_min_rtt = facts.tcpi_rtt = 100;
    facts.tcpi_snd_mss = 1448;
    facts.tcpi_snd_wnd = 1 * kMiB;
    facts.tcpi_notsent_bytes = 100 * kKiB;
    facts.tcpi_unacked = 10;
  }

  TcpInfo facts{Fd()};
};

TEST_F(Overflow, IsALongQueueAndLossTogether) {
  facts.tcpi_rtt = 50'000;
  facts.tcpi_sacked = 3;
  EXPECT_TRUE(facts.overflowing());
  facts.tcpi_sacked = facts.tcpi_unacked = 0;  // nothing gets past this machine's own queue
  EXPECT_TRUE(facts.overflowing());
}

TEST_F(Overflow, IsNotRandomLossNearOrFar) {
  facts.tcpi_sacked = 3;
  EXPECT_FALSE(facts.overflowing());
  facts.tcpi_min_rtt = 80'000;
  facts.tcpi_rtt = 150'000;
  EXPECT_FALSE(facts.overflowing());
}

TEST_F(Overflow, IsNotAMachineThatStallsOrAPeerThatDoesNotRead) {
  facts.tcpi_rtt = 500'000;
  facts.tcpi_lost = facts.tcpi_retransmits = 5;
  EXPECT_FALSE(facts.overflowing());
  facts.tcpi_unacked = facts.tcpi_snd_wnd = 0;
  EXPECT_FALSE(facts.overflowing());
}

class ThrottledPath : public testing::Test {
 protected:
  static bool await(const Fd& socket, short event, int milliseconds = 10'000) {
    pollfd awaited{socket.get(), event, 0};
    return poll(&awaited, 1, milliseconds) == 1;
  }

  // The far end's window closes, and the near socket is left with bytes that it cannot send, and with room for more.
  void SetUp() override {
    const IpAddress address = loopback_address();
    const BoundSocket listener = bind_socket(SOCK_STREAM, address, {});
    set_option(listener.socket, SOL_SOCKET, SO_RCVBUF, 4 * kKiB);
    Fd socket = connect_tcp(address, listener.port);
    set_option(socket, SOL_SOCKET, SO_SNDBUF, 200 * kKiB);
    ASSERT_TRUE(await(socket, POLLOUT));
    ASSERT_EQ(send(socket.get(), "", 1, 0), 1);
    ASSERT_TRUE(await(listener.socket, POLLIN));
    far = Fd(accept(listener.socket.get(), nullptr, nullptr));
    near.emplace(std::move(socket), true, Settings{}, 1, staging);
    near->send({}, Bytes(kBurst - 1), false);
    ASSERT_FALSE(near->blocked());
  }

  bool receives(size_t count) {
    Bytes bytes(count);
    return recv(far.get(), bytes.data(), count, MSG_WAITALL) == static_cast<ssize_t>(count);
  }

  static constexpr size_t kBurst = 32 * kKiB;
  StagingBuffer staging;
  std::optional<Path> near;
  Fd far;
};

TEST_F(ThrottledPath, WritesNothingUntilAllThatItHasHasLeft) {
  near->throttle(true);
  near->send(bytes_of(uint64_t{1}), {}, false);
  EXPECT_TRUE(near->blocked());
  EXPECT_FALSE(near->dirty());
  EXPECT_FALSE(await(near->socket(), POLLOUT, 0));

  ASSERT_TRUE(receives(kBurst));
  ASSERT_TRUE(await(near->socket(), POLLOUT));
  near->flush();
  EXPECT_TRUE(receives(sizeof(uint64_t)));
}

TEST_F(ThrottledPath, IsAsBeforeOnceItStops) {
  near->throttle(true);
  near->throttle(false);
  ASSERT_TRUE(await(near->socket(), POLLOUT));
  near->flush();
  near->send({}, Bytes(kBurst), false);
  EXPECT_FALSE(near->blocked());
  EXPECT_TRUE(receives(2 * kBurst));
}

}  // namespace
}  // namespace halyard
