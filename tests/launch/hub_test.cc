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

  void join_while_the_last_never_calls(int seconds) {
    options_.restarts = 1;
    settings_.failure_timeout = 2s;
    for (HostIndex host = 0; host + 1 < hosts_; ++host)
      tell(host, Join{4096, hosts_, host, Token{100} + host, 55, 1, 0, settings_.failure_timeout.count()});
    keep_joining(seconds);
  }
  void keep_joining(int seconds) {
    for (; seconds > 0; --seconds, pass(1s))
      for (HostIndex host = 0; host + 1 < hosts_; ++host) tell(host, Starting{Starting::Phase::kJoining});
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

TEST_F(HubTest, NoJobBeginsWhileAHostHoldsBack) {
  join(0, 0);
  tell(1, Join{.ranks = 4096, .hosts = 3, .host = 1, .token = 101, .holds_back = 1});
  join(2, 2);
  pass(5s);
  tell(0, Ping{});
  EXPECT_THAT(heard<Begin>(0), IsEmpty());
  EXPECT_EQ(heard<HubStatus>(0).back().held_back_by, 1U);
  join(1, 1);
  EXPECT_THAT(heard<Begin>(0), SizeIs(1));
}

TEST_F(HubTest, AFullSetHasThoseThatCameBeforeTheRunningJobCalledAndSaysHowLongItTook) {
  join(0, 0);
  join(1, 1);
  join(7, 1, 55, 4);
  pass(3s);
  EXPECT_THAT(heard<FullSet>(0), IsEmpty());
  join(2, 2);
  EXPECT_EQ(Duration(heard<FullSet>(0).at(0).spread), 3s);
}

TEST_F(HubTest, ButNotTheFirstHostsOfAJobThatAnotherHubBegan) {
  join(0, 0);
  join(1, 1);
  for (HostIndex host : {2, 1, 0}) join(host, host, 55);
  join(7, 2);
  EXPECT_THAT(heard<FullSet>(7), IsEmpty());
}

TEST_F(HubTest, PartsAreJoinedInTheOrderOfTheHosts) {
  begin();
  for (const uint8_t host : {2, 0, 1}) tell(host, Gather{Topic::kPmi, 0, {std::byte{host}}});
  EXPECT_THAT(heard<Gather>(1).at(0).bytes, ElementsAre(std::byte{0}, std::byte{1}, std::byte{2}));
}

// Another hub, which never had the lost host's part, may join the same two with its spare's.
TEST_F(HubTest, ALostHostsEndpointsAreNotJoinedWithThoseThatWereGivenAfterItsTakeover) {
  begin();
  tell(2, Gather{Topic::kEndpoints, 0, {std::byte{2}}, 0, 1});
  for (const uint8_t host : {0, 1}) tell(host, Gather{Topic::kEndpoints, 0, {std::byte{host}}, 0, 5});
  EXPECT_THAT(heard<Gather>(0), IsEmpty());
  tell(2, Gather{Topic::kEndpoints, 0, {std::byte{9}}, 0, 5});
  EXPECT_THAT(heard<Gather>(0).at(0).bytes, ElementsAre(std::byte{0}, std::byte{1}, std::byte{9}));
}

TEST_F(HubTest, ATableThatATakeoverHasOvertakenIsGatheredAgain) {
  begin();
  for (const placement::Version handover : {1, 5})
    for (const uint8_t host : {0, 1, 2}) tell(host, Gather{Topic::kEndpoints, 0, {std::byte{host}}, 0, handover});
  ASSERT_THAT(heard<Gather>(0), SizeIs(2));
  EXPECT_EQ(heard<Gather>(0).back().handover, 5);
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

TEST_F(HubTest, PassesOnASignalThatAVerdictHasOutrun) {
  begin();
  tell(1, End{{.firsthand = false, .rank = 4000}});
  tell(2, End{{.exit_status = 143}});
  EXPECT_EQ(heard<End>(1).back().ending.exit_status, 143);
}

TEST_F(HubTest, PassesOnNoSignalThatCameAfterAFailure) {
  begin();
  tell(1, End{{.firsthand = false, .rank = 4000}});
  tell(1, End{{.firsthand = false, .exit_status = 143}});
  tell(2, End{{.rank = 4000, .exit_status = 3}});
  tell(0, End{{.exit_status = 143}});
  EXPECT_EQ(heard<End>(1).back().ending.exit_status, 3);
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

TEST_F(HubTest, ASpareHearsOfTheEndFromTheOnlyHostThatHasCalledItsHub) {
  join(1, 1, 55, 4);
  join(20, kNoHost);
  tell(1, Done{});
  EXPECT_THAT(heard<Done>(20), IsEmpty());
  tell(1, Leaving{1, "a loss"});
  hub_.hang_up(1);
  ASSERT_THAT(heard<Done>(20), SizeIs(1));
  EXPECT_EQ(heard<Done>(20)[0].loss, "a loss");
}

TEST_F(HubTest, ButNotFromOneThatLeavesEarlyNorFromAnotherSpare) {
  join(1, 1, 55, 4);
  join(20, kNoHost);
  join(21, kNoHost);
  tell(21, Leaving{1, ""});
  tell(1, Leaving{});
  EXPECT_THAT(heard<Done>(20), IsEmpty());
}

TEST_F(HubTest, ALatecomerHearsOfTheEndOnceItHasBeenSentThePlacement) {
  begin();
  join(7, 1);
  join(8, 2);
  tell(0, Routed{107, 100, 1, placement::Envelope{5, placement::Snapshot{}}});
  for (const ConnectionId host : {0, 1, 2}) tell(host, Done{});
  EXPECT_THAT(heard<Done>(7), SizeIs(1));
  EXPECT_THAT(heard<Done>(8), IsEmpty());
}

TEST_F(HubTest, ASpareThatHasOutlivedItsJobDoesNotKeepTheNextFromStarting) {
  join(20, kNoHost, 77);
  EXPECT_NE(begin(), 77);
  EXPECT_FALSE(hub_.in_session(20));
}

TEST_F(HubTest, HostsThatReturnTogetherLeaveARunningJobTimeToCall) {
  options_.restarts = 1;
  for (HostIndex host = 0; host < hosts_; ++host) join(host, host);
  pass(Hub::kTick);
  join(12, 2, 77, 4);
  pass(10s);
  EXPECT_THAT(heard<Begin>(0), IsEmpty());
}

TEST_F(HubTest, AJobIsEndedIfMostHostsOfAnEarlierOneCallAfterItHasBegun) {
  const SessionId earlier = begin() + 2;
  join(11, 1, earlier, 4);
  join(11, 1, earlier, 4);
  EXPECT_THAT(heard<End>(0), IsEmpty());
  join(12, 2, earlier, 4);
  EXPECT_THAT(heard<End>(0), SizeIs(1));
  EXPECT_THAT(heard<End>(11), IsEmpty());
}

TEST_F(HubTest, OrIfOneCallsThatHasMostOfThatJobsRanksAsGuests) {
  tell(11, Join{.ranks = 4096,
                .hosts = hosts_,
                .host = 1,
                .token = 111,
                .session = begin() + 2,
                .version = 4,
                .guests = 2000});
  EXPECT_THAT(heard<End>(0), SizeIs(1));
}

TEST_F(HubTest, AHostThatIsLostBeforeItHasGivenItsAddressIsInTheFirstPlacementThoughAnotherHubBeganTheJob) {
  const SessionId session = begin();
  for (HostIndex host = 0; host < hosts_; ++host) hub_.hang_up(host);
  options_.restarts = 1;
  for (HostIndex host = 0; host < hosts_; ++host) join(host, host);
  for (HostIndex host = 0; host < 2; ++host) {
    join(host, host, session);
    tell(host, Gather{Topic::kLaunchers});
  }
  pass(30s);
  EXPECT_EQ(heard<Gather>(1).at(0).bytes, launchers_part({102}, std::nullopt));
}

TEST_F(HubTest, SoIsOneThatNeverCalledThisHubAndAHostThatMissedTheBeginningIsToldOfIt) {
  options_.restarts = 1;
  join(1, 1);
  join(0, 0, 77);
  tell(0, Gather{Topic::kLaunchers});
  tell(0, Begin{77, {100, 101, 102}});
  ASSERT_THAT(heard<Begin>(1), SizeIs(1));
  join(1, 1, 77);
  tell(1, Gather{Topic::kLaunchers});
  pass(30s);
  EXPECT_EQ(heard<Gather>(1).at(0).bytes, launchers_part({102}, std::nullopt));
}

TEST_F(HubTest, AHostWhoseRanksHaveJoinedIsWatchedOnlyWhileAnothersAreWaitingToHearTheirObservers) {
  settings_.failure_timeout = 2s;
  for (HostIndex host = 0; host < hosts_; ++host)
    tell(host, Join{4096, hosts_, host, Token{100} + host, 77, 1, 0, 2'000'000'000});
  pass(10s);
  EXPECT_THAT(heard<Ping>(2), IsEmpty());
  for (int second = 0; second < 5; ++second) {
    tell(0, Starting{Starting::Phase::kJoining});
    tell(1, Ping{});
    pass(1s);
  }
  EXPECT_THAT(heard<Ping>(2), SizeIs(1));
  EXPECT_THAT(heard<Lost>(0).at(0).starting, ElementsAre(2));
}

TEST_F(HubTest, ANewHubNamesAHostThatNeverCallsItWhileTheOthersRanksWaitToHearItsOwn) {
  join_while_the_last_never_calls(8);
  EXPECT_THAT(heard<Lost>(0), IsEmpty());
  keep_joining(3);
  ASSERT_THAT(heard<Lost>(0), SizeIs(1));
  EXPECT_THAT(heard<Lost>(0)[0].starting, ElementsAre(2));
}

TEST_F(HubTest, AHostThatWasCutOffFromAnEarlierJobDoesNotKeepTheNextFromStarting) {
  join(0, 0);
  join(1, 1);
  tell(12, Join{4096, hosts_, 2, 112, 77, 1, 0, 0, true});
  route(0, placement::kAnyHolder);
  pass(10s);
  EXPECT_THAT(heard<Routed>(12), IsEmpty());
  join(2, 2);
  pass(1s);
  EXPECT_THAT(heard<Begin>(0), SizeIs(1));
  EXPECT_THAT(heard<Refusal>(12), SizeIs(1));
}

TEST_F(HubTest, ASpareThatServesTheHubDoesNotJudgeTheNextJobByItsOwnJobsPlacement) {
  const placement::Placement placement(options_, 6, {.holders = {{200}, {201}, {202}}});
  self_.token = 120;
  self_.placement = &placement;
  join(20, kNoHost, 77);
  begin();
  EXPECT_TRUE(hub_.has_slot(0) && hub_.has_slot(1) && hub_.has_slot(2));
}

TEST_F(HubTest, AnIndexThatHasRanksAndNoHolderIsALoss) {
  begin();
  const placement::Placement placement(options_, 6, {.holders = {{100}, {101}, {}}});
  self_.placement = &placement;
  tell(0, Done{});
  tell(1, Done{});
  EXPECT_THAT(heard<Done>(0).at(0).loss, testing::HasSubstr("lost host 2"));
}

TEST_F(HubTest, AHostThatWasLostAndReportsAtOnceOnItsReturnIsNoLoss) {
  const SessionId session = begin();
  hub_.hang_up(2);
  pass(2s);
  join(2, 2, session);
  for (HostIndex host = 0; host < hosts_; ++host) tell(host, Done{});
  EXPECT_THAT(heard<Lost>(0).back().hosts, IsEmpty());
  EXPECT_THAT(heard<Done>(0).at(0).loss, IsEmpty());
}

TEST_F(HubTest, ALateJoinOnAConnectionThatWasGivenUpDoesNotDisplaceTheNewOne) {
  const SessionId session = begin();
  tell(12, Join{4096, hosts_, 2, 102, session, 5});
  join(2, 2, session, 5);
  hub_.hang_up(2);
  EXPECT_TRUE(hub_.has_slot(12));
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

TEST_F(LargeHubTest, ANewHubNamesAHostThatNeverCallsItButGivesItAsLongAsOneThatHasCalled) {
  join_while_the_last_never_calls(30);
  for (const Lost& lost : heard<Lost>(0)) EXPECT_THAT(lost.starting, IsEmpty());
  keep_joining(5);
  ASSERT_THAT(heard<Lost>(0), testing::Not(IsEmpty()));
  EXPECT_THAT(heard<Lost>(0).back().starting, ElementsAre(999)) << "nobody will replace it";
}

TEST_F(LargeHubTest, SoItDoesThoughTheRanksStopWaitingForStragglersMeanwhile) {
  join_while_the_last_never_calls(10);
  for (HostIndex host = 0; host < 999; ++host) tell(host, Starting{Starting::Phase::kOver});
  pass(25s);
  ASSERT_THAT(heard<Lost>(0), testing::Not(IsEmpty()));
  EXPECT_THAT(heard<Lost>(0).back().starting, ElementsAre(999));
}

TEST_F(LargeHubTest, ButNotOneThatCallsLate) {
  join_while_the_last_never_calls(30);
  tell(999, Join{4096, hosts_, 999, 1099, 55, 1, 0, settings_.failure_timeout.count()});
  keep_joining(10);
  for (const Lost& lost : heard<Lost>(0)) EXPECT_THAT(lost.starting, IsEmpty());
}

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
