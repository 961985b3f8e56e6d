#include "launcher/relay/relay.h"

#include <gtest/gtest.h>

#include "bootstrap/sources.h"
#include "detector/datagram_seal.h"
#include "inspect/server.h"
#include "path/sockets.h"

namespace halyard::launcher {
namespace {

// A relay behind its status server, and a job of two ranks that share their sockets.
class Relaying : public testing::Test {
 protected:
  static constexpr JobId kJob = 7;

  Relaying() {
    relay.start();
    server.emplace(secret, 2, loopback_address(), PortRange(), nullptr,
                   std::bind_front(&relay::Relay::take_call, &relay));
    relay.listen(std::move(relays_datagrams.socket));
    const Endpoint rank{
        .stream_port = listener.port, .datagram_port = datagrams.port, .addresses = {loopback_address()}};
    relay.add_job(kJob, std::array{rank, rank});
  }

  static bool await(const Fd& socket, short events) { return await_socket(socket.get(), events, now() + 60s); }

  Fd call(const Secret& key, JobId job, Rank to) {
    Fd socket = connect_tcp(loopback_address(), server->port());
    HandshakePump pump(Handshake(key, {.purpose = Purpose::kRelay, .job = job, .from = {0, 0}, .to = {to, 0}}));
    while (pump.pump(socket, [](const Hello&) { return true; }) == HandshakePump::Result::kPending)
      EXPECT_TRUE(await(socket, pump.wants_to_write() ? POLLOUT : POLLIN));
    return socket;
  }

  Fd answer() {
    EXPECT_TRUE(await(listener.socket, POLLIN));
    return Fd(accept4(listener.socket.get(), nullptr, nullptr, SOCK_NONBLOCK));
  }

  static bool is_hung_up(const Fd& socket) {
    char byte = 0;
    return await(socket, POLLIN) && recv(socket.get(), &byte, 1, 0) <= 0;
  }

  const Secret secret{"a secret that is long enough"};
  const Secret wrong_secret{"another one that is long enough"};
  BoundSocket listener = bind_socket(SOCK_STREAM, loopback_address(), {});
  BoundSocket datagrams = bind_socket(SOCK_DGRAM, loopback_address(), {});
  BoundSocket relays_datagrams = bind_socket(SOCK_DGRAM, loopback_address(), {});
  Loop loop;
  relay::Relay relay{loop, secret, [](const std::string&) {}};
  std::optional<inspect::Server> server;
};

// The receiver reads only when the sender can go no further, so the relay is nearly always holding bytes.
TEST_F(Relaying, PassesEveryByteInOrderToASlowReaderAtEitherEnd) {
  const std::array ends{call(secret, kJob, 1), answer()};
  Bytes sent(32 * kMiB);
  fill_random(sent);
  for (const size_t from : {0, 1}) {
    Bytes received(sent.size());
    const Time deadline = now() + 60s;
    for (size_t written = 0, read = 0; read < sent.size() && now() < deadline;) {
      const ssize_t count = send(ends[from].get(), sent.data() + written, sent.size() - written, MSG_NOSIGNAL);
      if (count > 0)
        written += count;
      else
        read += std::max<ssize_t>(
            0, recv(ends[1 - from].get(), &received[read], std::min(sent.size() - read, 50 * kKiB), 0));
    }
    EXPECT_TRUE(received == sent);
  }
}

TEST_F(Relaying, CallsNobodyForAnotherSecretAnotherJobOrNoRank) {
  EXPECT_TRUE(is_hung_up(call(wrong_secret, kJob, 1)));
  EXPECT_TRUE(is_hung_up(call(secret, kJob + 1, 1)));
  for (const Rank rank : {-1, 2}) EXPECT_TRUE(is_hung_up(call(secret, kJob, rank)));
  EXPECT_FALSE(Fd(accept(listener.socket.get(), nullptr, nullptr)));
}

TEST_F(Relaying, HangsUpWhenOneEndDoesOrTheIncarnationIsOver) {
  const Fd caller = call(secret, kJob, 1);
  answer();
  EXPECT_TRUE(is_hung_up(caller));

  const std::array ends{call(secret, kJob, 1), answer()};
  relay.remove_job(kJob);
  for (const Fd& end : ends) EXPECT_TRUE(is_hung_up(end));
}

TEST_F(Relaying, ForwardsOnlyCopiesThatAreSealedForItsJob) {
  const auto send_to_relay = [&](const Secret& key, JobId job, Rank to, uint8_t marks) {
    Bytes packet = DatagramSeal(key, job).seal(Datagram{.header = {.to = {to, 0}}}.encode(), true, marks);
    const SocketAddress address(loopback_address(), relays_datagrams.port);
    sendto(datagrams.socket.get(), packet.data(), packet.size(), 0, address.get(), address.size());
    return packet;
  };
  send_to_relay(wrong_secret, kJob, 1, kIsCopy);
  send_to_relay(secret, kJob + 1, 1, kIsCopy);
  send_to_relay(secret, kJob, 2, kIsCopy);
  send_to_relay(secret, kJob, 1, 0);
  const Bytes genuine = send_to_relay(secret, kJob, 1, kIsCopy);

  ASSERT_TRUE(await(datagrams.socket, POLLIN));
  Bytes first(genuine.size());
  recv(datagrams.socket.get(), first.data(), first.size(), 0);
  EXPECT_EQ(first, genuine);
}

}  // namespace
}  // namespace halyard::launcher
