#include <gmock/gmock.h>

#include "base/text.h"
#include "halyard/checkpoint.h"
#include "store/simulation/group.h"

namespace halyard::launcher::store {
namespace {

using testing::HasSubstr;
using Found = StoreAnswer::Found;

void await_restart(Job& job) {
  const Incarnation before = job.world().incarnation;
  ASSERT_TRUE(job.run_until([&] { return job.world().incarnation > before; }));
}

void restart(Job& job) {
  job.fail_rank(0);
  await_restart(job);
}

void settle(Job& job) {
  ASSERT_TRUE(job.run_until([&] { return job.is_settled(); }));
}

size_t memory_of(const Job& job) {
  size_t bytes = 0;
  for (const Host& host : job.hosts) bytes += host.memory.used;
  return bytes;
}

TEST(Store, ARankThatHasNotMovedRestoresWithoutTheNetwork) {
  for (const HostIndex hosts : {1, 2, 3, 6}) {
    Job job(1, {hosts, 7});
    Group group = Group::of_all(7);
    EXPECT_EQ(group.restore(job).found, Found::kNothing);
    EXPECT_EQ(group.save(job).hosts_lost, static_cast<int>(hosts - 1) / 2);
    job.shard_traffic = 0;
    restart(job);
    EXPECT_EQ(group.restore(job).found, Found::kPart);
    EXPECT_EQ(job.shard_traffic, 0U);
  }
}

TEST(Store, ASaveTakesAFewRoundTrips) {
  Job job(1, {6, 12});
  Group group = Group::of_all(12);
  group.save(job);
  const Time before = job.now();
  group.save(job);
  EXPECT_LT(job.now() - before, 2ms);
}

// Only one in a thousand of the longest messages would pass.
TEST(Store, SavesAndRestoresThoughOnePacketIn25IsDamaged) {
  for (const uint64_t seed : {1, 2, 3}) {
    Job job(seed, {6, 6});
    Group group = Group::of_all(6, 2 * kMiB + 77);
    job.percent_damaged = 4;
    Time before = job.now();
    EXPECT_EQ(group.save(job).status, HALYARD_OK);
    EXPECT_LT(job.now() - before, 2s);
    job.run_for(10s);  // so the fetch begins with long messages
    job.hosts[0].crash(), job.hosts[2].crash();
    await_restart(job);
    before = job.now();
    EXPECT_EQ(group.restore(job).found, Found::kPart);
    EXPECT_LT(job.now() - before, 10s);
  }
}

TEST(Store, SendsOnlyWhatHasChangedAndKeepsOnlyTheLatest) {
  Job job(1, {6, 6});
  Group group = Group::of_all(6, 4 * kMiB);
  group.percent_changing = 10;
  constexpr double kState = 6 * 4 * kMiB;
  group.save(job);
  EXPECT_NEAR(std::exchange(job.shard_traffic, 0) / kState, 1.25, 0.01);
  group.save(job);
  EXPECT_NEAR(job.shard_traffic / kState, 0.125, 0.02);
  EXPECT_NEAR(memory_of(job) / kState, 2.25, 0.01);
  job.hosts[0].crash(), job.hosts[2].crash();
  await_restart(job);
  EXPECT_EQ(group.restore(job).found, Found::kPart);
}

TEST(Store, SendsOnlyWhatHasChangedOfAPartWhoseSizeVaries) {
  for (const uint16_t redundancy : {HALYARD_REDUNDANCY_DEFAULT, HALYARD_REDUNDANCY_COPIES}) {
    Job job(1, {6, 6});
    Group group = Group::of_all(6, 2 * kMiB - 100 * kKiB);
    group.redundancy = redundancy;
    group.percent_changing = 0;
    group.most_extra_bytes = 200 * kKiB;
    group.save(job);
    const size_t whole = std::exchange(job.shard_traffic, 0);
    for (int save = 0; save < 5; ++save) group.save(job);
    EXPECT_LT(job.shard_traffic, whole / 2);
    job.hosts[0].crash(), job.hosts[2].crash();
    await_restart(job);
    EXPECT_EQ(group.restore(job).found, Found::kPart);
  }
}

TEST(Store, AGroupOnOneHostSurvivesThatHost) {
  Job job(1, {4, 8});
  Group group(1, {2, 3}, 100'000);
  EXPECT_EQ(group.save(job).hosts_lost, 1);
  job.host_of(2).crash();
  await_restart(job);
  EXPECT_EQ(group.restore(job).found, Found::kPart);
}

TEST(Store, EveryHostCanBeLostInTurnWithNoRanksHelp) {
  Job job(1, {6, 12});
  Group group = Group::of_all(12);
  group.save(job);
  for (int host = 0; host < 6; host += 2) {
    job.hosts[host].crash(), job.hosts[host + 1].crash();
    job.add_spare(), job.add_spare();
    job.run_for(10s);
  }
  EXPECT_EQ(group.restore(job).found, Found::kPart);
}

TEST(Store, HostsWithNoticeHandOverAndLeaveAtOnceEvenIfTheyAreAll) {
  for (const HostIndex hosts : {1, 7}) {
    Job job(1, {hosts, 7});
    Group group = Group::of_all(7);
    group.save(job);
    job.add_spare();
    job.run_for(1s);
    for (HostIndex host = 0; host < hosts; ++host) job.hosts[host].report.notice.emplace();
    EXPECT_TRUE(job.run_until([&] { return std::ranges::count_if(job.hosts, &Host::is_on) == 1; }, 3s));
    EXPECT_EQ(group.restore(job).found, Found::kPart);
  }
}

TEST(Store, WaitsForFourTenthsOfTheHostsThatAreCutOff) {
  Job job(1, {40, 80});
  Group group = Group::of_all(80, 20 * kBlockBytes);
  EXPECT_EQ(group.save(job).hosts_lost, 9);
  for (int host = 0; host < 16; ++host) job.hosts[host].is_cut_off = true;
  await_restart(job);
  group.begin(job, Group::Kind::kRestore);
  EXPECT_FALSE(job.run_until([&] { return group.advance(job); }, 8s)) << job.describe();
  for (Host& host : job.hosts) host.is_cut_off = false;
  job.run_for(10s);
  EXPECT_EQ(group.restore(job).found, Found::kPart);
}

TEST(Store, ALargeJobSurvivesATenthOfItsHostsTwice) {
  Job job(1, {130, 260});
  Group group = Group::of_all(260, 17 * kBlockBytes);
  EXPECT_EQ(group.save(job).hosts_lost, 10);
  for (int time = 0; time < 2; ++time) {
    std::vector<Token> hosts = job.world().hosts();
    job.chance.shuffle(hosts);
    for (int lost = 0; lost < 13; ++lost) job.host(hosts[lost]).crash();
    settle(job);
  }
  EXPECT_EQ(group.restore(job).found, Found::kPart);
}

// STORE_HOSTS sets the size. The leader's bytes include those that it would have handled in that time anyway.
TEST(Store, ASaveCostsTheLeaderAFewShortMessagesForEachHostWhateverItsRanks) {
  const char* chosen = getenv("STORE_HOSTS");
  const auto hosts = static_cast<HostIndex>(chosen ? parse_integer(chosen, 40, 10'000) : 64);
  for (const Rank each : {1, 4}) {
    const Rank ranks = static_cast<Rank>(hosts) * each;
    Job job(1, {hosts, ranks});
    Group group = Group::of_all(ranks, 100);
    group.save(job);
    job.run_for(100ms);
    for (Host& host : job.hosts) host.bytes_sent = host.bytes_received = 0;
    const Time began = job.now();
    const record::Version before = job.record().version;
    group.save(job);
    const Duration took = job.now() - began;
    job.run_for(10ms);
    const Host& leader = *std::ranges::max_element(job.hosts, {}, &Host::bytes_received);
    fmt::print("{} ranks on {} hosts: {} us; the leader got {} bytes and sent {}\n", ranks, hosts, took / 1us,
               leader.bytes_received, leader.bytes_sent);
    EXPECT_EQ(job.record().version, before + 1);
    EXPECT_LT(leader.bytes_received + leader.bytes_sent, hosts * 2 * kKiB);
  }
}

TEST(Store, ALostCheckpointIsAnErrorThatNamesItsHolders) {
  Job job(1, {7, 7});
  Group group = Group::of_all(7);
  group.save(job);
  for (const int host : {1, 2, 3}) job.hosts[host].crash();
  job.run_for(8s);
  const Reply reply = group.restore(job);
  EXPECT_EQ(reply.found, Found::kLost);
  EXPECT_EQ(reply.step, 1U);
  EXPECT_THAT(reply.reason.data(), HasSubstr("hosts 1, 2 and 3"));
}

TEST(Store, AHolderThatIsSilentOrHasNoMemoryFailsOnlyThatSave) {
  Job job(1, {5, 5});
  Group group = Group::of_all(5);
  group.save(job);
  for (bool* flaw : {&job.hosts[3].memory.is_full, &job.hosts[3].store_is_deaf}) {
    *flaw = true;
    EXPECT_EQ(group.save(job).status, HALYARD_NO_RESOURCES);
    *flaw = false;
  }
  restart(job);
  EXPECT_EQ(group.restore(job).step, 1U);
  EXPECT_EQ(group.save(job).status, HALYARD_OK);
}

TEST(Store, AHolderThatTakesNothingIsRoutedRoundAndTriedAgainLater) {
  Job job(1, {5, 5});
  Group group(1, {0}, 100'000);
  group.save(job);
  Host& deaf = job.hosts[3];
  deaf.store_is_deaf = true;
  EXPECT_EQ(group.save(job).status, HALYARD_OK);
  EXPECT_EQ(std::ranges::count(job.record().catalog.latest_ring(), deaf.token), 0);
  deaf.store_is_deaf = false;
  job.run_for(130s);
  EXPECT_EQ(std::ranges::count(job.record().catalog.latest_ring(), deaf.token), 1);
  EXPECT_EQ(group.save(job).hosts_lost, 2);
  EXPECT_EQ(job.world().incarnation, 0U);
}

TEST(Store, OnlyAMinorityOfTheHoldersIsRoutedRound) {
  Job job(1, {4, 4});
  Group group(1, {0}, 100'000);
  group.save(job);
  job.hosts[2].store_is_deaf = job.hosts[3].store_is_deaf = true;
  EXPECT_EQ(group.save(job).status, HALYARD_NO_RESOURCES);
  EXPECT_EQ(std::ranges::count(job.record().catalog.latest_ring(), kNoToken), 1);
}

TEST(Store, ASaveGoesOnWhenASpareThatHoldsItIsLost) {
  Job job(1, {2, 4});
  Group group = Group::of_all(4);
  Host& spare = job.add_spare();
  job.run_for(2s);
  EXPECT_EQ(group.save(job).hosts_lost, 1);
  spare.crash();
  EXPECT_EQ(group.save(job).status, HALYARD_OK);
  EXPECT_EQ(job.world().incarnation, 0U);
}

TEST(Store, ASaveOfAClosedIncarnationIsNotCommitted) {
  Job job(1, {3, 3});
  Group group = Group::of_all(3);
  group.save(job);
  for (const bool closed : {false, true}) {
    record::Record record = job.record();
    record::Saved next = *record.catalog.object(0, 1).saved;
    next.checkpoint.id.stamp.count = next.checkpoint.step = 2;
    record.worlds[0].closed = closed;
    record::apply(record, record::CatalogChange{0, record::CatalogChange::Commit{next}});
    EXPECT_EQ(record.catalog.object(0, 1).saved->checkpoint.step, closed ? 1U : 2U);
  }
}

TEST(Store, OnlyWorkThatNoEarlierIncarnationHadIsProgress) {
  Job job(1, {3, 3});
  Group group = Group::of_all(3);
  const auto is_progress = [&](uint64_t step) {
    restart(job);
    if (group.restore(job).found != Found::kPart) group.call(job, Group::Kind::kBegin);
    group.step = step;
    EXPECT_EQ(group.call(job, Group::Kind::kSave).status, HALYARD_OK);
    return job.world().restarts_in_a_row == 0;
  };
  EXPECT_FALSE(is_progress(0));
  EXPECT_TRUE(is_progress(5));
  EXPECT_FALSE(is_progress(5));
  group.call(job, Group::Kind::kForget);
  job.run_for(1s);
  EXPECT_EQ(memory_of(job), 0U);
  EXPECT_FALSE(is_progress(3));
}

TEST(Store, RemembersFewForgottenObjectsYetTakesNoneForProgress) {
  Job job(1, {1, 1});
  constexpr size_t kObjects = 2 * record::kMostForgotten;
  for (const bool is_repeat : {false, true}) {
    for (size_t object = 0; object < kObjects; ++object) {
      Group group(object, {0}, 10);
      const Found found = group.restore(job).found;
      EXPECT_TRUE(object > 0 || found == (is_repeat ? Found::kForgotten : Found::kNothing));
      group.save(job);
      group.call(job, Group::Kind::kForget);
    }
    if (!is_repeat) restart(job);
  }
  settle(job);
  EXPECT_EQ(job.record().catalog.of(0).forgotten.size(), record::kMostForgotten);
  EXPECT_EQ(job.world().restarts_in_a_row, 1U);
  Group(kObjects, {0}, 10).save(job);
  EXPECT_EQ(job.world().restarts_in_a_row, 0U);
}

}  // namespace
}  // namespace halyard::launcher::store
