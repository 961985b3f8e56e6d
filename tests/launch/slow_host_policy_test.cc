// Which load reports get a host moved. The hosts have two cores and four ranks, unless a test says otherwise.
#include <gtest/gtest.h>

#include <random>

#include "launcher/balance/policy.h"

namespace halyard::launcher::balance {
namespace {

constexpr HostLoad kHealthy{.busy = 0.8F, .cpu = 1.8F, .delay = 1.6F, .speed = 1, .cores = 2, .threads = 4};
// A healthy host while another holds the job to half its rate, and that other if it merely has twice the work.
constexpr HostLoad kHeldBack{.busy = 0.4F, .cpu = 0.9F, .delay = 0.8F, .speed = 1, .cores = 2, .threads = 4};
constexpr HostLoad kMoreWork{.busy = 1, .cpu = 2, .delay = 2, .speed = 1, .cores = 2, .threads = 4};

constexpr HostLoad kSharedWithAnotherProgram{
    .busy = 1, .cpu = 1, .delay = 3, .foreign = 1, .speed = 1, .cores = 2, .threads = 4};

class SlowHostPolicy : public testing::Test {
 protected:
  // Reviews windows for so long, and returns the hosts that were moved. A move changes neither the loads nor the pace.
  std::vector<HostIndex> run(Duration span, const std::map<HostIndex, HostLoad>& unusual,
                             const HostLoad& usual = kHeldBack) {
    window_.loads = unusual;
    for (HostIndex host = 0; host < hosts_; ++host) window_.loads.try_emplace(host, usual);
    window_.typical = typical_load(window_.loads);
    std::vector<HostIndex> moved;
    for (; span > 0s; span -= kWindow) {
      policy_.note_pace(pace_);
      const std::optional<Move> move = policy_.review(window_);
      if (!move) continue;
      policy_.expect(*move);
      for (const HostIndex host : move->hosts) {
        moved.push_back(host);
        policy_.note_new_machine(host);
      }
    }
    return moved;
  }

  using Moves = std::vector<HostIndex>;
  HostIndex hosts_ = 16;
  double pace_ = 100;
  Window window_{.has_every_host = true, .spares = 2, .start_up = 1s};
  Policy policy_;
};

constexpr HostLoad at_speed(float speed) {
  return {.busy = 1, .cpu = 2, .delay = 2, .speed = speed, .cores = 2, .threads = 4};
}

TEST_F(SlowHostPolicy, MovesAHostAtHalfSpeedWhateverTheCause) {
  const std::map<std::string, HostLoad> causes{
      {"another program", kSharedWithAnotherProgram},
      {"a quota", {.busy = 1, .cpu = 1, .delay = 3, .speed = 1, .cores = 2, .threads = 4}},
      {"one core", {.busy = 1, .cpu = 1, .delay = 3, .speed = 1, .cores = 1, .threads = 4}},
      {"a hypervisor", {.busy = 1, .cpu = 1, .delay = 1, .steal = 1, .speed = 1, .cores = 2, .threads = 4}},
      {"stop signals", {.busy = 1, .cpu = 1, .delay = 1, .stopped = 0.5F, .speed = 1, .cores = 2, .threads = 4}},
      {"a slow clock", {.busy = 1, .cpu = 2, .delay = 2, .speed = 0.5F, .cores = 2, .threads = 4}}};
  for (const auto& [cause, load] : causes) {
    policy_ = {};
    EXPECT_EQ(run(24s, {{5, load}}), Moves{5}) << cause;
  }
}

TEST_F(SlowHostPolicy, LeavesAHostWhoseRanksHaveStartedTheOtherProgram) {
  HostLoad load = kSharedWithAnotherProgram;
  std::swap(load.foreign, load.helpers);
  EXPECT_EQ(run(10min, {{5, load}}), Moves{});
}

TEST_F(SlowHostPolicy, MovesTheSlowOneOfTwoHosts) {
  hosts_ = 2;
  EXPECT_EQ(run(24s, {{0, kSharedWithAnotherProgram}}), Moves{0});
}

TEST_F(SlowHostPolicy, LeavesAHostThatHasMoreWork) {
  EXPECT_EQ(run(10min, {{5, kMoreWork}}), Moves());
  const HostLoad writes_files{.busy = 1, .cpu = 0.9F, .delay = 0.8F, .speed = 1, .cores = 2, .threads = 4};
  EXPECT_EQ(run(10min, {{5, writes_files}}), Moves());
}

TEST_F(SlowHostPolicy, LeavesASlowMachineWhoseRanksMostlySleep) {
  const HostLoad sleeps{.busy = 1, .cpu = 0.2F, .delay = 0.2F, .foreign = 1, .speed = 1, .cores = 2, .threads = 4};
  EXPECT_EQ(run(10min, {{5, sleeps}}), Moves());
}

TEST_F(SlowHostPolicy, LeavesASlowMachineThatKeepsUp) {
  const HostLoad little_work{.busy = 0.8F, .cpu = 1.6F, .delay = 1.5F, .speed = 0.5F, .cores = 2, .threads = 4};
  EXPECT_EQ(run(10min, {{5, little_work}}, kHealthy), Moves());
}

TEST_F(SlowHostPolicy, LeavesHostsThatAreAllSlow) {
  HostLoad waits_for_the_rest = kSharedWithAnotherProgram;
  waits_for_the_rest.busy = 0.5F;
  EXPECT_EQ(run(10min, {{5, kSharedWithAnotherProgram}}, waits_for_the_rest), Moves());
}

TEST_F(SlowHostPolicy, IgnoresADisturbanceThatComesAndGoes) {
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(run(12s, {{5, kSharedWithAnotherProgram}}), Moves());
    EXPECT_EQ(run(9s, {}, kHealthy), Moves());
  }
}

TEST_F(SlowHostPolicy, MovesSeveralSlowHostsInOneRestart) {
  EXPECT_EQ(run(21s, {{2, at_speed(0.5F)}, {9, at_speed(0.4F)}}), (Moves{9, 2}));
}

TEST_F(SlowHostPolicy, LeavesASlowHostIfOneThatWouldRemainIsNearlyAsSlow) {
  EXPECT_EQ(run(10min, {{2, at_speed(0.71F)}, {9, at_speed(0.78F)}}), Moves());
  EXPECT_EQ(run(1min, {{2, at_speed(0.71F)}}), Moves{2});
}

TEST_F(SlowHostPolicy, AllowsForHostsThatHaveNotReported) {
  window_.has_every_host = false;
  EXPECT_EQ(run(10min, {{2, at_speed(0.71F)}}), Moves());
  EXPECT_EQ(run(1min, {{2, at_speed(0.5F)}}), Moves{2});
}

TEST_F(SlowHostPolicy, WaitsLongerIfARestartCostsMore) {
  window_.start_up = 35s;
  EXPECT_EQ(run(3min, {{5, at_speed(0.5F)}}), Moves());
  EXPECT_EQ(run(1min, {{5, at_speed(0.5F)}}), Moves{5});
}

// Each host is as busy as its machine is slow.
std::map<HostIndex, HostLoad> machines_from_half_to_full_speed(HostIndex hosts) {
  std::map<HostIndex, HostLoad> loads;
  for (HostIndex host = 0; host < hosts; ++host) {
    const float speed = 0.5F + 0.5F * static_cast<float>(host) / static_cast<float>(hosts);
    const float busy = 0.5F / speed;
    loads[host] = {.busy = busy, .cpu = 2 * busy, .delay = 2 * busy, .speed = speed, .cores = 2, .threads = 4};
  }
  return loads;
}

TEST_F(SlowHostPolicy, MovesNothingIfMoreHostsAreAsSlowThanThereAreSpares) {
  hosts_ = 960;
  window_.spares = 40;
  std::map<HostIndex, HostLoad> loads = machines_from_half_to_full_speed(hosts_);
  EXPECT_EQ(run(5min, loads), Moves());
  loads[700] = {.busy = 1, .cpu = 2, .delay = 2, .speed = 0.3F, .cores = 2, .threads = 4};
  EXPECT_EQ(run(1min, loads), Moves{700});
}

TEST_F(SlowHostPolicy, StopsOnceAMoveHasNotHelpedUnlessAHostIsFarSlower) {
  EXPECT_EQ(run(1h, {{5, kSharedWithAnotherProgram}}), Moves{5});
  EXPECT_EQ(run(1h, {{6, kSharedWithAnotherProgram}}), Moves());
  HostLoad mostly_waits = kHeldBack;
  mostly_waits.busy = 0.1F;
  EXPECT_EQ(run(1h, {{7, at_speed(0.2F)}}, mostly_waits), Moves{7});
}

TEST_F(SlowHostPolicy, GoesOnAfterAMoveThatHelped) {
  for (const HostIndex host : {5, 6, 7}) {
    pace_ = 50;
    EXPECT_EQ(run(18s, {{host, kSharedWithAnotherProgram}}), Moves{host});
    pace_ = 100;
    EXPECT_EQ(run(1min, {}, kHealthy), Moves());
  }
}

TEST_F(SlowHostPolicy, DoesNotTakeALostHostForAMove) {
  EXPECT_EQ(run(1min, {}, kHealthy), Moves());
  policy_.note_new_machine(3);
  EXPECT_EQ(run(1min, {}, kHealthy), Moves());
  EXPECT_EQ(run(24s, {{5, kSharedWithAnotherProgram}}), Moves{5});
}

class RelayedHosts : public SlowHostPolicy {
 protected:
  Moves cut(Duration span, double pace, const std::set<Cut>& cuts) {
    window_.cuts = cuts;
    pace_ = pace;
    return run(span, {}, kHealthy);
  }
  void SetUp() override { cut(1min, 100, {}); }
};

TEST_F(RelayedHosts, OneEndMovesOnceIfTheJobStaysSlow) { EXPECT_EQ(cut(1h, 50, {{3, 8}}), Moves{8}); }

TEST_F(RelayedHosts, StayIfTheJobKeepsItsPace) { EXPECT_EQ(cut(1h, 90, {{3, 8}}), Moves()); }

TEST_F(RelayedHosts, StayIfTheCutsAreBrief) {
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(cut(12s, 20, {{3, 8}}), Moves());
    EXPECT_EQ(cut(9s, 100, {}), Moves());
  }
}

TEST_F(RelayedHosts, TheHostThatIsInEveryCutMoves) { EXPECT_EQ(cut(1min, 50, {{3, 8}, {2, 3}, {3, 4}}), Moves{3}); }

TEST_F(RelayedHosts, StayUntilThereAreSparesForAllTheCuts) {
  const std::set<Cut> cuts{{0, 1}, {2, 3}, {4, 5}};
  EXPECT_EQ(cut(10min, 50, cuts), Moves());
  window_.spares = 3;
  EXPECT_EQ(cut(1min, 50, cuts), (Moves{5, 3, 1}));
}

// 216 machines differ twofold, and each takes a new speed about once a minute. Ten more are spares.
class RestlessMachines {
 public:
  explicit RestlessMachines(uint32_t seed) : random_(seed) {
    for (float& speed : speeds_) speed = draw();
  }

  // For an hour. Host 100's first machine is ruined after ten minutes, if so wished. Returns the moves.
  std::vector<HostIndex> run(bool ruins_one) {
    std::vector<HostIndex> moved;
    for (Duration time = 0s; time < 1h; time += kWindow) {
      for (float& speed : speeds_)
        if (random_() % (1min / kWindow) == 0) speed = draw();
      if (ruins_one && time > 10min && std::ranges::count(moved, 100) == 0) speeds_[100] = 0.2F;
      policy_.note_pace(std::ranges::min(speeds_));
      const std::optional<Move> move = policy_.review(window(10 - moved.size()));
      if (!move) continue;
      policy_.expect(*move);
      for (const HostIndex host : move->hosts) {
        moved.push_back(host);
        speeds_[host] = draw();
        policy_.note_new_machine(host);
      }
    }
    return moved;
  }

 private:
  // Few are near either end.
  float draw() {
    const auto part = [&] { return static_cast<float>(random_() % 1000) / 4000; };
    return 0.5F + part() + part();
  }

  Window window(size_t spares) const {
    Window window{.spares = spares, .start_up = 1500ms};
    const float slowest = std::ranges::min(speeds_);
    for (HostIndex host = 0; host < speeds_.size(); ++host) {
      const float busy = slowest / speeds_[host];
      window.loads[host] = {
          .busy = busy, .cpu = 2 * busy, .delay = 2 * busy, .speed = speeds_[host], .cores = 2, .threads = 4};
    }
    window.typical = typical_load(window.loads);
    std::erase_if(window.loads, [&](const auto& each) {
      return each.first % 7 != 0 && !is_slow_machine(each.second, window.typical);
    });
    return window;
  }

  std::minstd_rand random_;
  std::array<float, 216> speeds_{};
  Policy policy_;
};

TEST(SlowHostsAmongRestlessMachines, OnlyOneThatIsRuinedMoves) {
  for (uint32_t seed = 1; seed <= 3; ++seed) {
    EXPECT_EQ(RestlessMachines(seed).run(false), std::vector<HostIndex>()) << seed;
    EXPECT_EQ(RestlessMachines(seed).run(true), std::vector<HostIndex>{100}) << seed;
  }
}

}  // namespace
}  // namespace halyard::launcher::balance
