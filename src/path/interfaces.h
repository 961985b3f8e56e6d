// This machine's IP addresses, and binding to them.
#pragma once

#include <string>
#include <vector>

#include "base/endpoint.h"
#include "base/handles.h"
#include "base/settings.h"
#include "path/socket_address.h"

namespace halyard {

// One address of an interface.
struct Interface {
  std::string name;
  IpAddress address;
  bool loopback = false;
  bool has_carrier = true;
};

// Those that are up, without their link-local IPv6 addresses.
std::vector<Interface> list_interfaces();

// The addresses that match each name or CIDR block of HALYARD_INTERFACES, in that order, and with none given, all but
// loopback. If both IP versions match, only those of HALYARD_IP_VERSION are kept, or if that is not set, those of
// `otherwise`.
AddressList select_addresses(const Settings& settings, IpVersion otherwise = IpVersion::k4);

// A peer's addresses, without those that this machine has too, as every machine has that of Docker's bridge. A call to
// one would stay here, where any user could take it and pass it on. If all are this machine's, then so is the peer.
AddressList without_own(const AddressList& addresses, const std::vector<Interface>& own);
// The same, by the routes that the kernel has at this moment.
AddressList without_own(const AddressList& addresses);

// The version to use where there is a choice: HALYARD_IP_VERSION, or else IPv4 unless only IPv6 can leave this host.
IpVersion preferred_version(const Settings& settings);

// 127.0.0.1, or ::1 on a host that has only that.
IpAddress loopback_address();

struct BoundSocket {
  Fd socket;
  uint16_t port = 0;
};

// A non-blocking socket of `type` on a free port of the range; a stream socket is also listening. It takes traffic to
// `address`, which may be any_address(). That of IPv6 takes IPv4 too. A port that has been `reserved` for it is tried
// first.
BoundSocket bind_socket(int type, const IpAddress& address, PortRange ports, uint16_t reserved = 0);
// A TCP socket that does not listen, so calls to its port are refused. The kernel gives that port to nobody who does
// not ask for it. It is empty if there is none to be had.
BoundSocket reserve_port(PortRange ports);

}  // namespace halyard
