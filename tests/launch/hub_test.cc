#include "launcher/rendezvous/hub.h"

#include <gmock/gmock.h>

#include "base/error.h"

namespace halyard::launcher::rendezvous {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

// Caller N is host N unless a test says otherwise.
class HubTest : public testing::Test {
 protected:
  explicit HubTest(HostIndex hosts = 3) : hosts_(hosts), options_{.ranks = 4096, .hosts = hosts} {}

  void tell(ConnectionId caller, Message message) { hub_.handle(caller, std::move(message)); }
  void join(ConnectionId caller, HostIndex host, SessionId session = 0, placement::Version version = 0) {
    tell(caller, Join{4096, hosts_, host, 100 + caller, session, version});
  }
  void route(ConnectionId caller, Token to) { tell(caller, Routed{to, 100 + caller, 1, WantJob{}}); }

  SessionId begin() {
    for (HostIndex host = 0; host < hosts_; ++host) join(host, host);
    const SessionId session = heard<Begin>(0).at(0).session;
    for (HostIndex host = 0; host < hosts_; ++host) join(host, host, session, 5);
    return session;
  }

  void pass(Duration time) {
    for (int tick = 0; tick < time / Hub::kTick; ++tick) hub_.tick();
  }

  template <typename Kind>
  std::vector<Kind> heard(ConnectionId caller) {
    std::ranges::move(hub_.take_deliveries(), std::back_inserter(sent_));
    std::vector<Kind> found;
    for (const Delivery& delivery : sent_)
      if (std::holds_alternative<Kind>(delivery.message) && std::ranges::count(delivery.to, caller))
        found.push_back(std::get<Kind>(delivery.message));
    return found;
  }

  HostIndex hosts_;
  JobOptions options_;
  Settings settings_;
  Self self_{options_, settings_, 100, 0};
  Hub hub_{self_};
  std::vector<Delivery> sent_;
};

TEST_F(HubTest, AHostThatLeavesBeforeTheJobBeginsIsMissingAgain) {
  join(0, 0);
  join(1, 1);
  hub_.hang_up(1);
  join(2, 2);
  EXPECT_THAT(heard<Begin>(0), IsEmpty());
  tell(0, Ping{});
  EXPECT_THAT(heard<HubStatus>(0).back().first_missing, ElementsAre(1));
}

TEST_F(HubTest, PartsAreJoinedInTheOrderOfTheHosts) {
  begin();
  for (const uint8_t host : {2, 0, 1}) tell(host, Gather{Topic::kPmi, 0, {std::byte{host}}});
  EXPECT_THAT(heard<Gather>(1).at(0).bytes, ElementsAre(std::byte{0}, std::byte{1}, std::byte{2}));
}

TEST_F(HubTest, AMessageForEverySpareGoesToNoHolder) {
  begin();
  join(3, kNoHost);
  route(0, placement::kEverySpare);
  EXPECT_THAT(heard<Routed>(3), SizeIs(1));
  EXPECT_THAT(heard<Routed>(1), IsEmpty());
}

TEST_F(HubTest, SaysWhenEveryHostThatIsStillThereHasHeardOfTheEnd) {
  begin();
  tell(2, End{{.kind = Ending::Kind::kAbort}});
  tell(2, Heard{});
  tell(0, Heard{});
  EXPECT_THAT(heard<Heard>(2), IsEmpty());
  hub_.hang_up(1);
  EXPECT_THAT(heard<Heard>(2), SizeIs(1));
}

TEST_F(HubTest, OneSurvivorKeepsNewLaunchersFromStartingASecondJob) {
  join(0, 0);
  join(1, 1);
  join(12, 2, 77);
  join(2, 2);
  EXPECT_THAT(heard<Begin>(0), IsEmpty());
  route(2, placement::kAnyHolder);
  EXPECT_THAT(heard<Routed>(12), SizeIs(1));

  hub_.hang_up(12);
  EXPECT_THAT(heard<Begin>(0), SizeIs(1));
}

TEST_F(HubTest, ASecondClaimToAnIndexIsFinallyRefusedOnlyOnceARunningJobWouldHaveCalled) {
  join(0, 0);
  join(11, 0);
  EXPECT_FALSE(heard<Refusal>(11).at(0).final);
  for (Duration passed{}; passed < 10s; passed += Hub::kTick) hub_.tick();
  join(12, 0);
  EXPECT_TRUE(heard<Refusal>(12).at(0).final);
}

TEST_F(HubTest, ALauncherOfAnEarlierJobCannotEndThisOne) {
  join(11, 1, begin() + 2);
  tell(11, End{});
  EXPECT_FALSE(heard<Refusal>(11).at(0).final);
  EXPECT_THAT(heard<End>(0), IsEmpty());
  EXPECT_TRUE(hub_.has_slot(1));
}

TEST_F(HubTest, TheLauncherWithTheLaterPlacementKeepsTheSlotWhicheverCallsFirst) {
  const SessionId session = begin();
  join(11, 1, session, 6);
  join(12, 2, session, 4);
  EXPECT_TRUE(hub_.has_slot(11) && hub_.has_slot(2));
  tell(1, End{});
  tell(12, End{});
  EXPECT_THAT(heard<End>(0), IsEmpty());
}

TEST_F(HubTest, AHostWhoseIndexHasNoHolderCannotEndTheJobAndIsNotWaitedFor) {
  begin();
  const placement::Placement placement(options_, 6, {.holders = {{100}, {101}, {}}});
  self_.placement = &placement;
  tell(2, End{});
  tell(0, Done{});
  tell(1, Done{});
  EXPECT_THAT(heard<End>(0), IsEmpty());
  EXPECT_THAT(heard<Done>(2), SizeIs(1));
}

TEST_F(HubTest, ASpareHearsHowTheJobEndsWhetherItCameBeforeOrDuringItButNotAfter) {
  join(20, kNoHost);
  begin();
  join(21, kNoHost);
  tell(1, End{});
  join(22, kNoHost);
  EXPECT_THAT(heard<End>(20), SizeIs(1));
  EXPECT_THAT(heard<End>(21), SizeIs(1));
  EXPECT_THAT(heard<End>(22), IsEmpty());
}

TEST_F(HubTest, ASpareThatHasOutlivedItsJobDoesNotKeepTheNextFromStarting) {
  join(20, kNoHost, 77);
  EXPECT_NE(begin(), 77);
  EXPECT_FALSE(hub_.in_session(20));
}

TEST_F(HubTest, AHostIsLostOnlyUntilItCallsAgain) {
  const SessionId session = begin();
  hub_.hang_up(2);
  pass(1s);
  EXPECT_THAT(heard<Lost>(0), IsEmpty());
  pass(1s);
  EXPECT_THAT(heard<Lost>(0).at(0).hosts, ElementsAre(2));
  join(2, 2, session);
  pass(1s);
  EXPECT_THAT(heard<Lost>(0).at(1).hosts, IsEmpty());
}

class LargeHubTest : public HubTest {
 protected:
  LargeHubTest() : HubTest(1000) {}
};

TEST_F(LargeHubTest, NewsThatEveryHostHasIsNotSentAMillionTimes) {
  begin();
  for (Rank host = 0; host < 1000; ++host) {
    tell(host, Gather{Topic::kEndpoints, 0, Bytes(160)});
    tell(host, Absence{Topic::kEndpoints, 1, host});
    tell(host, End{{.rank = host}});
    tell(host, Done{});
  }
  EXPECT_THAT(heard<Done>(999), SizeIs(1));
  size_t messages = 0;
  for (const Delivery& delivery : sent_) messages += delivery.to.size();
  EXPECT_LT(messages, 20 * 1000);
}

TEST(Message, IsTakenOnlyOnceItIsWhole) {
  const Bytes bytes = encode(End{{.rank = 7, .exit_status = 3, .text = "why"}});
  for (size_t size = 0; size < bytes.size(); ++size) {
    ByteView part(bytes.data(), size);
    EXPECT_FALSE(decode(part));
    EXPECT_EQ(part.size(), size);
  }
  ByteView whole = bytes;
  EXPECT_EQ(std::get<End>(decode(whole).value_or(End{})).ending.text, "why");
  EXPECT_TRUE(whole.empty());
}

TEST(Message, CannotClaimMoreThanItHolds) {
  Bytes bytes = encode(Lost{{1, 2}});
  bytes[8] = std::byte{0xff};  // the top of the count
  ByteView view = bytes;
  EXPECT_THROW(decode(view), Error);
}

TEST(Blocks, EveryRankLiesInItsHostsBlock) {
  for (Rank ranks = 1; ranks < 40; ++ranks) {
    for (Rank hosts = 1; hosts <= ranks; ++hosts) {
      const JobOptions options{.ranks = ranks, .hosts = static_cast<HostIndex>(hosts)};
      for (Rank rank = 0; rank < ranks; ++rank) EXPECT_TRUE(options.block_of(options.host_of(rank)).holds(rank));
      EXPECT_EQ(options.block_of(hosts - 1).end(), ranks);
    }
  }
}

}  // namespace
}  // namespace halyard::launcher::rendezvous
