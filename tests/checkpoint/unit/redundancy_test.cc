#include <gmock/gmock.h>

#include <bit>
#include <numeric>
#include <random>
#include <set>

#include "checkpoint/changes.h"
#include "checkpoint/shard_map.h"

namespace halyard::checkpoint {
namespace {

Bytes random_state(size_t bytes) {
  std::mt19937 random(bytes);
  Bytes state(ErasureCode::padded_bytes(bytes));
  std::generate_n(state.begin(), bytes, [&] { return static_cast<std::byte>(random()); });
  return state;
}

void expect_every_choice_to_decode(ErasureCode code, size_t bytes) {
  const Bytes state = random_state(bytes);
  const size_t shard_bytes = code.shard_bytes(bytes);
  Bytes parities(code.parity * shard_bytes);
  code.encode(state, shard_bytes, parities);
  for (unsigned choice = 0; choice < 1U << code.shards(); ++choice) {
    if (std::popcount(choice) != code.data) continue;
    std::vector<ErasureCode::Piece> pieces;
    for (int index = 0; index < code.shards(); ++index)
      if (choice >> index & 1) pieces.push_back({index, code.shard(index, state, shard_bytes, parities)});
    Bytes decoded(state.size());
    code.decode(pieces, decoded);
    ASSERT_TRUE(decoded == state) << code.data << "+" << code.parity << ", " << bytes << " bytes, shards " << choice;
  }
}

TEST(ErasureCode, AnyOfTheShardsAsManyAsTheDataGiveTheStateBack) {
  for (int data = 1; data <= kMaxDataShards; ++data)
    for (int parity = 0; parity < kMaxHostsLost; ++parity)
      for (const size_t bytes : {0, 1, 255, 256, 257, 10'007}) expect_every_choice_to_decode({data, parity}, bytes);
}

TEST(ErasureCode, AShardWithItsChangesAppliedIsTheNewShard) {
  constexpr size_t kBytes = 40 * kChangeBlockBytes + 77;
  const Bytes before = random_state(kBytes);
  Bytes now = before;
  for (const size_t at : {size_t{0}, 13 * kChangeBlockBytes, 14 * kChangeBlockBytes - 1, kBytes - 1})
    now[at] = ~now[at];
  for (const ErasureCode code : {ErasureCode{1, 1}, ErasureCode{3, 0}, ErasureCode{4, 2}}) {
    const size_t shard_bytes = code.shard_bytes(kBytes);
    Bytes old_parities(code.parity * shard_bytes);
    Bytes new_parities = old_parities;
    code.encode(before, shard_bytes, old_parities);
    code.encode(now, shard_bytes, new_parities);
    for (int index = 0; index < code.shards(); ++index) {
      const ByteView old_shard = code.shard(index, before, shard_bytes, old_parities);
      const ByteView new_shard = code.shard(index, now, shard_bytes, new_parities);
      Bytes patched(old_shard.begin(), old_shard.end());
      size_t sent = 0;
      for (const auto [offset, bytes] : changed_ranges(code, index, shard_bytes, before, now)) {
        std::ranges::copy(new_shard.subspan(offset, bytes), &patched[offset]);
        sent += bytes;
      }
      EXPECT_TRUE(std::ranges::equal(patched, new_shard)) << code.data << "+" << code.parity << ", shard " << index;
      EXPECT_LE(sent, 4 * kChangeBlockBytes);
    }
  }
}

// Host h has sizes[h] members, dealt out in turn.
std::vector<uint64_t> machines_with(std::vector<int> sizes) {
  std::vector<uint64_t> machines;
  while (std::reduce(sizes.begin(), sizes.end()) > 0)
    for (size_t host = 0; host < sizes.size(); ++host)
      if (sizes[host] > 0) --sizes[host], machines.push_back(host);
  return machines;
}

bool survives(const ShardMap& shard_map, std::span<const uint64_t> machines, const std::set<uint64_t>& lost) {
  for (Member owner = 0; owner < std::ssize(machines); ++owner) {
    const auto is_left = [&](Member member) { return !lost.contains(machines[member]); };
    if (!is_left(owner) && std::ranges::count_if(shard_map.holders_of(owner), is_left) < shard_map.code().data)
      return false;
  }
  return true;
}

TEST(ShardMap, SurvivesEveryLossOfAsManyHostsAsItSays) {
  for (const auto& sizes : std::vector<std::vector<int>>{
           {1, 1}, {2, 2, 2}, {1, 5, 2, 1}, {4, 4, 4, 4, 4}, {1, 1, 1, 1, 1, 1}, {3, 1, 2, 7, 1, 1, 2, 2, 4}}) {
    const std::vector<uint64_t> machines = machines_with(sizes);
    for (const auto kind : {HALYARD_REDUNDANCY_COPIES, HALYARD_REDUNDANCY_ERASURE_CODE}) {
      for (int wanted = 1; wanted <= kMaxHostsLost; ++wanted) {
        const ShardMap shard_map(machines, {kind, wanted});
        ASSERT_EQ(shard_map.tolerance().hosts, std::min<int>(wanted, sizes.size() - 1));
        for (unsigned choice = 0; choice < 1U << sizes.size(); ++choice) {
          std::set<uint64_t> lost;
          for (size_t host = 0; host < sizes.size(); ++host)
            if (choice >> host & 1) lost.insert(host);
          if (std::ssize(lost) > shard_map.tolerance().hosts) continue;
          ASSERT_TRUE(survives(shard_map, machines, lost)) << sizes.size() << " hosts, losing " << choice;
        }
      }
    }
  }
}

TEST(ShardMap, ASingleCopySurvivesTwoAdjacentHostsButNotEveryTwo) {
  for (uint64_t hosts = 4; hosts <= 17; ++hosts) {
    const std::vector<uint64_t> machines = machines_with(std::vector<int>(hosts, 2));
    const ShardMap shard_map(machines, {HALYARD_REDUNDANCY_COPIES, 1});
    for (uint64_t host = 0; host < hosts; ++host)
      EXPECT_TRUE(survives(shard_map, machines, {host, (host + 1) % hosts}));
    EXPECT_FALSE(survives(shard_map, machines, {0, hosts / 2}));
  }
}

TEST(ShardMap, OnAThousandHostsALongRunOfAdjacentOnesMayBeLostAndEachMemberHoldsAsManyShards) {
  const std::vector<uint64_t> machines = machines_with(std::vector<int>(1024, 4));
  const ShardMap shard_map(machines, {});
  std::set<uint64_t> lost;
  for (uint64_t host = 900; host < 1200; ++host) lost.insert(host % 1024);
  EXPECT_TRUE(survives(shard_map, machines, lost));
  for (const Member holder : {0, 1023, 4095}) {
    const std::vector<Member> owners = shard_map.owners_held_by(holder);
    EXPECT_EQ(std::set(owners.begin(), owners.end()).size(), shard_map.code().shards());
    for (const Member owner : owners) EXPECT_THAT(shard_map.holders_of(owner), testing::Contains(holder));
  }
}

TEST(ShardMap, AGroupOnOneHostSurvivesRanksButNoHost) {
  const ShardMap shard_map(machines_with({5}), {});
  EXPECT_EQ(shard_map.tolerance().hosts, 0);
  EXPECT_EQ(shard_map.tolerance().ranks, 2);
  EXPECT_TRUE(survives(shard_map, std::vector<uint64_t>{0, 1, 2, 3, 4}, {1, 2}));
  EXPECT_TRUE(ShardMap(machines_with({1}), {}).holders_of(0).empty());
}

TEST(ShardMap, OneHostThatStaysHoldsAllThatTheDrainedOnesHad) {
  const std::vector<uint64_t> machines = machines_with({2, 2, 2, 2});
  std::vector<bool> leaving;
  for (const uint64_t machine : machines) leaving.push_back(machine != 2);
  const ShardMap shard_map(machines, {}, leaving);
  EXPECT_TRUE(survives(shard_map, machines, {0, 1, 3}));
  EXPECT_TRUE(survives(shard_map, machines, {2}));
}

TEST(ShardMap, HostsThatAreBeingDrainedHoldNothing) {
  const std::vector<uint64_t> machines = machines_with({2, 2, 2, 2, 2, 2, 2});
  std::vector<bool> leaving;
  for (const uint64_t machine : machines) leaving.push_back(machine % 2 == 0);
  EXPECT_TRUE(survives(ShardMap(machines, {}, leaving), machines, {0, 2, 4, 6, 3}));
}

// Otherwise a notice to one host of three would make the job less safe than that host's sudden loss does.
TEST(ShardMap, ADrainSurvivesEveryLossThatTheSameHostsFailingWouldHave) {
  for (int hosts = 2; hosts <= 8; ++hosts) {
    const std::vector<uint64_t> machines = machines_with(std::vector<int>(hosts, 2));
    for (int wanted = 1; wanted <= kMaxHostsLost; ++wanted) {
      const Redundancy redundancy{.hosts_lost = wanted};
      const int usual = ShardMap(machines, redundancy).tolerance().hosts;
      for (int drained = 1; drained <= usual; ++drained) {
        std::vector<bool> leaving;
        for (const uint64_t machine : machines) leaving.push_back(std::cmp_less(machine, drained));
        const ShardMap shard_map(machines, redundancy, leaving);
        for (unsigned choice = (1U << drained) - 1; choice < 1U << hosts; choice += 1U << drained) {
          std::set<uint64_t> lost;
          for (int host = 0; host < hosts; ++host)
            if (choice >> host & 1) lost.insert(host);
          if (std::ssize(lost) > usual) continue;
          EXPECT_TRUE(survives(shard_map, machines, lost))
              << hosts << " hosts, level " << wanted << ", " << drained << " drained, losing " << choice;
        }
      }
    }
  }
}

TEST(ShardMap, LoneGuestsHoldNothingIfTheyHaveNoRoomForTheirMachinesShare) {
  const std::vector<uint64_t> machines = machines_with({5, 5, 1, 1});
  EXPECT_EQ(ShardMap(machines, {.most_held = 6 * kPartsOfState}).tolerance().hosts, 2);
  const ShardMap shard_map(machines, {.most_held = 4 * kPartsOfState});
  EXPECT_TRUE(shard_map.fits());
  EXPECT_EQ(shard_map.tolerance().hosts, 1);
  for (Member holder = 0; holder < std::ssize(machines); ++holder)
    EXPECT_LE(shard_map.owners_held_by(holder).size(), 4U * shard_map.code().data);
  for (uint64_t host = 0; host < 4; ++host) EXPECT_TRUE(survives(shard_map, machines, {host}));
}

TEST(ShardMap, ASaveForAnyLeaversButTheWholeGroupSurvivesThemAll) {
  for (const auto& sizes : std::vector<std::vector<int>>{{5}, {2, 2}, {1, 4, 2}, {2, 2, 2, 2}, {2, 1, 1, 2, 1, 1, 2}}) {
    const std::vector<uint64_t> machines = machines_with(sizes);
    for (unsigned choice = 1; choice < 1U << machines.size(); ++choice) {
      std::vector<bool> leaving(machines.size());
      for (size_t member = 0; member < machines.size(); ++member) leaving[member] = choice >> member & 1;
      for (int wanted = 1; wanted <= kMaxHostsLost; ++wanted)
        ASSERT_EQ(ShardMap(machines, {.hosts_lost = wanted}, leaving).survives(leaving),
                  std::ranges::count(leaving, false) > 0)
            << sizes.size() << " hosts, level " << wanted << ", leavers " << choice;
    }
  }
}

TEST(ShardMap, OnlyLossesThatLeaveAMajorityOfTheJobCount) {
  const std::vector<uint64_t> group{0, 1, 2};
  EXPECT_EQ(hosts_that_leave_majority(group, {{0, 2}, {1, 2}, {2, 2}, {3, 2}}), 1);
  EXPECT_EQ(hosts_that_leave_majority(group, {{0, 2}, {1, 2}, {2, 2}, {3, 2}, {4, 1}}), 2);
  EXPECT_EQ(hosts_that_leave_majority(group, {{0, 1}, {1, 4}, {2, 1}, {3, 2}}), 0);
  EXPECT_EQ(hosts_that_leave_majority(group, {{0, 1}, {1, 1}, {2, 1}, {3, 9}}), 3);
}

TEST(ShardMap, ADrainChangesOnlyTheHoldersOnTheDrainedHost) {
  const std::vector<uint64_t> machines = machines_with(std::vector<int>(1000, 4));
  std::vector<bool> leaving;
  for (const uint64_t machine : machines) leaving.push_back(machine == 400);
  const ShardMap usual(machines, {});
  const ShardMap draining(machines, {}, leaving);
  for (Member owner = 0; owner < std::ssize(machines); ++owner) {
    const std::vector<Member> before = usual.holders_of(owner);
    const std::vector<Member> after = draining.holders_of(owner);
    ASSERT_EQ(before.size(), after.size());
    for (size_t shard = 0; shard < before.size(); ++shard)
      ASSERT_EQ(before[shard] != after[shard], leaving[before[shard]]) << "member " << owner;
  }
}

}  // namespace
}  // namespace halyard::checkpoint
