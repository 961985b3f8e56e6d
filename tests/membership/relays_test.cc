#include "membership/relays.h"

#include <gtest/gtest.h>

#include <set>

namespace halyard {
namespace {

// One rank on each.
class Relays : public testing::TestWithParam<HostIndex> {
 protected:
  static std::vector<Endpoint> make_table() {
    std::vector<Endpoint> table(GetParam());
    for (HostIndex host = 0; host < GetParam(); ++host) table[host].host = host, table[host].status_port = 1;
    return table;
  }
  std::vector<HostIndex> between(HostIndex one, HostIndex other) const {
    std::vector<HostIndex> hosts;
    for (const Endpoint* relay : relays_between(view_, one, other)) hosts.push_back(relay->host);
    return hosts;
  }

  const std::vector<Endpoint> table_ = make_table();
  const View view_{table_, 0};
};

TEST_P(Relays, AreTheSameOtherHostsForBothEnds) {
  for (HostIndex host = 1; host < GetParam(); ++host) {
    const std::vector<HostIndex> relays = between(host, host / 2);
    EXPECT_EQ(relays, between(host / 2, host));
    std::set all(relays.begin(), relays.end());
    all.insert({host, host / 2});
    EXPECT_EQ(all.size(), relays.size() + 2);
    if (GetParam() <= 8)
      EXPECT_EQ(all.size(), GetParam());
    else if (GetParam() <= 32)
      EXPECT_GE(relays.size(), 3);
    else
      EXPECT_EQ(relays.size(), 2);
  }
}

TEST_P(Relays, OfNeighboursAreNotAllAmongTheHostsNextToThem) {
  const int near = static_cast<int>(GetParam() / 10);
  for (HostIndex host = 1; host < GetParam(); ++host) {
    const auto is_far = [&](int relay) { return std::abs(relay - static_cast<int>(host)) > near; };
    EXPECT_TRUE(std::ranges::any_of(between(host - 1, host), is_far)) << host;
  }
}

INSTANTIATE_TEST_SUITE_P(Hosts, Relays, testing::Values(3, 8, 24, 40, 220, 1000));

}  // namespace
}  // namespace halyard
