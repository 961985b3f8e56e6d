// Machines go in waves, each before the one before it has been given up for lost.
#include <gtest/gtest.h>

#include "store/simulation/group.h"

namespace halyard::launcher::store {
namespace {

using Found = StoreAnswer::Found;

struct Waves {
  Waves(uint64_t seed, HostIndex hosts, size_t spares, bool has_disks = false)
      : job(seed, {hosts, static_cast<Rank>(hosts), empty_disks(has_disks ? hosts : 0)}),
        group(Group::of_all(static_cast<Rank>(hosts))) {
    for (size_t each = 0; each < spares; ++each) job.add_spare(has_disks ? std::make_shared<FakeDisk>() : nullptr);
    group.restore(job);
    EXPECT_EQ(group.save(job).status, HALYARD_OK);
    EXPECT_TRUE(job.run_until([&] { return job.record().members.size() == hosts + spares && job.is_settled(); }));
    job.run_for(1s + job.chance.up_to(1s));
  }

  const record::Saved& saved() const { return job.record().catalog.object(0, 1).saved.value(); }
  // They are holders, or with `of_any` also spares.
  void lose(size_t count, bool of_any = false) {
    std::vector<Host*> hosts;
    for (Host& host : job.hosts)
      if (host.is_on() && (of_any || std::ranges::count(job.record().catalog.latest_ring(), host.token) > 0))
        hosts.push_back(&host);
    job.chance.shuffle(hosts);
    for (size_t each = 0; each < count; ++each) hosts.at(each)->crash();
  }
  void expect_to_go_on() {
    ASSERT_TRUE(job.run_until([&] { return job.is_settled(); })) << job.describe();
    const Reply reply = group.restore(job);
    EXPECT_EQ(reply.found, Found::kPart) << reply.reason.data() << job.describe();
    EXPECT_EQ(group.save(job).status, HALYARD_OK);
  }

  Job job;
  Group group;
};

TEST(Wave, OfTwoHostsEveryTwoSecondsLosesNeitherTheCheckpointNorTheKeepers) {
  for_each_seed([](uint64_t seed) {
    Waves waves(seed, 6 + seed % 4, 12, seed % 3 == 0);
    for (int wave = 0; wave < 5; ++wave) waves.lose(2, seed % 5 == 0), waves.job.run_for(2s);
    waves.expect_to_go_on();
  });
}

TEST(Wave, OfAFifthOfALargeJobEveryTwoSecondsLosesNothing) {
  Waves waves(1, 40, 32);
  for (int wave = 0; wave < 3; ++wave) waves.lose(8), waves.job.run_for(2s);
  waves.expect_to_go_on();
}

TEST(Wave, ShardsAreWholeBeforeTheVerdictOnTheSpareThatThenTakesTheRanks) {
  for_each_seed([](uint64_t seed) {
    Waves waves(seed, 6, 4);
    const record::Serial first = waves.saved().layout;
    waves.lose(1), waves.job.run_for(300ms), waves.lose(1), waves.job.run_for(1600ms);
    EXPECT_FALSE(waves.job.world().closed);
    ASSERT_NE(waves.saved().layout, first);
    const record::Ring ring = waves.job.record().catalog.ring_of(0, waves.saved().layout);
    EXPECT_TRUE(std::ranges::all_of(ring, [&](Token host) { return waves.job.host(host).is_on(); }));
    ASSERT_TRUE(waves.job.run_until([&] { return waves.job.is_settled(); }));
    EXPECT_EQ(waves.job.world().hosts(), ring);
  });
}

TEST(Wave, AHostThatWasOnlyPausedKeepsItsRanksAndIsSoonNoLongerSuspected) {
  Waves waves(1, 6, 1);
  const record::Ring ring = waves.job.record().catalog.latest_ring();
  std::vector<record::Serial> layouts;
  for (int pause = 0; pause < 5; ++pause) {
    waves.job.hosts[3].is_cut_off = true;
    waves.job.run_for(1500ms);
    waves.job.hosts[3].is_cut_off = false;
    waves.job.run_for(2s);
    layouts.push_back(waves.saved().layout);
    EXPECT_EQ(waves.job.record().catalog.ring_of(0, layouts.back()), ring);
  }
  EXPECT_EQ(layouts[1], layouts.back());
  EXPECT_EQ(waves.job.world().incarnation, 0U);
  waves.expect_to_go_on();
}

TEST(Wave, ARestoreThatCouldGoBackWaitsForCutOffHostsAsLongAsItSays) {
  for (const Duration cut : {5s, 15s}) {
    Waves waves(1, 7, 3);
    Job& job = waves.job;
    for (const int host : {1, 3, 5}) job.hosts[host].is_cut_off = true;
    ASSERT_TRUE(job.run_until([&] { return job.world().incarnation == 1; }));
    job.run_for(300ms);
    const uint64_t patience = Duration(10s).count();
    std::vector<Ticket> tickets;
    for (uint32_t member = 0; member < 7; ++member)
      tickets.push_back(job.ask(1, static_cast<Rank>(member),
                                {.kind = Group::Kind::kRestore,
                                 .member = member,
                                 .members = 7,
                                 .object = 1,
                                 .count = UINT64_MAX,
                                 .patience = patience}));
    job.run_for(cut);
    for (Host& host : job.hosts) host.is_cut_off = false;
    ASSERT_TRUE(job.run_until([&] { return std::ranges::all_of(tickets, [](auto& each) { return each && *each; }); }));
    EXPECT_EQ(std::ranges::any_of(tickets, [](auto& each) { return (*each)->found == Found::kLost; }), cut > 10s);
    job.fail_rank(0);
    job.run_for(5s);
    EXPECT_FALSE(job.record().ending);
  }
}

TEST(Wave, AFullLinkIsGivenNoMoreToCarry) {
  Waves waves(1, 6, 1);
  const record::Serial first = waves.saved().layout;
  waves.job.hosts[1].report.worlds.at(0).congested = true;
  waves.job.hosts[3].is_cut_off = true;
  waves.job.run_for(1500ms);
  EXPECT_EQ(waves.job.record().catalog.of(0).current_layout(), first);
}

TEST(Wave, ANewSaveWaitsForARebuildingOnlyWhileThatGetsOn) {
  Waves waves(1, 6, 0);
  waves.job.hosts[5].crash();
  waves.job.hosts[4].store_is_deaf = true;
  ASSERT_TRUE(waves.job.run_until([&] { return waves.job.world().incarnation == 1; }));
  waves.job.run_for(100ms);
  waves.group.step += 1;
  waves.group.begin(waves.job, Group::Kind::kSave);
  const auto has_spread = [&] {
    waves.group.advance(waves.job);
    const CheckpointId next{
        0, 1, {waves.saved().checkpoint.id.stamp.run, 1, waves.saved().checkpoint.id.stamp.count + 1}};
    return std::ranges::any_of(waves.job.record().catalog.holders(waves.saved().checkpoint,
                                                                  waves.job.record().catalog.of(0).current_layout(), 1),
                               [&](const record::Holder& each) {
                                 return each.shard != record::kWhole &&
                                        waves.job.host(each.host).store->holdings().find({{next, 1}, each.shard});
                               });
  };
  EXPECT_FALSE(waves.job.run_until(has_spread, 1s));
  EXPECT_TRUE(waves.job.run_until(has_spread, 2s));
}

}  // namespace
}  // namespace halyard::launcher::store
