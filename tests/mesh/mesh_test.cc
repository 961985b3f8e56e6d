#include "launcher/mesh/mesh.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>

#include <filesystem>

#include "launcher/core/descriptors.h"
#include "mesh/loops.h"
#include "path/socket_address.h"
#include "path/sockets.h"

namespace halyard::launcher::mesh {
namespace {

using testing::ElementsAre;

IpAddress ip(const char* text) { return parse_address(text).value(); }
ptrdiff_t open_descriptors() { return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {}); }

Bytes numbered(uint32_t number, size_t size) {
  Bytes bytes(std::max(size, sizeof number), static_cast<std::byte>(number));
  copy_bytes(bytes_of(number), bytes);
  return bytes;
}

struct Host {
  Host(const Settings& settings, Token token, size_t reserved = 0) : mesh(loop, settings, token, reserved) {
    for (const Channel channel : {Channel::kRecord, Channel::kShards})
      mesh.subscribe(channel, [this](Token from, ByteView message) {
        const auto number = encoding::decode<uint32_t>(message.first(4));
        EXPECT_EQ(std::memcmp(message.data(), numbered(number, message.size()).data(), message.size()), 0);
        got.push_back(number);
        sender = from;
      });
  }
  void send(const Host& to, uint32_t number, Channel channel = Channel::kRecord, size_t size = 0) {
    mesh.send(to.contact.token, channel, numbered(number, size));
  }

  Loop loop;
  Mesh mesh;
  Contact contact;
  bool paused = false;
  std::vector<uint32_t> got;
  Token sender = kNoToken;
};

class Meshes : public testing::Test {
 protected:
  static constexpr JobId kJob = 7;

  Host& add(const char* route = "127.0.0.1", JobId job = kJob, size_t reserved = 0) {
    Host& host = *hosts_.emplace_back(std::make_unique<Host>(settings_, hosts_.size() + 1, reserved));
    host.contact = host.mesh.listen(ip(route));
    if (job != 0) host.mesh.join(job);
    return host;
  }
  bool until(const std::function<bool()>& done, Duration limit = kHang) {
    return run_loops(running_loops(hosts_), done, limit);
  }
  bool gets(const Host& host, size_t count) {
    return until([&] { return host.got.size() >= count; });
  }
  void run_for(Duration span) {
    until([] { return false; }, span);
  }

  Settings settings_{.secret = "a secret that is long enough"};
  std::vector<std::unique_ptr<Host>> hosts_;
};

TEST_F(Meshes, OfOneHostHaveNoSocketAndDeliverOnlyFromTheLoop) {
  Host& host = *hosts_.emplace_back(std::make_unique<Host>(settings_, 1));
  const ptrdiff_t before = open_descriptors();
  host.mesh.join(kJob);
  host.mesh.send(1, Channel::kRecord, numbered(5, 0));
  EXPECT_TRUE(host.got.empty());
  ASSERT_TRUE(gets(host, 1));
  EXPECT_EQ(open_descriptors(), before);
}

TEST_F(Meshes, DeliverEverySizeOnceAndInOrderThoughBothEndsCallAtOnce) {
  Host &a = add(), &b = add();
  a.mesh.learn(b.contact);
  b.mesh.learn(a.contact);
  uint32_t number = 0;
  for (const size_t size : {size_t{0}, 64 * kKiB - 1, 64 * kKiB, size_t{9}, Transport::kLongestMessage, size_t{0}}) {
    a.send(b, number, Channel::kRecord, size);
    b.send(a, number++, Channel::kRecord, size);
  }
  ASSERT_TRUE(gets(a, 6) && gets(b, 6));
  EXPECT_THAT(a.got, ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_EQ(b.got, a.got);
}

TEST_F(Meshes, KeepTheFirstMessageForAPeerThatHasYetToJoinAndLetItAnswerWithNoContact) {
  Host &a = add(), &b = add("127.0.0.1", 0);
  a.mesh.learn(b.contact);
  a.send(b, 1);
  run_for(700ms);
  b.mesh.join(kJob);
  ASSERT_TRUE(gets(b, 1));
  EXPECT_EQ(b.sender, a.contact.token);
  b.send(a, 2);
  EXPECT_TRUE(gets(a, 1));
}

TEST_F(Meshes, TakeNoCallForAnotherJobTokenOrSecretAndTheCallerLearnsThatItsPeerHasGone) {
  Host &a = add(), &other_job = add("127.0.0.1", kJob + 1), &other_token = add();
  settings_.secret = "another secret, as long as that";
  Host& other_secret = add();
  other_token.contact.token = 99;
  for (Host* each : {&other_job, &other_token, &other_secret}) {
    a.mesh.learn(each->contact);
    a.send(*each, 1);
    EXPECT_TRUE(until([&] { return a.mesh.is_gone(each->contact.token); }));
    EXPECT_TRUE(each->got.empty());
  }
}

TEST_F(Meshes, LoseNothingToAPauseAndNeverMakeASmallMessageWaitForShards) {
  Host &a = add(), &b = add();
  a.mesh.learn(b.contact);
  a.send(b, 0);
  a.send(b, 0, Channel::kShards);
  ASSERT_TRUE(gets(b, 2));
  b.got.clear();
  b.paused = true;
  for (uint32_t number = 1; number <= 8; ++number) a.send(b, number, Channel::kShards, 4 * kMiB);
  a.send(b, 0);
  run_for(1600ms);
  EXPECT_FALSE(a.mesh.is_flushed());
  EXPECT_FALSE(a.mesh.is_gone(b.contact.token));
  b.paused = false;
  ASSERT_TRUE(gets(b, 9));
  EXPECT_THAT(b.got, ElementsAre(0, 1, 2, 3, 4, 5, 6, 7, 8));
}

TEST_F(Meshes, DropTheOldestMessagesOfAQueueThatIsFull) {
  Host &a = add(), &b = add();
  a.mesh.learn(b.contact);
  for (uint32_t number = 0; number < 100; ++number) a.send(b, number, Channel::kRecord, kMiB);
  ASSERT_TRUE(until([&] { return !b.got.empty() && b.got.back() == 99; }));
  EXPECT_EQ(b.got.size(), 63);
}

TEST_F(Meshes, DeliverWhatWasFlushedBeforeAnExitAndDoNotWaitForAPeerThatHasGone) {
  Host &a = add(), &b = add();
  const Contact leaver = a.contact;
  a.mesh.learn(b.contact);
  a.send(b, 1, Channel::kShards, 8 * kMiB);
  ASSERT_TRUE(until([&] { return a.mesh.is_flushed(); }));
  hosts_[0].reset();
  ASSERT_TRUE(gets(b, 1));
  b.mesh.learn(leaver);
  b.mesh.send(leaver.token, Channel::kRecord, {});
  b.mesh.flush(kHang);
  EXPECT_TRUE(b.mesh.is_flushed());
  EXPECT_TRUE(until([&] { return b.mesh.is_gone(leaver.token); }));
}

TEST_F(Meshes, LetAHandlerForgetTheSenderOrRejectAMessage) {
  Host &a = add(), &b = add();
  const ptrdiff_t before = open_descriptors();
  int calls = 0;
  b.mesh.subscribe(Channel::kStore, [&](Token from, ByteView message) {
    EXPECT_TRUE(message.empty());
    if (++calls == 1) encoding::fail_malformed();
    b.mesh.forget(from);
  });
  a.mesh.learn(b.contact);
  for (int count = 0; count < 2; ++count) a.mesh.send(b.contact.token, Channel::kStore, {});
  ASSERT_TRUE(until([&] { return calls == 2 && open_descriptors() == before; }));
  a.send(b, 1);
  EXPECT_TRUE(gets(b, 1));
}

TEST_F(Meshes, SetNoTimerWhileIdle) {
  Host &a = add(), &b = add();
  a.mesh.learn(b.contact);
  a.send(b, 1);
  ASSERT_TRUE(gets(b, 1));
  run_for(1500ms);
  for (Host* each : {&a, &b}) {
    each->loop.run_once({});
    const Time end = now() + 1100ms;
    each->loop.run_once(end);
    EXPECT_GE(now(), end);
  }
}

TEST_F(Meshes, HoldFewStrangersWhenDescriptorsAreShortAndStillTakeAPeersCall) {
  Host &a = add(), &b = add("127.0.0.1", kJob, descriptor_limit());
  const ptrdiff_t before = open_descriptors();
  std::vector<Fd> strangers(200);
  for (Fd& each : strangers) each = connect_tcp(ip("127.0.0.1"), b.contact.port);
  a.mesh.learn(b.contact);
  a.send(b, 1);
  ASSERT_TRUE(gets(b, 1));
  EXPECT_LE(open_descriptors() - before, 200 + 16 + 2);
}

// In a network namespace. `a_` and `b_` know each other by an address that can be cut, and the relays by another.
class Cuts : public Meshes {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "it needs root";
    ASSERT_EQ(std::system("ip link set lo up"), 0);
    settings_.interfaces = {"lo"};
    for (int count = 0; count < 4; ++count) add("127.0.0.2");
    for (const auto& host : hosts_)
      for (const auto& other : hosts_) host->mesh.learn(other->contact);
    a_ = hosts_[0].get();
    b_ = hosts_[1].get();
    know_by_cut_address(*a_, *b_);
    know_by_cut_address(*b_, *a_);
  }
  void TearDown() override { setns(home_.get(), CLONE_NEWNET); }

  static void know_by_cut_address(Host& host, const Host& other) {
    host.mesh.learn({other.contact.token, {ip("127.0.1.1")}, other.contact.port});
  }
  static void cut(const std::string& hook = "input") {
    const std::string command = "nft 'add table ip cut; add chain ip cut rules { type filter hook " + hook +
                                " priority 0; }; add rule ip cut rules ip daddr 127.0.1.1 drop; "
                                "add rule ip cut rules ip saddr 127.0.1.1 drop'";
    ASSERT_EQ(std::system(command.c_str()), 0);
  }
  static void heal() { ASSERT_EQ(std::system("nft delete table ip cut"), 0); }

  // Repeats a new message until it has arrived, as every user of a Transport does.
  bool passes(Host& from, Host& to, const char* name = nullptr, Channel channel = Channel::kRecord) {
    const Time start = now();
    for (++number_; now() < start + kHang;) {
      from.send(to, number_, channel);
      if (!until([&] { return std::ranges::count(to.got, number_) > 0; }, 50ms)) continue;
      if (name) RecordProperty(name, static_cast<int>((now() - start) / 1ms));
      return to.sender == from.contact.token;
    }
    return false;
  }

  Fd home_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  Host *a_ = nullptr, *b_ = nullptr;
  uint32_t number_ = 0;
};

TEST_F(Cuts, AreBridgedByARelayBothWaysAndInBothLanes) {
  ASSERT_TRUE(passes(*a_, *b_));
  a_->mesh.set_relays({1, 2, 3});
  cut();
  EXPECT_TRUE(passes(*a_, *b_, "relayed_after_ms"));
  EXPECT_TRUE(passes(*b_, *a_, "answered_after_ms"));
  EXPECT_TRUE(passes(*a_, *b_, "shard_after_ms", Channel::kShards));
}

// The stores at both ends of each leg have shards of their own, which wait behind what is relayed.
TEST_F(Cuts, ShardsThatAreRelayedShowThatTheirWaysGetOn) {
  Host& relay = *hosts_[2];
  std::set<Token> told_relay, told_receiver;
  relay.mesh.watch_slow_arrivals([&](Token from) { told_relay.insert(from); });
  b_->mesh.watch_slow_arrivals([&](Token from) { told_receiver.insert(from); });
  a_->mesh.set_relays({relay.contact.token});
  cut();
  ASSERT_TRUE(passes(*a_, *b_, nullptr, Channel::kShards));
  EXPECT_THAT(told_relay, testing::IsEmpty());
  a_->send(*b_, 1000, Channel::kShards, 20 * kKiB);
  ASSERT_TRUE(until([&] { return std::ranges::count(b_->got, 1000) > 0; }));
  EXPECT_THAT(told_relay, testing::ElementsAre(a_->contact.token));
  EXPECT_THAT(told_receiver, testing::ElementsAre(relay.contact.token));
}

// The answer to the call loses its last option, the window's scale. A MiB would then take an hour.
TEST_F(Cuts, AConnectionWhoseWindowWasDamagedAtItsStartIsReplaced) {
  ASSERT_EQ(std::system("nft 'add table ip cut; add chain ip cut rules { type filter hook input priority 0; }; "
                        "add rule ip cut rules tcp flags & (syn | ack) == syn | ack @th,296,8 set 35'"),
            0);
  ASSERT_TRUE(passes(*a_, *b_, nullptr, Channel::kShards));
  heal();
  a_->send(*b_, 1000, Channel::kShards, kMiB);
  EXPECT_TRUE(passes(*a_, *b_, "replaced_after_ms", Channel::kShards));
}

// No message is repeated here.
TEST_F(Cuts, LoseNeitherTheMessageThatFindsThemNorThoseThatFollow) {
  for (const Channel channel : {Channel::kRecord, Channel::kShards}) {
    ASSERT_TRUE(passes(*a_, *b_, nullptr, channel));
    ASSERT_TRUE(passes(*b_, *a_, nullptr, channel));
  }
  a_->mesh.set_relays({3});
  cut();
  const auto has = [&](Host& host, uint32_t number) {
    return until([&] { return std::ranges::count(host.got, number) > 0; });
  };
  a_->send(*b_, 100, Channel::kShards);
  ASSERT_TRUE(has(*b_, 100));
  // Of two that are left with a kernel, only the second would be copied once its way is found to be stuck.
  for (const uint32_t number : {101, 102}) a_->send(*b_, number), b_->send(*a_, number);
  EXPECT_TRUE(has(*b_, 101));
  EXPECT_TRUE(has(*a_, 101));
}

TEST_F(Cuts, SoAreThoseThatTheSendersOwnKernelMakes) {
  ASSERT_TRUE(passes(*a_, *b_));
  a_->mesh.set_relays({3});
  cut("output");
  EXPECT_TRUE(passes(*a_, *b_, "relayed_after_ms"));
}

// As when TCP has backed off at one end only: that end's acknowledgements still pass.
TEST_F(Cuts, OfOneEndsDataAreBridgedThoughItKeepsHearingTheOther) {
  ASSERT_TRUE(passes(*a_, *b_));
  a_->mesh.set_relays({3});
  ASSERT_EQ(std::system("nft 'add table ip cut; add chain ip cut rules { type filter hook input priority 0; }; "
                        "add rule ip cut rules ip daddr 127.0.1.1 tcp flags psh drop'"),
            0);
  ASSERT_TRUE(passes(*b_, *a_));
  b_->got.clear();
  for (const Time end = now() + kHang; std::ranges::count(b_->got, 100) == 0; run_for(20ms)) {
    ASSERT_LT(now(), end);
    a_->send(*b_, 100);
    b_->send(*a_, 100);
  }
}

TEST_F(Cuts, AreBridgedByAnotherRelayWhenOneStops) {
  a_->mesh.set_relays({3, 4});
  cut();
  for (const size_t stopped : {2, 3, 2}) {
    hosts_[stopped]->paused = true;
    EXPECT_TRUE(passes(*a_, *b_, "relayed_after_ms"));
    hosts_[stopped]->paused = false;
  }
}

TEST_F(Cuts, ThatHealLoseNothingAndLeaveNoCallsBehind) {
  ASSERT_TRUE(passes(*a_, *b_));
  const ptrdiff_t before = open_descriptors();
  cut();
  for (uint32_t number = 100; number < 135; ++number) a_->send(*b_, number), run_for(100ms);
  heal();
  EXPECT_TRUE(passes(*a_, *b_, "flows_after_ms"));
  EXPECT_TRUE(until([&] { return std::ranges::count_if(b_->got, [](uint32_t each) { return each >= 100; }) == 35; }));
  EXPECT_TRUE(until([&] { return open_descriptors() == before; }));
}

TEST_F(Cuts, OfOneAddressLeaveTheOther) {
  a_->mesh.learn({b_->contact.token, {ip("127.0.1.1"), ip("127.0.0.1")}, b_->contact.port});
  ASSERT_TRUE(passes(*a_, *b_));
  cut();
  EXPECT_TRUE(passes(*a_, *b_, "flows_after_ms"));
  EXPECT_TRUE(passes(*b_, *a_, "answered_after_ms"));
  EXPECT_TRUE(passes(*a_, *b_, "shard_after_ms", Channel::kShards));
}

TEST_F(Cuts, AFullLinkIsNoneAndLosesNothing) {
  ASSERT_EQ(std::system("ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 4mbit burst 8k limit 16k"), 0);
  for (uint32_t number = 0; number < 16; ++number) a_->send(*b_, number, Channel::kShards, 100 * kKiB);
  ASSERT_TRUE(gets(*b_, 16));
  EXPECT_EQ(std::set(b_->got.begin(), b_->got.end()).size(), 16);
}

using OwnNetwork = Cuts;

TEST_F(OwnNetwork, AMeshListensOnIPv6AndWithinItsPorts) {
  settings_.ports = {9000, 9001};
  Host &a = add("::1"), &b = add("::1");
  EXPECT_EQ(a.contact.port + b.contact.port, 9000 + 9001);
  a.mesh.learn(b.contact);
  EXPECT_TRUE(passes(a, b));
  EXPECT_THROW(add("::1"), Error);
}

}  // namespace
}  // namespace halyard::launcher::mesh
