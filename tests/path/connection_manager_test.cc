#include "path/connection_manager.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/error.h"
#include "path/interfaces.h"

namespace halyard {
namespace {

constexpr JobId kJob = 7;
constexpr size_t kMaxCalls = 8;
constexpr Identity kHost{1, 2};

// A process that does nothing but accept and open connections.
struct Exchange final : ConnectionManager::Client {
  Exchange(Poller& poller, const char* passphrase, JobId job, Identity self)
      : secret(passphrase), board({secret, job, self, heap, kMaxCalls}, listeners, poller, counters, *this) {}

  void on_path(const Hello& hello, Fd& /*socket*/, bool /*tcp*/) override { paths.push_back(hello); }
  std::optional<uint32_t> on_attach(Identity /*writer*/, pid_t /*pid*/) override { return ++attachments; }
  void on_granted(Identity /*owner*/, const Fd& /*heap*/, uint32_t writer_guard) override { granted = writer_guard; }
  void on_connect_failed(const Hello& /*hello*/) override { ++failures; }
  void on_out_of_descriptors() override {}

  Secret secret;
  Fd heap = make_memory_file("heap", 1);
  Listeners listeners{Settings::parse(), AddressList{loopback_address()}};
  Counters counters;
  ConnectionManager board;
  std::vector<Hello> paths;
  uint32_t attachments = 0;
  uint32_t granted = 0;
  int failures = 0;
};

class ConnectionManagers : public testing::Test {
 protected:
  Fd connect(bool tcp) {
    const Endpoint& endpoint = host.listeners.endpoint;
    return tcp ? connect_tcp(endpoint.addresses[0], endpoint.stream_port) : connect_local(endpoint.token);
  }

  void run_until(const std::function<bool()>& done) {
    for (const Time deadline = now() + 60s; !done();) {
      ASSERT_LT(now(), deadline);
      Poller::Events storage;
      poller.dispatch(poller.collect(storage, now() + 1ms));
      if (host.board.due() <= now()) host.board.on_timer(now());
    }
  }

  // True if the connecting end finished its handshake.
  bool call(Exchange& caller, bool tcp, Identity to = kHost, Purpose purpose = Purpose::kFrames) {
    const int failures = caller.failures;
    caller.paths.clear();
    caller.board.start_connect(connect(tcp), tcp, to, purpose, 0);
    run_until([&] { return !caller.paths.empty() || caller.granted || caller.failures > failures; });
    return caller.failures == failures;
  }

  void stranger_says(bool tcp, ByteView words) {
    const Fd& socket = strangers.emplace_back(connect(tcp));
    run_until([&] { return words.empty() || send(socket.get(), words.data(), words.size(), MSG_NOSIGNAL) > 0; });
  }

  Poller poller;
  Exchange host{poller, "ours", kJob, kHost};
  Exchange member{poller, "ours", kJob, {0, 0}};
  std::deque<Fd> strangers;
};

TEST_F(ConnectionManagers, ConnectMembersOverBothKindsOfSocket) {
  EXPECT_TRUE(call(member, true));
  EXPECT_TRUE(call(member, false));
  run_until([&] { return host.paths.size() == 2; });
  EXPECT_EQ(host.paths[1].from, (Identity{0, 0}));
}

TEST_F(ConnectionManagers, RefuseAnotherSecretAnotherJobAndACallForAnotherIncarnation) {
  Exchange guesser(poller, "theirs", kJob, {0, 0});
  Exchange lost(poller, "ours", kJob + 1, {0, 0});
  for (const Purpose purpose : {Purpose::kFrames, Purpose::kAttach}) {
    EXPECT_FALSE(call(guesser, false, kHost, purpose));
    EXPECT_FALSE(call(lost, false, kHost, purpose));
    EXPECT_FALSE(call(member, false, {kHost.rank, kHost.incarnation - 1}, purpose));
  }
  run_until([&] { return host.counters.rejected.get() == 6; });
  EXPECT_TRUE(host.paths.empty());
  EXPECT_EQ(host.attachments, 0U);
}

TEST_F(ConnectionManagers, HandOverTheHeapOnlyOnALocalSocket) {
  EXPECT_FALSE(call(member, true, kHost, Purpose::kAttach));
  EXPECT_TRUE(call(member, false, kHost, Purpose::kAttach));
  EXPECT_EQ(member.granted, 1U);
}

TEST_F(ConnectionManagers, HoldFewOfACrowdOfStrangersAndStillLetAMemberIn) {
  constexpr size_t kEachKind = 40;
  const Hello overheard{.job = kJob, .from = {0, 0}, .to = kHost};
  const Bytes garbage(200, std::byte{'x'});
  for (size_t count = 0; count < kEachKind; ++count) {
    stranger_says(false, {});
    stranger_says(true, bytes_of(overheard).first(5));
    stranger_says(true, garbage);
    if (count % 4 == 0) stranger_says(true, bytes_of(overheard));
  }
  run_until([&] { return host.counters.rejected.get() >= strangers.size() - kMaxCalls; });
  EXPECT_TRUE(host.paths.empty());
  EXPECT_TRUE(call(member, true));
  run_until([&] { return host.paths.size() == 1; });

  host.board.on_timer(now() + 1h);
  EXPECT_EQ(host.counters.rejected.get(), strangers.size());
}

}  // namespace
}  // namespace halyard
