// Which load reports get a host moved. The hosts have two cores and four ranks, unless a test says otherwise.
#include <gtest/gtest.h>

#include "launcher/slow_hosts/policy.h"

namespace halyard::launcher::slow_hosts {
namespace {

constexpr HostLoad kHealthy{.busy = 0.8F, .cpu = 1.8F, .delay = 1.6F, .speed = 1, .cores = 2, .threads = 4};
// A healthy host while another holds the job to half its rate, and that other if it merely has twice the work.
constexpr HostLoad kHeldBack{.busy = 0.4F, .cpu = 0.9F, .delay = 0.8F, .speed = 1, .cores = 2, .threads = 4};
constexpr HostLoad kMoreWork{.busy = 1, .cpu = 2, .delay = 2, .speed = 1, .cores = 2, .threads = 4};

constexpr HostLoad kSharedWithAnotherProgram{
    .busy = 1, .cpu = 1, .delay = 3, .foreign = 1, .speed = 1, .cores = 2, .threads = 4};

class SlowHostPolicy : public testing::Test {
 protected:
  // Reviews windows for so long, and returns the hosts that were moved.
  std::vector<HostIndex> run(Duration span, const std::map<HostIndex, HostLoad>& unusual,
                             const HostLoad& usual = kHeldBack) {
    std::map<HostIndex, HostLoad> loads = unusual;
    for (HostIndex host = 0; host < hosts_; ++host) loads.try_emplace(host, usual);
    std::vector<HostIndex> moved;
    for (const Time end = now_ + span; now_ < end; now_ += kWindow) {
      const std::optional<Policy::Finding> finding = policy_.review(loads, typical_load(loads), spares_, now_);
      if (!finding) continue;
      moved.push_back(finding->host);
      policy_.note_move(finding->host, now_);
    }
    return moved;
  }

  using Moves = std::vector<HostIndex>;
  HostIndex hosts_ = 16;
  size_t spares_ = 2;
  Time now_{1h};
  Policy policy_;
};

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

TEST_F(SlowHostPolicy, MovesSeveralSlowHostsOneAtATimeAndTheSlowestFirst) {
  HostLoad slower = kSharedWithAnotherProgram;
  slower.speed = 0.8F;
  EXPECT_EQ(run(21s, {{2, kSharedWithAnotherProgram}, {9, slower}}), Moves{9});
  EXPECT_EQ(run(15s, {{2, kSharedWithAnotherProgram}}), Moves{2});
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
  spares_ = 40;
  std::map<HostIndex, HostLoad> loads = machines_from_half_to_full_speed(hosts_);
  EXPECT_EQ(run(5min, loads), Moves());
  loads[700] = {.busy = 1, .cpu = 2, .delay = 2, .speed = 0.3F, .cores = 2, .threads = 4};
  EXPECT_EQ(run(1min, loads), Moves{700});
}

TEST_F(SlowHostPolicy, BacksOffIfMovingDoesNotHelp) {
  EXPECT_EQ(run(2min, {{5, kSharedWithAnotherProgram}}).size(), 1U);
  EXPECT_LE(run(1h, {{5, kSharedWithAnotherProgram}}).size(), 4U);
}

}  // namespace
}  // namespace halyard::launcher::slow_hosts
