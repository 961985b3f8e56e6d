#include "bootstrap/abort_notice.h"

#include <poll.h>

#include <set>
#include <vector>

#include "base/error.h"
#include "bootstrap/sources.h"
#include "path/sockets.h"

namespace halyard {
namespace {

constexpr size_t kLaunchersToldOfAbort = 3;  // they tell the rest

std::vector<Fd> call_next_launchers(Rank rank, std::span<const Endpoint> endpoints) {
  std::vector<Fd> sockets;
  std::set<HostIndex> hosts{endpoints[rank].host};
  for (size_t distance = 1, called = 0; distance < endpoints.size() && called < kLaunchersToldOfAbort; ++distance) {
    const Endpoint& other = endpoints[(rank + distance) % endpoints.size()];
    if (other.status_port == 0 || !hosts.insert(other.host).second) continue;
    try {
      const size_t earlier = sockets.size();
      for (size_t index = 0; index < other.addresses.size(); ++index)  // any of its networks may be down
        if (Fd socket = connect_tcp(other.addresses[index], other.status_port)) sockets.push_back(std::move(socket));
      called += sockets.size() > earlier;
    } catch (const Error&) {
      break;  // no descriptor or port is left
    }
  }
  return sockets;
}

}  // namespace

void send_abort_notice(const AbortNotice& notice, const Secret& secret, std::span<const Endpoint> endpoints,
                       Time deadline) {
  const Handshake handshake(secret, notice.to_hello());
  const ByteView opening = handshake.opening();
  std::vector<Fd> sockets = call_next_launchers(notice.caller.rank, endpoints);
  while (!sockets.empty() && now() < deadline) {
    await_socket(sockets.front().get(), POLLOUT, std::min(deadline, now() + 5ms));
    std::erase_if(sockets, [&](const Fd& socket) {
      return send(socket.get(), opening.data(), opening.size(), MSG_NOSIGNAL) >= 0 || !would_block();
    });
  }
}

}  // namespace halyard
