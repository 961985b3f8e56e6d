// This machine's IPv4 addresses, and binding to them.
#pragma once

#include <netinet/in.h>

#include <span>
#include <string>
#include <vector>

#include "base/endpoint.h"
#include "base/handles.h"
#include "base/settings.h"

namespace halyard {

struct Interface {
  std::string name;
  Ipv4 address = 0;
  bool loopback = false;
};

// Those that are up.
std::vector<Interface> list_interfaces();

// The addresses that match each name or CIDR block, in that order. With no selectors, all but loopback.
std::vector<Ipv4> select_addresses(std::span<const std::string> selectors);

Ipv4 loopback_address();
std::string address_text(Ipv4 address);
sockaddr_in socket_address(Ipv4 address, uint16_t port);

struct BoundSocket {
  Fd socket;
  uint16_t port = 0;
};

// A non-blocking socket of `type` on a free port of the range; a stream socket is also listening. It takes traffic to
// all of `addresses`, and if there is only one, to no other.
BoundSocket bind_socket(int type, std::span<const Ipv4> addresses, PortRange ports);

}  // namespace halyard
