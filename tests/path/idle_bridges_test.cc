#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

#include "path/interfaces.h"

namespace halyard {
namespace {

TEST(Interfaces, TheOneThatIsPluggedInComesBeforeFourIdleBridges) {
  const Fd home(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "it needs root";
  EXPECT_EQ(
      std::system(
          "set -e; for i in 1 2 3 4; do ip link add idle$i type bridge; ip link add port$i master idle$i type veth; "
          "ip addr add 198.18.$i.1/24 dev idle$i; ip link set idle$i up; done; "
          "ip link add wire up type veth peer name far; ip addr add 198.18.5.1/24 dev wire; ip link set far up"),
      0);
  // The kernel takes up to a second to show a change of carrier.
  const auto first = [] { return address_text(select_addresses(Settings::parse())[0]); };
  for (const Time deadline = now() + 20s; first() != "198.18.5.1" && now() < deadline;)
    std::this_thread::sleep_for(10ms);
  EXPECT_EQ(first(), "198.18.5.1");
  setns(home.get(), CLONE_NEWNET);
}

}  // namespace
}  // namespace halyard
