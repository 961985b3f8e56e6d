// How a launcher ends, on a simulated clock.
#include "launcher/shutdown.h"

#include <gtest/gtest.h>

#include <csignal>

#include "launcher/process/thresholds.h"

namespace halyard::launcher {
namespace {

struct FakeSurroundings final : Shutdown::Surroundings {
  bool has_ranks() const override { return are_ranks_left; }
  bool keeps_checkpoints() const override { return true; }
  bool was_aborted() const override { return false; }
  std::vector<const record::WorldReport*> reports() const override { return {&report}; }
  bool is_gone(Token launcher) const override { return gone.contains(launcher); }
  bool has_relayed_since(Time) const override { return false; }
  void signal_ranks(int signal) override { signals.push_back(signal); }
  void give_notice(const Cause&, int signal, Time) override { notices.push_back(signal); }
  void cut_core_dumps_short() override {}
  void send(Token, Bytes) override {}
  void say(const std::string& text) override { said += text + '\n'; }

  bool are_ranks_left = true;
  record::WorldReport report;
  std::set<Token> gone;
  std::vector<int> signals, notices;
  std::string said;
};

class LauncherShutdown : public testing::Test {
 protected:
  static constexpr Token kSelf = 7;
  static constexpr Duration kTick = 25ms;

  LauncherShutdown() {
    options_.ranks = 3, options_.hosts = 3, options_.notice = 100s;
    settings_.failure_timeout = 2s;
    settings_.grace = 10s;
    settings_.rejoin_timeout = settings_.startup_timeout = 60s;
  }

  // Passes of the launcher's loop, until it would exit.
  std::optional<Cause> pass(Duration time) {
    for (const Time end = now_ + time; now_ < end;) {
      now_ += kTick;
      if (is_leased_) lease_end_ = now_ + 3s;
      const Shutdown::Standing standing{record_, lease_end_, false};
      shutdown_.follow(standing, now_);
      if (std::optional<Cause> outcome = shutdown_.outcome(standing, false, now_)) return outcome;
      shutdown_.poll(now_);
    }
    return std::nullopt;
  }
  void end_lease() { is_leased_ = false, lease_end_ = now_; }
  record::HostReport report() const {
    record::HostReport report;
    shutdown_.add_to(report, now_);
    return report;
  }
  Circumstances::Stop stop() const { return shutdown_.stop().value_or(Circumstances::Stop()); }

  const std::array<Applicant, 3> founders_{{{.contact = {kSelf}, .restarts = 1}, {.contact = {8}}, {.contact = {9}}}};
  Record record_ = record::found_job(1, 3, founders_);
  JobOptions options_;
  Settings settings_;
  FakeSurroundings around_;
  Shutdown shutdown_{options_, settings_, kSelf, around_};
  Time now_{1h};
  Time lease_end_ = now_;
  bool is_leased_ = true;
};

TEST_F(LauncherShutdown, ANoticeLeavesTimeToSaveAndThenTimeToExit) {
  shutdown_.on_signal(SIGTERM, &record_, now_);
  EXPECT_EQ(around_.notices, std::vector{SIGTERM});
  EXPECT_TRUE(around_.signals.empty());
  pass(66s - kTick);
  EXPECT_TRUE(report().notice);
  EXPECT_FALSE(report().cannot_wait);
  pass(kTick);
  EXPECT_TRUE(report().cannot_wait);
  pass(24s - kTick);
  EXPECT_FALSE(shutdown_.stop());
  pass(kTick);
  EXPECT_EQ(stop().kill_time, now_);
  EXPECT_FALSE(report().ending);
  around_.are_ranks_left = false;
  EXPECT_EQ(pass(kTick).value_or(Cause()).exit_status, 128 + SIGTERM);
}

TEST_F(LauncherShutdown, ASecondCtrlCEndsTheGraceUnlessItComesAtOnce) {
  const Time first = now_;
  shutdown_.on_signal(SIGINT, &record_, now_);
  EXPECT_EQ(around_.signals, (std::vector{SIGINT, SIGCONT}));
  EXPECT_TRUE(report().ending);
  pass(kSameSignal);
  shutdown_.on_signal(SIGINT, &record_, now_);
  EXPECT_EQ(stop().kill_time, first + kAfterInterrupt);
  pass(kTick);
  shutdown_.on_signal(SIGINT, &record_, now_);
  EXPECT_EQ(stop().kill_time, now_);
  EXPECT_EQ(shutdown_.exit_deadline(), now_);
}

TEST_F(LauncherShutdown, ASlowEndingIsExplainedOnce) {
  record_.ending = {.kind = Cause::Kind::kExit, .text = "rank 1 has failed"};
  pass(kTick);
  EXPECT_EQ(stop().kill_time, now_ + settings_.grace);
  EXPECT_EQ(shutdown_.poll(now_), now_ + kBeforeExplaining);
  pass(kBeforeExplaining - kTick);
  EXPECT_EQ(around_.said, "");
  pass(5s);
  EXPECT_EQ(around_.said, "rank 1 has failed; the other ranks have 10s to exit\n");
  EXPECT_EQ(shutdown_.poll(now_), kNever);
}

TEST_F(LauncherShutdown, ItStaysAfterTheEndingWhileOthersNeedItButNotForEver) {
  record_.ending = Cause{.exit_status = 0};
  around_.are_ranks_left = false;
  EXPECT_FALSE(pass(settings_.startup_timeout));
  EXPECT_EQ(pass(kTick).value_or(Cause()).exit_status, 0);
}

TEST_F(LauncherShutdown, WithoutALeaseItKeepsTryingAndThenFails) {
  around_.are_ranks_left = false;
  end_lease();
  pass(kBeforeCutOff + kTick);
  EXPECT_FALSE(shutdown_.is_cut_off(now_));
  pass(settings_.rejoin_timeout - kBeforeCutOff);
  EXPECT_EQ(around_.said, "this machine is cut off from the job, and keeps trying for 60s\n");
  EXPECT_FALSE(shutdown_.stop());
  const Cause outcome = pass(kTick + kLeastWaitForEnding).value_or(Cause());
  EXPECT_EQ(outcome.exit_status, 1);
  EXPECT_EQ(outcome.text, "lost touch with half or more of the job's hosts for 60s (HALYARD_REJOIN_TIMEOUT)");
}

TEST_F(LauncherShutdown, RanksThatAreWatchedNeedNeitherLeaseNorKeepers) {
  around_.report.watched = true;
  around_.gone = {8, 9};
  end_lease();
  pass(2 * settings_.rejoin_timeout);
  EXPECT_FALSE(shutdown_.stop());
  around_.report.watched = false;
  pass(kWithoutKeepers + kTick);
  EXPECT_FALSE(shutdown_.stop());
  pass(kTick);
  EXPECT_TRUE(shutdown_.stop());
}

TEST_F(LauncherShutdown, ARankInInitIsAnsweredBeforeTheLeaseEndsIfNoRestartCanFollow) {
  record_.restarts = 0;
  around_.report.waits_in_init = true;
  pass(kTick);
  EXPECT_EQ(shutdown_.poll(now_), now_ + kDeadlineCheckInInit);
  is_leased_ = false;
  pass(lease_end_ - now_ - kLastOfLease + kUnrenewedInInit);
  EXPECT_FALSE(shutdown_.stop());
  pass(kTick);
  EXPECT_EQ(stop().cause.text, "lost touch with half or more of the job's hosts during halyard_init");
}

}  // namespace
}  // namespace halyard::launcher
