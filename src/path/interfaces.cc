#include "path/interfaces.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <net/if.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/error.h"
#include "base/text.h"
#include "path/sockets.h"

namespace halyard {
namespace {

bool matches(const Interface& interface, const std::string& selector) {
  const size_t slash = selector.find('/');
  in_addr network{};
  if (inet_pton(AF_INET, selector.substr(0, slash).c_str(), &network) != 1) return interface.name == selector;
  const uint64_t bits = slash == std::string::npos ? 32 : parse_integer(selector.substr(slash + 1), 0, 32);
  return uint64_t{ntohl(interface.address ^ network.s_addr)} >> (32 - bits) == 0;
}

bool try_port(const Fd& socket, int type, Ipv4 address, uint16_t port) {
  const sockaddr_in local = socket_address(address, port);
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local) == 0 &&
      (type != SOCK_STREAM || listen(socket.get(), SOMAXCONN) == 0))
    return true;
  if (errno != EADDRINUSE && errno != EACCES) fail_errno("listen on " + address_text(address));
  return false;
}

}  // namespace

std::vector<Interface> list_interfaces() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) fail_errno("list the network interfaces");
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry; entry = entry->ifa_next) {
    if (!entry->ifa_addr || entry->ifa_addr->sa_family != AF_INET || !(entry->ifa_flags & IFF_UP)) continue;
    interfaces.push_back({entry->ifa_name, reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr,
                          (entry->ifa_flags & IFF_LOOPBACK) != 0});
  }
  freeifaddrs(first);
  return interfaces;
}

std::vector<Ipv4> select_addresses(std::span<const std::string> selectors) {
  const std::vector<Interface> interfaces = list_interfaces();
  std::vector<Ipv4> chosen;
  const auto choose = [&](Ipv4 address) {
    if (chosen.size() < Endpoint::kMaxAddresses && std::count(chosen.begin(), chosen.end(), address) == 0)
      chosen.push_back(address);
  };
  for (const std::string& selector : selectors)
    for (const Interface& interface : interfaces)
      if (matches(interface, selector)) choose(interface.address);
  for (const Interface& interface : interfaces)
    if (selectors.empty() && !interface.loopback) choose(interface.address);

  if (chosen.empty() && !selectors.empty())
    fail(HALYARD_BAD_SETTING, "HALYARD_INTERFACES: no interface that is up matches '{}'; halyard info lists them",
         selectors.front());
  if (chosen.empty()) choose(loopback_address());
  return chosen;
}

Ipv4 loopback_address() { return htonl(INADDR_LOOPBACK); }

std::string address_text(Ipv4 address) {
  char text[INET_ADDRSTRLEN];
  return inet_ntop(AF_INET, &address, text, sizeof text);
}

sockaddr_in socket_address(Ipv4 address, uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {address}, .sin_zero = {}};
}

BoundSocket bind_socket(int type, std::span<const Ipv4> addresses, PortRange ports) {
  const Ipv4 address = addresses.size() == 1 ? addresses.front() : INADDR_ANY;
  const uint32_t count = ports.last - ports.first + 1;
  const auto start = static_cast<uint32_t>(getpid());  // so that ranks on one host seldom try the same port
  for (uint32_t attempt = 0; attempt < count; ++attempt) {
    Fd socket = Fd::checked(::socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket");
    if (type == SOCK_STREAM && ports.first != 0)  // past an earlier job's TIME_WAIT
      set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    if (!try_port(socket, type, address, ports.first + (start + attempt) % count)) continue;
    sockaddr_in local{};
    socklen_t size = sizeof local;
    getsockname(socket.get(), reinterpret_cast<sockaddr*>(&local), &size);
    return {std::move(socket), ntohs(local.sin_port)};
  }
  if (ports.first == 0) fail(HALYARD_NO_RESOURCES, "this machine has no free port; widen net.ipv4.ip_local_port_range");
  fail(HALYARD_NO_RESOURCES, "no port from {} to {} is free; widen HALYARD_PORTS", ports.first, ports.last);
}

}  // namespace halyard
