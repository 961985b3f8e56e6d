#include <gtest/gtest.h>

#include "path/socket_address.h"

namespace halyard {
namespace {

IpAddress ip(const std::string& text) { return parse_address(text).value(); }

TEST(IpAddress, SurvivesTextAndSocketAddresses) {
  for (const std::string text : {"192.0.2.7", "127.0.0.1", "::1", "2001:db8::7"}) {
    const SocketAddress address(ip(text), 7000);
    EXPECT_EQ(address_text(SocketAddress(address.get()).ip()), text);
    EXPECT_EQ(address.port(), 7000);
    EXPECT_EQ(is_loopback(ip(text)), text.ends_with('1'));
  }
  EXPECT_EQ(ip("::ffff:192.0.2.7"), ip("192.0.2.7"));
}

TEST(AddressList, HoldsFourOfIpv4OrTwoOfIpv6AndNeverAMixture) {
  EXPECT_EQ(AddressList().size(), 0);
  const AddressList v4{ip("192.0.2.1"), ip("::1"),       ip("192.0.2.1"), ip("192.0.2.2"),
                       ip("192.0.2.3"), ip("192.0.2.4"), ip("192.0.2.5")};
  ASSERT_EQ(v4.size(), 4);
  EXPECT_EQ(v4[1], ip("192.0.2.2"));
  EXPECT_EQ(v4[3], ip("192.0.2.4"));

  const AddressList v6{ip("::1"), ip("192.0.2.1"), ip("2001:db8::2"), ip("2001:db8::3")};
  ASSERT_EQ(v6.size(), 2);
  EXPECT_EQ(v6[0], ip("::1"));
  EXPECT_EQ(v6[1], ip("2001:db8::2"));
}

}  // namespace
}  // namespace halyard
