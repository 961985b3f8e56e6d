#include <gmock/gmock.h>

#include <random>

#include "record/unit/leader.h"

namespace halyard::launcher::record {
namespace {

// The planner's rule for keepers alone, on members that the test changes as losses and resizings would.
class Membership {
 public:
  explicit Membership(HostIndex hosts) : leader_(hosts, 0), next_token_(hosts + 1) {}

  const std::vector<Token>& keepers() const { return leader_.record.keepers; }
  HostIndex size() const { return leader_.record.hosts; }
  size_t left() const { return leader_.record.members.size(); }

  void lose(HostIndex first, HostIndex count) {
    std::erase_if(leader_.record.members,
                  [&](const auto& each) { return (each.second.index + size() - first) % size() < count; });
  }

  // Every index gets a host.
  void resize(HostIndex hosts) {
    if (hosts < size()) lose(hosts, size() - hosts);
    leader_.record.hosts = hosts;
    const std::map<HostIndex, Token> held = ring();
    for (HostIndex index = 0; index < hosts; ++index) {
      if (held.contains(index)) continue;
      const Applicant applicant = leader_.survey.hosts[next_token_].applicant = {{next_token_}};
      leader_.record.members[next_token_++] = {.applicant = applicant, .index = index};
    }
  }

  // Returns how often the keepers have changed.
  int settle() {
    int changes = 0;
    for (int round = 0; round < 5; ++round) {
      leader_.survey.now += kPlanInterval;
      for (const auto& [host, member] : leader_.record.members) leader_.call(host, leader_.survey.hosts.at(host));
      const Entry entry = plan_keepers({leader_.record, leader_.survey, {{}, size()}}, wanted_);
      for (const Change& change : entry) leader_.record.keepers = std::get<SetKeepers>(change).keepers;
      changes += !entry.empty();
    }
    return changes;
  }

  // In any run of under a third of the hosts that are left.
  size_t most_votes_in_a_third() const {
    std::vector<bool> votes;
    for (const auto& [index, host] : ring()) votes.push_back(leader_.record.is_keeper(host));
    size_t most = 0;
    for (size_t first = 0; first < votes.size(); ++first) {
      size_t count = 0;
      for (size_t ahead = 0; ahead < (votes.size() - 1) / 3; ++ahead) count += votes[(first + ahead) % votes.size()];
      most = std::max(most, count);
    }
    return most;
  }

 private:
  std::map<HostIndex, Token> ring() const {
    std::map<HostIndex, Token> hosts;
    for (const auto& [host, member] : leader_.record.members) hosts[member.index] = host;
    return hosts;
  }

  Leader leader_;
  WantedKeepers wanted_;
  Token next_token_;
};

TEST(KeeperSpread, AJobThatHasGrownCanLoseItsFirstHosts) {
  Membership job(16);
  job.resize(64);
  job.settle();
  EXPECT_THAT(job.keepers(), testing::Contains(testing::Le(16U)).Times(8));
  EXPECT_EQ(job.keepers().size(), 31U);
  EXPECT_EQ(job.keepers().front(), 1U) << "the leader stays";
}

TEST(KeeperSpread, ALossChangesNoOtherVote) {
  for (const HostIndex hosts : {32, 40, 64, 1000}) {
    Membership job(hosts);
    ASSERT_EQ(job.settle(), 0);
    std::vector<Token> others = job.keepers();
    others.erase(others.begin());
    job.lose(0, 1);
    EXPECT_EQ(job.settle(), 1);
    EXPECT_THAT(job.keepers(), testing::IsSupersetOf(others));
  }
}

TEST(KeeperSpread, AfterAnyHistoryNoThirdOfTheHostsHasOverTwelveVotes) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 100; ++trial) {
    const HostIndex most = trial % 10 == 0 ? 1000 : 120;
    Membership job(6 + random() % 60);
    for (int event = 0; event < 12; ++event) {
      const HostIndex count = 1 + random() % (job.size() / 3);
      if (random() % 3 == 0)
        job.resize(random() % 2 ? job.size() : 6 + random() % (most - 5));
      else if (job.left() >= count + 6)
        job.lose(random() % job.size(), count);
      ASSERT_LE(job.settle(), 1) << "trial " << trial;
      ASSERT_EQ(job.keepers().size(), std::min<size_t>(job.left(), 31)) << "trial " << trial;
      ASSERT_LE(job.most_votes_in_a_third(), 12U) << "trial " << trial << ", on " << job.left() << " hosts";
    }
  }
}

}  // namespace
}  // namespace halyard::launcher::record
