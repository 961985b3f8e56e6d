#include "launcher/rendezvous/hub_client.h"

#include <gtest/gtest.h>

namespace halyard::launcher::rendezvous {
namespace {

constexpr unsigned kTicks = 120;

bool pings(HostIndex host, HostIndex hosts, unsigned tick) { return is_time_to_ping(tick, host, hosts); }

TEST(Pings, OfAThousandHostsComeToTheHubAtFewerThanAHundredInAnySecond) {
  for (unsigned tick = 0; tick < kTicks; ++tick) {
    int count = 0;
    for (HostIndex host = 0; host < 1000; ++host) count += pings(host, 1000, tick);
    EXPECT_LT(count, 100) << tick;
  }
}

// A launcher gives its hub up after 20 s of silence.
TEST(Pings, AreNeverSoFarApartThatAHealthyHubIsGivenUp) {
  for (const auto& [hosts, longest_gap] : {std::pair(2u, 5u), {256, 5}, {1000, 12}, {4096, 12}}) {
    for (HostIndex host = 0; host < hosts; ++host) {
      for (unsigned tick = 1, latest = 0; tick < kTicks; ++tick) {
        ASSERT_LE(tick - latest, longest_gap) << "host " << host << " of " << hosts;
        if (pings(host, hosts, tick)) latest = tick;
      }
    }
  }
}

}  // namespace
}  // namespace halyard::launcher::rendezvous
