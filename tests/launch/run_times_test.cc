// The deadlines of one incarnation's processes, on a simulated clock.
#include "launcher/world/run_times.h"

#include <gtest/gtest.h>

#include "bootstrap/control.h"
#include "launcher/process/thresholds.h"
#include "launcher/record/duties.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher {
namespace {

class TimesOfARun : public testing::Test {
 protected:
  static constexpr Token kSelf = 7;
  static constexpr Time kStart{1h};
  static constexpr Duration kGrace = 10s;
  static constexpr RunTimes::Ranks kWatched{true, true, true}, kFinalized{true, true, false}, kClosed{};

  // When Duties orders the kill, if the ranks are last watched at that time and the lease is never renewed.
  Time kill_by_duties(Time watched_until, Time lease_end) {
    record::Duties duties(kSelf, 0);
    EXPECT_EQ(duties.review(record_, {.has_lease = true}), record::Duties::Order::kStart);
    for (Time now = kStart; now < kStart + 1min; now += 10ms) {
      if (now <= watched_until) times_.note_watched(now);
      const record::Duties::Facts facts{.has_lease = now < lease_end,
                                        .is_long_unleased = now - record::kWatchedBeyondLease >= lease_end,
                                        .has_processes = true,
                                        .watched = now <= watched_until,
                                        .has_just_finalized = times_.was_watched_within(kUnleasedAfterFinalize, now)};
      if (duties.review(record_, facts) == record::Duties::Order::kKill) return now;
    }
    return kNever;
  }

  const std::array<Applicant, 2> founders_{{{.contact = {kSelf}, .restarts = 1}, {.contact = {8}}}};
  Record record_ = record::found_job(1, 2, founders_);
  RunTimes times_{2s, kGrace, kStart};
};

TEST_F(TimesOfARun, TheGuardOfAStoppedLauncherKillsWhenThatWouldHave) {
  const Time lease_end = kStart + 5s;
  for (const uint32_t tasks : {0, 1}) {
    record_.tasks.count = tasks;
    for (Time watched_until = kStart; watched_until < kStart + 20s; watched_until += 500ms) {
      const Time killed_at = kill_by_duties(watched_until, lease_end);
      EXPECT_EQ(times_.kill_deadline(record_, lease_end, kFinalized).watched, killed_at);
    }
    EXPECT_EQ(times_.kill_deadline(record_, lease_end, kWatched).watched, kill_by_duties(kNever, lease_end));
    EXPECT_EQ(times_.kill_deadline(record_, lease_end, kWatched).unwatched, lease_end);
    EXPECT_EQ(times_.kill_deadline(record_, lease_end, kClosed).watched, lease_end);
  }
}

TEST_F(TimesOfARun, NoRankNeedsALeaseIfNoIncarnationCanFollow) {
  record_.ending = Cause();
  EXPECT_EQ(times_.kill_deadline(record_, kStart, kClosed).unwatched, kNever);
  record_.ending.reset();
  record_.restarts = 0;
  EXPECT_EQ(times_.kill_deadline(record_, kStart, kClosed).unwatched, kNever);
}

TEST_F(TimesOfARun, ATaskHearsOfACutAtTheEndOfItsLeaseUnlessAFullLinkExplainsIt) {
  record_.tasks.count = 1;
  const Circumstances circumstances{.lease_end = kStart + 3s, .heard_at = kStart};
  const auto is_cut_off = [&](Duration after) {
    return times_.is_cut_off(record_, record_.worlds.at(0), circumstances, kWatched, circumstances.lease_end + after);
  };
  EXPECT_FALSE(is_cut_off(0s));
  EXPECT_TRUE(is_cut_off(1ms));
  const Duration warning = record::kWatchedBeyondLease - kWarningOfCut;
  times_.note_congested(circumstances.lease_end + warning - kCongestionReportPeriod);
  EXPECT_FALSE(is_cut_off(warning));
  EXPECT_TRUE(is_cut_off(warning + 1ms));
}

TEST_F(TimesOfARun, TheGraceBeforeARestartCountsFromTheFirstClosing) {
  times_.note_closed(kStart + 1s);
  times_.note_closed(kStart + 2s);
  EXPECT_EQ(times_.end_of_grace(0, record_, std::nullopt, kClosed), kStart + 1s + record::kGraceBeforeRestart);
}

TEST_F(TimesOfARun, ARankThatGoesOnHasItsGraceAnewUntilAnAbort) {
  record_.restarts = 0;
  times_.note_closed(kStart);
  const Circumstances::Stop stop{.kill_time = kStart + kGrace};
  times_.note_going_on(1, kStart + 4s);
  EXPECT_EQ(times_.end_of_grace(0, record_, stop, kClosed), stop.kill_time);
  EXPECT_EQ(times_.end_of_grace(1, record_, stop, kClosed), kStart + 4s + kGrace);
  times_.note_aborted(kStart + 5s);
  EXPECT_EQ(times_.end_of_grace(1, record_, stop, kClosed), kStart + 5s + kAfterAbort);
}

}  // namespace
}  // namespace halyard::launcher
