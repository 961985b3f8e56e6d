#include "launcher/record/duties.h"

#include <gtest/gtest.h>

namespace halyard::launcher::record {
namespace {

class HostDuties : public testing::Test {
 protected:
  using Order = Duties::Order;
  static constexpr Token kSelf = 7;

  Order review() { return duties_.review(record_, facts_); }
  void start() {
    ASSERT_EQ(review(), Order::kStart);
    facts_.has_processes = true;
    ASSERT_EQ(review(), Order::kNone);
  }

  const std::array<Applicant, 2> founders_{{{.contact = {kSelf}, .restarts = 1}, {.contact = {8}}}};
  Record record_ = found_job(1, 2, founders_);
  World& world_ = record_.worlds.at(0);
  Duties duties_{kSelf, 0};
  Duties::Facts facts_{.has_lease = true};
};

TEST_F(HostDuties, AnIncarnationIsStartedOnceAndOnlyWithALease) {
  facts_.has_lease = false;
  EXPECT_EQ(review(), Order::kNone);
  facts_.has_lease = true;
  start();
  facts_.has_processes = false;
  EXPECT_EQ(review(), Order::kNone);
}

TEST_F(HostDuties, AHostThatMissedTheClosingEndsItsProcessesBeforeItStartsOthers) {
  start();
  world_.incarnation = 2;
  EXPECT_EQ(review(), Order::kEnd);
  EXPECT_EQ(review(), Order::kNone);
  duties_.note_failure({.kind = Cause::Kind::kExit});
  duties_.note_phase(WorldReport::Phase::kFinished);
  EXPECT_EQ(duties_.report()->incarnation, 2);
  EXPECT_EQ(duties_.report()->oldest_process, 0);
  EXPECT_EQ(duties_.report()->phase, WorldReport::Phase::kStarting);
  EXPECT_FALSE(duties_.report()->failure);
  facts_.has_processes = false;
  EXPECT_EQ(review(), Order::kStart);
}

TEST_F(HostDuties, NoRankIsAdmittedWhileThereIsAStraggler) {
  world_.stragglers = {{8}};
  start();
  EXPECT_FALSE(duties_.may_admit());
  world_.stragglers.clear();
  review();
  EXPECT_TRUE(duties_.may_admit());
}

TEST_F(HostDuties, RanksAreKilledOnlyOnceTheyAreOutOfTime) {
  start();
  facts_.watched = true;
  facts_.has_lease = false;
  EXPECT_EQ(review(), Order::kNone);
  facts_.is_out_of_time = true;
  EXPECT_EQ(review(), Order::kKill);
  EXPECT_EQ(duties_.report()->failure.value_or(Cause{}).kind, Cause::Kind::kConsequence);
  facts_ = {.has_lease = true};
  EXPECT_EQ(review(), Order::kNone);
}

TEST_F(HostDuties, AWorldThatHasMovedAwayIsReportedUntilItsProcessesHaveGone) {
  start();
  world_.incarnation = 1;
  world_.placement.front().host = 9;
  EXPECT_EQ(review(), Order::kEnd);
  EXPECT_EQ(duties_.report()->oldest_process, 0);
  facts_.has_processes = false;
  EXPECT_EQ(review(), Order::kNone);
  EXPECT_EQ(duties_.report(), nullptr);
}

}  // namespace
}  // namespace halyard::launcher::record
