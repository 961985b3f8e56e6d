#include "launcher/watch/rejection_watch.h"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>

#include "path/interfaces.h"
#include "path/sockets.h"

namespace halyard::launcher {
namespace {

// A port of the loopback whose queue is full, so that calls to it get no answer.
struct SilentPort {
  SilentPort() {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    EXPECT_EQ(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    getsockname(listener.get(), reinterpret_cast<sockaddr*>(&address), &size);
    listen(listener.get(), 0);
    launchers[0] = {.stream_port = ntohs(address.sin_port), .addresses = {loopback_address()}};
    first_call = connect_tcp(loopback_address(), launchers[0].stream_port);
    pollfd queued{.fd = listener.get(), .events = POLLIN};
    EXPECT_EQ(poll(&queued, 1, 60'000), 1);
  }

  Fd listener{socket(AF_INET, SOCK_STREAM, 0)};
  Fd first_call;
  std::array<Endpoint, 1> launchers;
};

// A firewall's rejections are limited in rate, so they come with silences between them.
TEST(RejectionWatch, SilenceNeitherShowsACutNorClearsAHost) {
  SilentPort port;
  Loop loop;
  bool is_cut = false;
  const RejectionWatch watch(loop, port.launchers, UINT64_MAX, 1s, [&](size_t) { is_cut = true; });
  const auto run_for = [&](Duration span) {
    for (const Time end = now() + span; !is_cut && now() < end;) loop.run_once(end);
  };
  run_for(3s);
  EXPECT_FALSE(is_cut);
  const Fd taken(accept(port.listener.get(), nullptr, nullptr));  // so that no connection is reset, and counted
  port.listener = {};
  run_for(30s);
  EXPECT_TRUE(is_cut);
}

}  // namespace
}  // namespace halyard::launcher
