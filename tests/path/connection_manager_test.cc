#include "path/connection_manager.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <deque>

#include "base/error.h"
#include "path/interfaces.h"
#include "path/lingering.h"

namespace halyard {
namespace {

constexpr JobId kJob = 7;
constexpr size_t kMaxCalls = 8;
constexpr Identity kHost{1, 2};

// A process that does nothing but accept and open connections.
struct Exchange final : ConnectionManager::Client {
  Exchange(Poller& poller, const char* passphrase, JobId job, Identity self)
      : secret(passphrase),
        board({secret, job, self, heap, mapping_handle, kMaxCalls}, listeners, poller, counters, *this) {}

  void on_path(const Hello& hello, Fd& /*socket*/, bool /*tcp*/, std::optional<Seals> /*seals*/) override {
    paths.push_back(hello);
    if (lacks_memory) throw std::bad_alloc();
  }
  std::optional<uint32_t> on_attach(Identity /*writer*/, pid_t /*pid*/) override { return ++attachments; }
  void on_mapping_handle(Identity /*writer*/, Fd /*handle*/) override { ++handles; }
  void on_granted(Identity /*owner*/, const Fd& /*heap*/, uint32_t writer_guard) override { granted = writer_guard; }
  void on_connect_failed(const Hello& /*hello*/, bool /*refused*/) override { ++failures; }
  void on_out_of_descriptors() override { ++shortages; }

  Secret secret;
  Fd heap = make_memory_file("heap", 1);
  Fd mapping_handle = make_memory_file("handle", 1);
  Listeners listeners{Settings::parse(), AddressList{loopback_address()}};
  Counters counters;
  ConnectionManager board;
  std::vector<Hello> paths;
  uint32_t attachments = 0;
  uint32_t granted = 0;
  int handles = 0;
  int failures = 0;
  int shortages = 0;
  bool lacks_memory = false;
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

// A copy of the descriptor stands for a child that was forked during the handshake.
TEST_F(ConnectionManagers, HangUpADroppedConnectionThoughAChildHoldsIt) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const Fd far(ends[1]), inherited(dup(ends[0]));
  member.board.start_connect(Fd(ends[0]), false, kHost, Purpose::kFrames, 0);
  member.board.cancel_connects(kHost.rank);
  char byte = 0;
  EXPECT_EQ(recv(far.get(), &byte, 1, 0), 0);
}

TEST_F(ConnectionManagers, EndAHandshakeWhosePathFindsNoMemory) {
  host.lacks_memory = true;
  member.board.start_connect(connect(true), true, kHost, Purpose::kFrames, 0, Sealing::kEncrypted);
  EXPECT_THROW(run_until([] { return false; }), std::bad_alloc);
  EXPECT_FALSE(host.board.has_pending()) << "the socket's next event would conclude it again";
  host.lacks_memory = false;
  EXPECT_TRUE(call(member, true));
}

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
  run_until([&] { return host.handles == 1; });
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

// Without care, this test and the next two block for an hour.
TEST_F(ConnectionManagers, AreNotHeldUpByADescriptorThatAStrangerSends) {
  Lingering lingering;
  const Hello overheard{.job = kJob, .from = {0, 0}, .to = kHost};
  ASSERT_TRUE(lingering.send_over(strangers.emplace_back(connect(false)), bytes_of(overheard)));
  stranger_says(false, Bytes(200, std::byte{'x'}));  // this one is refused with its descriptor unread
  ASSERT_TRUE(lingering.send_over(strangers.back(), bytes_of(overheard)));
  run_until([&] { return host.counters.rejected.get() == 2; });
  EXPECT_TRUE(call(member, false));
}

TEST_F(ConnectionManagers, AreNotHeldUpByADescriptorThatIsSentOutOfBand) {
  Lingering lingering;
  const Bytes byte(1, std::byte{'x'});
  if (!lingering.send_over(strangers.emplace_back(connect(false)), byte, MSG_OOB))
    GTEST_SKIP() << "this kernel's Unix sockets have no out-of-band data";
  ASSERT_EQ(send(strangers.back().get(), byte.data(), byte.size(), 0), 1);
  run_until([&] { return host.counters.rejected.get() == 1; });
}

TEST_F(ConnectionManagers, CanBeDestroyedWithSuchADescriptorInACallThatWasNotAccepted) {
  Lingering lingering;
  const Listeners listeners{Settings::parse(), AddressList{loopback_address()}};
  ASSERT_TRUE(lingering.send_over(connect_local(listeners.endpoint.token), bytes_of(kJob)));
}

TEST_F(ConnectionManagers, DropStrangersAndNotPathsWhenDescriptorsRunOut) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer needs a pipe to check an object's type";
#endif
  for (size_t count = 0; count < kMaxCalls; ++count) stranger_says(false, {});
  member.board.start_connect(connect(false), false, kHost, Purpose::kFrames, 0);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit tight{static_cast<rlim_t>(Fd(open("/", O_PATH | O_CLOEXEC)).get()) + 3, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &tight);
  run_until([&] { return !host.paths.empty() || host.shortages > 0; });
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_EQ(host.shortages, 0);
}

}  // namespace
}  // namespace halyard
