#include "launcher/world/delta_code.h"

#include <gtest/gtest.h>

#include <random>

#include "base/endpoint.h"

namespace halyard::launcher {
namespace {

std::vector<Endpoint> endpoints_of_host(HostIndex host) {
  std::mt19937_64 random(host);
  std::vector<Endpoint> endpoints(4, {.host = host,
                                      .addresses = {IpAddress::from_v4(0x01010000 | host)},
                                      .launcher_id = static_cast<uint32_t>(random())});
  for (Endpoint& each : endpoints) {
    each.pid = random() % 32768;
    each.stream_port = random();
    each.datagram_port = random();
    each.token = random();
  }
  return endpoints;
}

TEST(DeltaCode, JoinsTheListsOfAThousandHostsInUnderHalfTheirSize) {
  std::vector<Endpoint> all;
  Bytes encoded;
  for (HostIndex host = 0; host < 1000; ++host) {
    std::ranges::copy(endpoints_of_host(host), std::back_inserter(all));
    std::ranges::copy(delta_encode<Endpoint>(endpoints_of_host(host)), std::back_inserter(encoded));
  }
  EXPECT_EQ(delta_decode<Endpoint>(encoded), all);
  EXPECT_LT(encoded.size(), all.size() * sizeof(Endpoint) / 2);
}

TEST(DeltaCode, RefusesAListThatIsCutShort) {
  const Bytes encoded = delta_encode<Endpoint>(endpoints_of_host(7));
  for (size_t size = 0; size < encoded.size(); ++size)
    EXPECT_TRUE(delta_decode<Endpoint>(Bytes(encoded.begin(), encoded.begin() + size)).empty()) << size;
}

}  // namespace
}  // namespace halyard::launcher
