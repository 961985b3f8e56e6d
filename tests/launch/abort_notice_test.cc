#include "bootstrap/abort_notice.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <future>

#include "inspect/server.h"

namespace halyard {
namespace {

// The server takes calls in turn, so the forged one would come first.
TEST(AbortNotice, CountsOnlyWithTheSecret) {
  const Secret secret("a secret that is long enough");
  std::promise<AbortNotice> first;
  std::once_flag once;
  const inspect::Server server(secret, 1, loopback_address(), {}, [&](const AbortNotice& notice) {
    std::call_once(once, [&] { first.set_value(notice); });
  });
  std::vector<Endpoint> endpoints{{.host = 0}, {.host = 1, .status_port = server.port()}};
  endpoints[1].addresses.add(loopback_address());

  send_abort_notice({7, {0, 2}, 13}, Secret("another one that is long enough"), endpoints, now() + 60s);
  send_abort_notice({7, {0, 2}, -256}, secret, endpoints, now() + 60s);
  const AbortNotice heard = first.get_future().get();
  EXPECT_EQ(std::tuple(heard.job, heard.caller, heard.exit_status), std::tuple(JobId{7}, Identity{0, 2}, -256));
}

TEST(AbortNotice, ReachesAHostWhoseFirstAddressIsDown) {
  const Secret secret("a secret that is long enough");
  std::promise<void> heard;
  const inspect::Server server(secret, 1, loopback_address(), {}, [&](const AbortNotice&) { heard.set_value(); });
  std::vector<Endpoint> endpoints{{.host = 0}, {.host = 1, .status_port = server.port()}};
  endpoints[1].addresses.add(IpAddress::from_v4(htonl(INADDR_LOOPBACK + 1)));
  endpoints[1].addresses.add(loopback_address());

  send_abort_notice({7, {0, 2}, 13}, secret, endpoints, now() + 60s);
  EXPECT_EQ(heard.get_future().wait_for(30s), std::future_status::ready);
}

}  // namespace
}  // namespace halyard
