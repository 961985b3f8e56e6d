// One entry of --rendezvous.
#pragma once

#include <future>
#include <optional>
#include <string>
#include <vector>

#include "base/endpoint.h"
#include "base/handles.h"
#include "path/socket_address.h"

namespace halyard::launcher::rendezvous {

struct HubAddress {
  std::string name;  // or an address
  uint16_t port = 0;

  std::string text() const;
  // Looks the name up on another thread, since a name server can take many seconds to fail.
  std::future<std::optional<IpAddress>> resolve() const;
  // A listening socket, if `address` is this machine's and the port is free.
  Fd try_listen(IpAddress address) const;
};

// Parses ADDR:PORT[,ADDR:PORT...]. An IPv6 address is written in brackets, as in [::1]:7000.
std::vector<HubAddress> parse_hub_addresses(std::string_view text);

}  // namespace halyard::launcher::rendezvous
