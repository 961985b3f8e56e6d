// One host's link is full. Its queue is counted in packets, so it drops heartbeats too, and TCP backs off for seconds.
#include <gtest/gtest.h>

#include "membership/sim/trial.h"

namespace halyard::sim {
namespace {

constexpr Duration kDropped = 1h;
constexpr HostIndex kHosts = 8;

struct Crowded : Trial {
  HostIndex host;

  explicit Crowded(uint64_t seed)
      : Trial(seed, even_placement(kHosts, 1 + seed % 3)), host(dice.between(0, kHosts - 1)) {
    start_job();
    for (Process* near : on_hosts({host}))
      for (Process* far : all_but(on_hosts({host}))) world.start_flow(*near, *far);
    world.run_for(500ms);
  }

  Process& near() { return *on_hosts({host}).front(); }
  Process& far() { return *on_hosts({(host + 1) % kHosts}).front(); }

  void lose(double inward, double outward) {
    world.finds_congestion = [=, this](HostIndex finder) { return finder == host && inward + outward > 0; };
    world.queueing = [=, this](HostIndex from, HostIndex to) -> Duration {
      if (from != host && to != host) return {};
      return dice.chance(to == host ? inward : outward) ? kDropped : 50ms;
    };
  }
  void stall() { world.black_holes.insert(std::minmax(near().rank, far().rank)); }
  void back_off(const Processes& others) {
    for (const Process* one : on_hosts({host}))
      for (const Process* other : others) world.backed_off.insert(std::minmax(one->rank, other->rank));
  }
  void stall_everything() { back_off(all_but(on_hosts({host}))); }
  // No heartbeat gets there, and no data, which would be a sign of life too.
  void silence_towards_far_host() {
    world.loses_heartbeats = [this](HostIndex from, HostIndex to) { return from == host && to == far().endpoint.host; };
    back_off(on_hosts({far().endpoint.host}));
  }
  // Kernel and all, so that whatever is sent to it is lost.
  void pause_machine(HostIndex paused, Duration span = 1500ms) {
    for (Process* process : on_hosts({paused})) world.pause(*process, span, false);
    const auto cut_before = world.is_cut;
    world.is_cut = [=](HostIndex from, HostIndex to) { return from == paused || to == paused || cut_before(from, to); };
    world.run_for(span);
    world.is_cut = cut_before;
  }
  void expect_either_end_out() { expect(near().out || far().out, "the two ends still wait for each other"); }
};

void for_each_seed(const std::function<void(Crowded&)>& play) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    Crowded job(seed);
    play(job);
    job.finish();
    EXPECT_EQ(job.world.violations, std::vector<std::string>()) << "seed " << seed;
  }
}

TEST(FullLink, IsNoFailureThoughDataStallsUntilAfterItHasDrained) {
  for (const auto& losses : {std::pair(0.5, 0.5), std::pair(0.5, 0.0), std::pair(0.0, 0.5)}) {
    for_each_seed([&](Crowded& job) {
      job.lose(losses.first, losses.second);
      job.stall_everything();
      job.world.run_for(8s);
      job.lose(0, 0);
      job.world.run_for(4s);
    });
  }
}

TEST(FullLink, IsNoFailureThoughTwoRanksLoseEveryHeartbeatForSeconds) {
  for_each_seed([](Crowded& job) {
    job.lose(0.5, 0.5);
    job.silence_towards_far_host();
    job.world.run_for(5s);
  });
}

// A longer loss of everything would be a cut, which must be answered.
TEST(FullLink, IsNoFailureThoughTheyAlsoHearNothingAtAllOfEachOtherForAsLongAsAPauseMayLast) {
  for_each_seed([](Crowded& job) {
    job.lose(0.5, 0.5);
    const Time until = job.world.now() + 1500ms;
    job.silence_towards_far_host();
    job.world.is_cut = [&, until](HostIndex from, HostIndex to) {
      return job.world.now() < until && job.world.loses_heartbeats(from, to);
    };
    job.world.run_for(5s);
  });
}

// As in the first seconds, while TCP still offers the link dozens of times what it can carry.
TEST(FullLink, IsNoFailureThoughOnlyOneDatagramInHundredsGetsOutToSomeHost) {
  Trial job(0, even_placement(kHosts, 1));
  job.start_job();
  job.world.queueing = [sent = 0](HostIndex from, HostIndex to) mutable {
    return from == 0 && to == 1 && ++sent % 400 != 0 ? kDropped : Duration();
  };
  job.world.run_for(10s);
  job.finish();
  EXPECT_EQ(job.world.violations, std::vector<std::string>());
}

TEST(FullLink, ThatTakesOnlyTheHeadOfEachBurstShutsNobodyOut) {
  for_each_seed([](Crowded& job) {
    job.world.queueing = [&job, burst = Time(), length = 0](HostIndex from, HostIndex) mutable -> Duration {
      if (from != job.host) return {};
      length = std::exchange(burst, job.world.now()) == job.world.now() ? length + 1 : 1;
      return length > 3 ? kDropped : 50ms;
    };
    job.stall_everything();
    job.world.run_for(15s);
  });
}

TEST(FullLink, DoesNotDelayTheAnswerForALostHost) {
  for_each_seed([](Crowded& job) {
    job.lose(0.5, 0.5);
    job.world.run_for(3s);
    const Processes lost = job.on_hosts({job.host});
    job.fault(lost);
    for (Process* process : lost) job.world.kill(*process);
    job.await_answers();
    job.expect_told(job.everyone(), lost);
  });
}

TEST(FullLink, DoesNotDelayTheAnswerForACut) {
  for (const Duration full_for : {0s, 3s}) {
    for_each_seed([&](Crowded& job) {
      job.lose(0.5, 0.5);
      job.world.run_for(full_for);
      job.fault(job.on_hosts({job.host, job.far().endpoint.host}));
      job.world.is_cut = [&](HostIndex from, HostIndex to) {
        return from == job.host && to == job.far().endpoint.host;
      };
      job.await_answers();
      job.expect_either_end_out();
    });
  }
}

TEST(FullLink, DoesNotDelayTheAnswerForACutOfDataAlone) {
  for_each_seed([](Crowded& job) {
    job.lose(0.5, 0.5);
    job.world.run_for(3s);
    job.fault({&job.near(), &job.far()});
    job.stall();
    job.await_answers();
    job.expect_either_end_out();
  });
}

TEST(FullLink, LeavesTheVerdictOnACutOfDataTimeToSpreadOnOverloadedCores) {
  for_each_seed([](Crowded& job) {
    job.lose(0.3, 0.3);
    job.world.run_for(1s);
    job.fault({&job.near(), &job.far()});
    job.stall();
    job.world.run_for(2400ms);
    job.expect_either_end_out();
  });
}

TEST(FullLink, MakesNoFailureOfAShortPause) {
  for_each_seed([](Crowded& job) {
    job.lose(0.5, 0.5);
    for (int pause = 0; pause < 5; ++pause) {
      job.world.run_for(2s);
      job.world.pause(job.far(), 1500ms);
      job.world.run_for(1500ms);
    }
  });
}

// In these, a spell of bad random that is no failure by itself runs into a pause.
TEST(FullLink, MakesNoStallOfPingsThatAreLostWhileAMachinePauses) {
  for (const Duration before : {900ms, 1400ms, 1900ms}) {
    for_each_seed([&](Crowded& job) {
      job.lose(0.5, 0.5);
      job.world.run_for(1s);
      job.stall();
      job.world.run_for(before);
      job.pause_machine(job.dice.chance(0.5) ? job.host : job.far().endpoint.host);
      job.world.run_for(300ms);
      job.world.black_holes.clear();
      job.world.run_for(3s);
    });
  }
}

// The same, but the link may have given no sign of being full before it lost every ping.
void expect_a_pause_to_cost_nobody_behind_a_link_that_is_full_for(Duration full) {
  Crowded job(0);
  if (full > 0s) job.lose(0.5, 0.5);
  job.world.run_for(full);
  job.stall();
  job.world.run_for(1400ms);
  job.pause_machine(job.far().endpoint.host);
  job.world.black_holes.clear();
  job.world.run_for(3s);
  EXPECT_TRUE(job.near().in_job() && job.far().in_job()) << "a rank was lost";
}

TEST(Control, APauseBehindALinkThatIsKnownToBeFull) {
  expect_a_pause_to_cost_nobody_behind_a_link_that_is_full_for(1s);
}
TEST(OpenBug, DISABLED_APauseBehindALinkThatHasJustFilled) {
  expect_a_pause_to_cost_nobody_behind_a_link_that_is_full_for(0s);
}

TEST(FullLink, SeesNoPartialPartitionInProbesThatAreLostWhileAMachinePauses) {
  for (const Duration before : {900ms, 1400ms}) {
    for_each_seed([&](Crowded& job) {
      job.lose(0.5, 0.5);
      job.world.run_for(1s);
      job.world.is_cut = [&](HostIndex from, HostIndex to) {
        return from == job.host && to == job.far().endpoint.host;
      };
      job.world.run_for(before);
      job.pause_machine(job.dice.chance(0.5) ? job.host : job.far().endpoint.host);
      job.world.run_for(300ms);
      job.world.is_cut = [](HostIndex, HostIndex) { return false; };
      job.world.run_for(3s);
    });
  }
}

TEST(FullLink, ThatLosesEveryHeartbeatBeforeAMachinePausesSilencesNobody) {
  for_each_seed([](Crowded& job) {
    job.lose(0.5, 0.5);
    job.stall_everything();
    job.world.run_for(1s);
    job.world.loses_heartbeats = [&](HostIndex from, HostIndex) { return from == job.host; };
    job.world.run_for(850ms);
    job.pause_machine(job.host);
    job.world.loses_heartbeats = [](HostIndex, HostIndex) { return false; };
    job.world.run_for(3s);
  });
}

TEST(FullLink, MakesAMachineThatHasPausedAccuseNobodyWhomItMissedBefore) {
  for_each_seed([](Crowded& job) {
    job.lose(0.5, 0.5);
    job.world.run_for(1s);
    job.world.is_cut = [&](HostIndex from, HostIndex to) { return from == job.far().endpoint.host && to == job.host; };
    job.world.loses_heartbeats = [&](HostIndex from, HostIndex) {
      return from == job.host;
    };  // so nobody speaks for them
    job.world.run_for(1400ms);
    job.pause_machine(job.host, 1200ms);  // after which it still has its majority
    job.world.loses_heartbeats = [](HostIndex, HostIndex) { return false; };
    job.world.run_for(300ms);
    job.world.is_cut = [](HostIndex, HostIndex) { return false; };
    job.world.run_for(3s);
  });
}

TEST(FullLink, DelaysTheAnswerForACutByLittleMoreThanAPauseThatComesWithIt) {
  for (const bool data_alone : {false, true}) {
    for_each_seed([&](Crowded& job) {
      job.lose(0.5, 0.5);
      job.world.run_for(1s);
      job.fault(job.on_hosts({job.host, job.far().endpoint.host}));
      job.stall();
      job.world.is_cut = [&](HostIndex from, HostIndex to) {
        return !data_alone && from == job.host && to == job.far().endpoint.host;
      };
      job.world.run_for(1500ms);
      job.pause_machine(job.host);
      job.world.run_for(2s);
      job.expect_either_end_out();
    });
  }
}

TEST(FullLink, ExcusesNoStallThatBeginsAfterItHasDrained) {
  for_each_seed([](Crowded& job) {
    job.lose(0.5, 0.5);
    job.world.run_for(3s);
    job.lose(0, 0);
    job.world.run_for(1s);
    job.fault({&job.near(), &job.far()});
    job.stall();
    job.await_answers();
    job.expect_either_end_out();
  });
}

}  // namespace
}  // namespace halyard::sim
