// The deadlines of one incarnation's processes, on a simulated clock.
#include "launcher/world/run_times.h"

#include <gtest/gtest.h>

#include "bootstrap/control.h"
#include "launcher/process/thresholds.h"
#include "launcher/record/record.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher {
namespace {

class TimesOfARun : public testing::Test {
 protected:
  static constexpr Token kSelf = 7;
  static constexpr Time kStart{1h};
  static constexpr Duration kGrace = 10s;
  static constexpr Time kLeaseEnd = kStart + 5s;
  static constexpr RunTimes::Ranks kWatched{true, true, true}, kUnwatched{true, true, false}, kClosed{};
  static constexpr RunTimes::Ranks kFinalized{.are_running = true, .are_calm = true, .have_finalized = true};

  KillDeadline deadline(const RunTimes::Ranks& ranks, std::span<const Token> next_keepers = {}) const {
    return times_.kill_deadline(record_, record_.worlds.at(0), {.lease_end = kLeaseEnd, .next_keepers = next_keepers},
                                ranks);
  }

  const std::array<Applicant, 2> founders_{{{.contact = {kSelf}, .restarts = 1}, {.contact = {8}}}};
  Record record_ = record::found_job(1, 2, founders_);
  RunTimes times_{2s, kGrace, kStart};
};

TEST_F(TimesOfARun, RanksOutliveTheLeaseOnlyWhileTheyAreWatched) {
  times_.note_watched(kLeaseEnd);
  EXPECT_EQ(deadline(kWatched).watched, kNever);
  EXPECT_EQ(deadline(kWatched).unwatched, kLeaseEnd);
  EXPECT_EQ(deadline(kUnwatched).watched, kLeaseEnd);
  EXPECT_EQ(deadline(kClosed).watched, kLeaseEnd);
}

TEST_F(TimesOfARun, RanksThatHaveFinalizedOutliveItOnlyForAMoment) {
  for (const uint32_t tasks : {0, 1}) {
    record_.tasks.count = tasks;
    const Time latest = tasks == 0 ? kNever : kLeaseEnd + record::kWatchedBeyondLease;
    for (Time watched_until = kStart; watched_until < kStart + 20s; watched_until += 500ms) {
      times_.note_watched(watched_until);
      EXPECT_EQ(deadline(kFinalized).watched, std::clamp(watched_until + kUnleasedAfterFinalize, kLeaseEnd, latest));
    }
  }
}

TEST_F(TimesOfARun, WatchedRanksGoByTheClockIfTheKeepersCouldGoOnWithoutThem) {
  const std::vector<Token> one_spare{kSelf, 8, 20}, mostly_spares{kSelf, 20, 21};
  record_.keepers = one_spare;
  EXPECT_EQ(deadline(kWatched).watched, kNever);
  EXPECT_EQ(deadline(kWatched, mostly_spares).watched, kLeaseEnd + record::kWatchedBeyondLease);
  record_.keepers = mostly_spares;
  EXPECT_EQ(deadline(kWatched).watched, kLeaseEnd + record::kWatchedBeyondLease);
  EXPECT_EQ(deadline(kWatched, one_spare).watched, kLeaseEnd + record::kWatchedBeyondLease);
}

TEST_F(TimesOfARun, RanksWithALongerTimeoutThanTheirLauncherOrNoneOutliveNoLease) {
  for (const Duration timeout : {0s, 3s}) {
    RunTimes times(2s, kGrace, kStart);
    times.note_failure_timeout(timeout);
    EXPECT_EQ(times.kill_deadline(record_, record_.worlds.at(0), {.lease_end = kLeaseEnd}, kWatched).watched,
              kLeaseEnd);
  }
}

TEST_F(TimesOfARun, NoRankNeedsALeaseIfNoIncarnationCanFollow) {
  record_.ending = Cause();
  EXPECT_EQ(deadline(kClosed).unwatched, kNever);
  record_.ending.reset();
  record_.restarts = 0;
  EXPECT_EQ(deadline(kClosed).unwatched, kNever);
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
