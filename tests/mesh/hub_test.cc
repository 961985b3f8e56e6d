#include "launcher/mesh/hub.h"

#include <gmock/gmock.h>

#include "launcher/core/blocks.h"
#include "path/interfaces.h"

namespace halyard::launcher::mesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Connection N is the launcher with token 100 + N.
class Hubs : public testing::Test {
 protected:
  static constexpr Fit kFit{.ranks = 3, .hosts = 3, .failure_timeout = 2s};

  static Join join_of(ConnectionId id, HostIndex index) { return {kFit, {{.token = 100 + id}, index}}; }
  static Join member_of(ConnectionId id, Membership membership) {
    Join join = join_of(id, kNoHost);
    join.membership = std::move(membership);
    return join;
  }
  void say(ConnectionId id, const Message& message) {
    hub_.handle(id, message);
    collect();
  }
  void collect() {
    for (const Delivery& delivery : hub_.poll())
      for (const ConnectionId id : delivery.to) heard_[id].push_back(delivery.message);
  }
  void come_all() {
    for (HostIndex index = 0; index < 3; ++index) say(index, join_of(index, index));
  }
  void pledge(std::initializer_list<ConnectionId> ids) {
    for (const ConnectionId id : ids) say(id, Pledge{latest<Proposal>(id).value().number});
  }
  void wait(Duration span, std::initializer_list<ConnectionId> pinging) {
    for (; span > 0s; span -= Hub::kTick) {
      hub_.tick();
      for (const ConnectionId id : pinging) say(id, Ping{});
    }
  }
  template <typename Body>
  std::optional<Body> latest(ConnectionId id) {
    std::optional<Body> found;
    for (const Message& message : heard_[id])
      if (const Body* body = std::get_if<Body>(&message)) found = *body;
    return found;
  }
  JobId proposed() { return latest<Proposal>(0).value_or(Proposal{}).job; }

  Hub hub_{kFit, join_of(0, 0).applicant};
  std::map<ConnectionId, std::vector<Message>> heard_;
};

TEST_F(Hubs, FoundOnlyWhenAllHavePledged) {
  come_all();
  const JobId job = proposed();
  pledge({0, 2});
  EXPECT_FALSE(latest<Roster>(0));
  pledge({1});
  for (const ConnectionId id : {0, 1, 2}) EXPECT_EQ(latest<Roster>(id).value().job(), job);
}

TEST_F(Hubs, MissAHostThatHasLeftAndCountNoPledgeFromBeforeThat) {
  come_all();
  pledge({0, 2});
  hub_.hang_up(1);
  collect();
  EXPECT_EQ(proposed(), 0);
  EXPECT_THAT(latest<HubStatus>(0).value().first_missing, ElementsAre(1));
  say(3, join_of(1, 1));
  pledge({3});
  EXPECT_FALSE(latest<Roster>(0));
  pledge({0, 2});
  EXPECT_TRUE(latest<Roster>(3));
}

TEST_F(Hubs, GiveTheRosterAgainToAFounderThatMissedItThoughItsOldCallSpeaksLast) {
  come_all();
  pledge({0, 1, 2});
  hub_.handle(3, join_of(2, 2));
  hub_.handle(2, join_of(2, 2));
  hub_.hang_up(2);
  say(4, join_of(4, 2));
  EXPECT_TRUE(latest<Roster>(3));
  EXPECT_FALSE(latest<Roster>(4));
}

TEST_F(Hubs, ProposeNothingWhileAHostSuspectsAnEarlierJobOrKnowsOfOneFromAnotherHub) {
  come_all();
  Join join = join_of(1, 1);
  join.suspects_earlier_job = true;
  say(1, join);
  EXPECT_EQ(proposed(), 0);
  EXPECT_EQ(latest<HubStatus>(0).value().held_back_by, 1);
  std::swap(join.suspects_earlier_job, join.knows_running_job);
  say(1, join);
  EXPECT_EQ(proposed(), 0);
}

TEST_F(Hubs, OverruleASuspicionOnceHalfOfThatJobsLastKeepersAreKnownToHaveEnded) {
  come_all();
  Join join = join_of(1, 1);
  join.suspects_earlier_job = true;
  join.suspected_job = 5;
  join.ended_keepers = {{.job = 5, .token = 1, .keepers = {1, 7, 8}}};
  say(1, join);
  const auto come_after = [&](ConnectionId id, const EndedKeeper& ended) {
    Join spare = join_of(id, kNoHost);
    spare.ended_keepers = {ended};
    say(id, spare);
    return proposed();
  };
  EXPECT_EQ(come_after(3, {5, 7, {7, 8, 9}}), 0) << "those two did not end as keepers of one set";
  EXPECT_EQ(come_after(4, {5, 7, {7, 8, 9}}), 0) << "one keeper counts twice";
  EXPECT_EQ(come_after(6, {6, 8, {7, 8, 9}}), 0) << "it was of another job";
  EXPECT_EQ(come_after(7, {5, 4, {7, 8, 9}}), 0) << "it was no keeper";
  EXPECT_NE(come_after(8, {5, 8, {7, 8, 9}}), 0);
}

TEST_F(Hubs, LeaveAJobWithRestartsTimeToCall) {
  Join join = join_of(1, 1);
  join.applicant.restarts = 1;
  come_all();
  say(1, join);
  wait(250ms, {0});
  EXPECT_EQ(proposed(), 0);
  wait(250ms, {0});
  EXPECT_NE(proposed(), 0);
}

TEST_F(Hubs, FoundNothingWhileOneMemberCallsUnlessItIsCutOffOrFallsSilent) {
  say(9, member_of(9, {.job = 5, .keepers = {{.token = 108}}}));
  come_all();
  EXPECT_EQ(proposed(), 0);
  EXPECT_EQ(latest<Running>(2).value().members.size(), 2);
  say(9, member_of(9, {.job = 5, .cut_off = true}));
  EXPECT_NE(proposed(), 0);
  EXPECT_EQ(latest<Running>(2).value().job, 0);
  say(9, member_of(9, {.job = 5}));
  EXPECT_EQ(proposed(), 0);
  wait(11s, {0, 1, 2});
  EXPECT_NE(proposed(), 0);
}

TEST_F(Hubs, ShowAJobThatIsCutOffToOneOfItsKeepersThatMissedTheRoster) {
  say(9, member_of(9, {.job = 5, .keepers = {{.token = 102}, {.token = 108}, {.token = 109}}, .cut_off = true}));
  say(1, join_of(1, 1));
  EXPECT_FALSE(latest<Running>(1));
  say(2, join_of(2, 2));
  EXPECT_EQ(latest<Running>(2).value_or(Running{}).job, 5);
}

TEST_F(Hubs, RefuseASecondClaimForGoodOnlyOnceARunningJobWouldHaveCalledAndIfTheFirstIsAlive) {
  say(1, join_of(1, 1));
  say(2, join_of(2, 1));
  EXPECT_FALSE(latest<Refusal>(2).value().final);
  wait(10s, {1});
  say(3, join_of(2, 1));
  EXPECT_TRUE(latest<Refusal>(3).value().final);
  EXPECT_THAT(latest<Refusal>(3).value().reason, HasSubstr("also started with --host-index 1"));
  wait(3s, {});
  say(4, join_of(2, 1));
  EXPECT_FALSE(latest<Refusal>(4).value().final);
}

TEST_F(Hubs, LetAnotherCommandTryAgainOnlyIfAJobIsThere) {
  Join other = join_of(1, 1);
  other.fit.work = 1;
  say(1, other);
  EXPECT_TRUE(latest<Refusal>(1).value().final);
  say(9, member_of(9, {.job = 5}));
  say(10, other);
  EXPECT_FALSE(latest<Refusal>(10).value().final);
}

TEST_F(Hubs, RefuseTheirOwnLauncherIfARunningJobHasAnotherTimeout) {
  say(0, join_of(0, 0));
  Join member = member_of(9, {.job = 5});
  member.fit.failure_timeout = 9s;
  say(9, member);
  EXPECT_TRUE(latest<Refusal>(0).value().final);
  EXPECT_FALSE(latest<Refusal>(9).value().final);
}

TEST_F(Hubs, RefuseAHostWhoseLeasesWouldHaveAnotherLength) {
  say(0, join_of(0, 0));
  Join other = join_of(1, 1);
  other.fit.rejoin_timeout = 9s;
  say(1, other);
  EXPECT_NE(latest<Refusal>(1).value().reason.find("HALYARD_REJOIN_TIMEOUT"), std::string::npos);
}

TEST_F(Hubs, LetNoSpareOrLauncherOfAnEarlierJobEndThoseThatWait) {
  say(0, join_of(0, 0));
  say(8, join_of(8, kNoHost));
  say(8, Ended{});
  for (const JobId job : {0, 5}) say(9, member_of(9, {.job = 5})), say(9, Ended{job});
  EXPECT_FALSE(latest<Ended>(0));
}

TEST_F(Hubs, EndAJobOnlyIfMostKeepersOfAnEarlierOneCall) {
  const Membership earlier{.job = 5, .keepers = {{.token = 107}, {.token = 108}, {.token = 109}}, .has_moved = true};
  say(0, member_of(0, {.job = 6}));
  say(8, member_of(8, earlier));
  say(0, Ping{});
  EXPECT_FALSE(latest<Superseded>(0));
  say(9, member_of(9, earlier));
  wait(1s, {0, 8, 9});
  EXPECT_TRUE(latest<Superseded>(0));
  EXPECT_FALSE(latest<Superseded>(8));
}

TEST(Message, CannotClaimMoreThanItHolds) {
  Bytes bytes = encoding::encode(Message(Roster{{Applicant{}}}));
  bytes[4] = std::byte{0x7f};
  EXPECT_THROW(encoding::decode<Message>(bytes), Error);
}

TEST(Blocks, EveryRankLiesInOneHostsBlock) {
  for (Rank ranks = 1; ranks < 40; ++ranks) {
    for (HostIndex hosts = 1; std::cmp_less_equal(hosts, ranks); ++hosts) {
      Rank next = 0;
      for (HostIndex host = 0; host < hosts; ++host) {
        const RankRange block = block_of(host, ranks, hosts);
        ASSERT_EQ(std::exchange(next, block.end()), block.first);
      }
      ASSERT_EQ(next, ranks);
    }
  }
}

class ShortStarts : public Hubs {
 protected:
  ShortStarts() { hub_ = Hub(kFit, join_of(0, 0).applicant, {.first_keepers = {0, 1, 2}}); }

  static Join join_of(ConnectionId id, HostIndex index) {
    Join join = Hubs::join_of(id, index);
    join.allows_missing = true;
    return join;
  }
  static Join impatient(ConnectionId id, HostIndex index) {
    Join join = join_of(id, index);
    join.applicant.restarts = 1;
    join.is_impatient = true;
    return join;
  }
  // Hosts 0 and 1, and a spare.
  bool is_proposed_with(const Join& second, const Join& third = join_of(2, kNoHost)) {
    say(0, impatient(0, 0)), say(1, second), say(2, third);
    wait(11s, {0, 1, 2});
    return proposed() != 0;
  }
};

TEST_F(ShortStarts, WaitToHearOfARunningJobAndThenFillTheGapWithAnAbsentHost) {
  say(0, impatient(0, 0)), say(1, join_of(1, 1)), say(2, join_of(2, kNoHost));
  wait(9s, {0, 1, 2});
  EXPECT_EQ(proposed(), 0);
  wait(2s, {0, 1, 2});
  pledge({0, 1});
  EXPECT_EQ(latest<Roster>(1).value().founders.at(2).contact.token, absent_host(2));
  EXPECT_EQ(latest<Running>(2).value().members.size(), 2);
}

TEST_F(ShortStarts, NeedAMajorityHoweverManySparesThereAre) { EXPECT_FALSE(is_proposed_with(join_of(1, kNoHost))); }

TEST_F(ShortStarts, MustBeAskedForOnEveryHost) {
  EXPECT_FALSE(is_proposed_with(Hubs::join_of(1, 1)));
  EXPECT_THAT(latest<HubStatus>(0).value().obstacle, HasSubstr("host 2 did not turn up; to start all the same"));
}

TEST_F(ShortStarts, ButNotOnLoopback) {
  Join host = Hubs::join_of(1, 1);
  host.applicant.contact.addresses = {loopback_address()};
  EXPECT_TRUE(is_proposed_with(host, Hubs::join_of(2, kNoHost)));
}

TEST_F(ShortStarts, NeedASpareThatStillAnswers) {
  say(0, impatient(0, 0)), say(1, join_of(1, 1)), say(2, join_of(2, kNoHost));
  wait(11s, {0, 1});
  EXPECT_EQ(proposed(), 0);
}

TEST_F(ShortStarts, NeedMostOfTheFirstKeepers) {
  hub_ = Hub(kFit, join_of(0, 0).applicant, {.first_keepers = {0, 2}});
  EXPECT_FALSE(is_proposed_with(join_of(1, 1)));
}

TEST_F(ShortStarts, AreNotMadeBesideAnyRemainsOfAJob) {
  hub_ = Hub(kFit, join_of(0, 0).applicant, {.first_keepers = {0, 1, 2}, .is_pool = true});
  EXPECT_FALSE(is_proposed_with(join_of(1, 1), member_of(2, {.job = 9, .cut_off = true})));
}

TEST_F(ShortStarts, NorAfterAnEarlierJobUntilMostOfItsLastKeepersAreKnownToHaveEnded) {
  Join host = join_of(1, 1), spare = join_of(2, kNoHost);
  host.suspected_job = 9;
  host.ended_keepers = {{9, 51, {50, 51, 52}}};
  EXPECT_FALSE(is_proposed_with(host));
  EXPECT_THAT(latest<HubStatus>(0).value().obstacle, HasSubstr("host 1 was in an earlier one"));
  spare.ended_keepers = {{9, 52, {50, 51, 52}}};
  EXPECT_TRUE(is_proposed_with(host, spare));
}

}  // namespace
}  // namespace halyard::launcher::mesh
