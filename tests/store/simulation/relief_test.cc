#include <gmock/gmock.h>

#include "base/digest.h"
#include "store/simulation/group.h"

namespace halyard::launcher::store {
namespace {

using Found = StoreAnswer::Found;

class Relief : public testing::Test {
 protected:
  static constexpr HostIndex kHosts = record::kLeastRingForRelief;
  static constexpr size_t kPartBytes = 16 * kBlockBytes;

  void saturate(std::initializer_list<int> hosts, uint64_t free_bytes = 1024 * kMiB) {
    for (const int host : hosts)
      job.hosts[host].store->note_load(true, free_bytes), job.hosts[host].wake_at = job.now();
    job.run_for(10ms);
  }
  void leave_free(Host& host, uint64_t bytes) { host.store->note_load(false, bytes), host.wake_at = job.now(); }
  void settle() {
    ASSERT_TRUE(job.run_until([&] { return job.is_settled(); }));
  }
  void save() {
    ASSERT_EQ(group.save(job).status, HALYARD_OK);
    settle();
  }
  const std::vector<Token>& relieved() const { return job.record().catalog.relieved; }
  // Host 4 would have rank 0's first shard.
  Host& stand_in() {
    const record::Saved& saved = job.record().catalog.object(0, 1).saved.value();
    Host& host = job.host(job.record().catalog.holders(saved.checkpoint, saved.layout, 0)[1].host);
    EXPECT_NE(host.token, job.hosts[4].token);
    return host;
  }

  Job job{1, {kHosts, 2 * kHosts}};
  // Ranks 8 and 9 are on host 4. So few members keep the tests short.
  Group group{1, {0, 8, 9, 10, 200}, kPartBytes};
};

TEST_F(Relief, ASaturatedHostHoldsOnlyItsOwnParts) {
  group = Group::of_all(2 * kHosts, 100);
  saturate({4, 5, 70});
  save();
  EXPECT_EQ(group.save(job).hosts_lost, 10);
  job.run_for(100ms);
  for (const int host : {4, 5, 70})
    EXPECT_EQ(job.hosts[host].memory.used, group.state_of(2 * host, 2).size() + group.state_of(2 * host + 1, 2).size());
}

TEST_F(Relief, NobodyGetsItIfManyAskAndNoHostThatIsShortOfMemory) {
  save();
  saturate({4}, 8 * kPartBytes);
  save();
  EXPECT_TRUE(relieved().empty());
  for (int host = 0; host <= static_cast<int>(kHosts / 8); ++host) saturate({host});
  save();
  EXPECT_TRUE(relieved().empty());
}

// Hosts 5 to 7 would stand in for host 4. Host 7 has no part of its own by which it could judge the need.
TEST_F(Relief, NoHostGetsItWhoseStandInIsShortOfMemory) {
  leave_free(job.hosts[7], 8 * kPartBytes);
  saturate({3, 4});
  save();
  EXPECT_THAT(relieved(), testing::ElementsAre(job.hosts[3].token));
}

TEST_F(Relief, ItEndsWithoutASaveOnceAStandInIsShortOfMemory) {
  saturate({4, 70});
  save();
  Host& other = stand_in();
  other.memory.is_full = true;
  leave_free(other, 0);
  job.run_for(100ms);
  EXPECT_THAT(relieved(), testing::ElementsAre(job.hosts[70].token));
  settle();
  EXPECT_EQ(group.restore(job).found, Found::kPart);
}

TEST_F(Relief, ItEndsIfASmallSpareBecomesAStandIn) {
  saturate({4});
  save();
  job.add_spare();
  leave_free(job.hosts.back(), 8 * kPartBytes);
  job.run_for(1s);
  EXPECT_THAT(relieved(), testing::ElementsAre(job.hosts[4].token));
  job.hosts[6].crash();
  ASSERT_TRUE(job.run_until([&] { return job.world().incarnation == 1; }));
  settle();
  EXPECT_TRUE(relieved().empty());
  EXPECT_EQ(group.restore(job).found, Found::kPart);
}

TEST_F(Relief, ItChangesOnlyOnceInSeveralSavesAndEndsWhenTheHostHasRecovered) {
  saturate({4});
  save();
  job.hosts[4].store->note_load(false, 1024 * kMiB);
  for (uint32_t saves = 0; saves < record::kSavesBetweenReliefs; ++saves) {
    EXPECT_THAT(relieved(), testing::ElementsAre(job.hosts[4].token));
    save();
  }
  EXPECT_TRUE(relieved().empty());
}

// The judges hold each holder to its shard, and each restore to the latest save.
class ReliefWithAFault : public Relief, public testing::WithParamInterface<int> {};

TEST_P(ReliefWithAFault, ASaveThatItInterruptsLosesNothing) {
  enum Fault { kStandInIsLost, kOwnerIsLost, kStandInIsDrained, kOwnerIsDrained, kStandInIsDeaf, kFaults };
  const int fault = GetParam() % kFaults;
  job.chance = {mix(GetParam(), 1)};
  job.add_spare(), job.add_spare();
  saturate({4, 5});
  save();
  Host &owner = job.hosts[4], &other = stand_in();
  job.percent_lost = 5;
  ++group.step;
  group.begin(job, Group::Kind::kSave);
  job.run_until([&] { return group.advance(job); }, job.chance.up_to(1ms));
  if (fault == kStandInIsLost || fault == kOwnerIsLost) (fault == kOwnerIsLost ? owner : other).crash();
  if (fault == kStandInIsDrained || fault == kOwnerIsDrained) job.drain(fault == kOwnerIsDrained ? owner : other);
  other.store_is_deaf = fault == kStandInIsDeaf;
  EXPECT_TRUE(job.run_until([&] { return group.advance(job) || job.world().incarnation > group.incarnation(); }));
  EXPECT_TRUE(fault != kStandInIsDeaf || group.worst_reply().status == HALYARD_OK);
  job.percent_lost = 0;
  other.store_is_deaf = false;
  job.run_for(100ms);
  owner.crash();
  settle();
  EXPECT_EQ(group.restore(job).found, Found::kPart);
  save();
}

INSTANTIATE_TEST_SUITE_P(Each, ReliefWithAFault, testing::Range(0, 10));

}  // namespace
}  // namespace halyard::launcher::store
