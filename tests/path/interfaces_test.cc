#include "path/interfaces.h"

#include <gtest/gtest.h>

namespace halyard {
namespace {

IpAddress address(const char* text) { return parse_address(text).value_or(IpAddress()); }

TEST(PeersAddresses, LeaveOutThoseOfThisMachineUnlessThereAreNoOthers) {
  const std::vector<Interface> own{{"eth0", address("192.0.2.1")}, {"docker0", address("172.17.0.1")}};
  EXPECT_EQ(without_own({address("172.17.0.1"), address("192.0.2.2")}, own), AddressList{address("192.0.2.2")});
  const AddressList on_this_machine{address("172.17.0.1"), address("192.0.2.1")};
  EXPECT_EQ(without_own(on_this_machine, own), on_this_machine);
}

}  // namespace
}  // namespace halyard
