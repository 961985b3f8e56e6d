// One entry of --rendezvous.
#pragma once

#include <future>
#include <optional>
#include <string>
#include <vector>

#include "base/endpoint.h"
#include "base/handles.h"
#include "base/settings.h"
#include "path/socket_address.h"

namespace halyard::launcher::mesh {

struct HubAddress {
  std::string name;  // or an address
  uint16_t port = 0;

  std::string text() const;
  // Looks the name up on another thread, since a name server can take many seconds to fail.
  std::future<std::optional<IpAddress>> resolve() const;
  // A listening socket, if `address` is this machine's and the port is free.
  Fd try_listen(IpAddress address) const;
};

// How many machines serve a rendezvous that the user has not chosen. Any one is enough, so the job can still take in a
// spare after losing two of them.
constexpr size_t kChosenHubs = 3;
// The port for one of those, given HALYARD_PORTS.
uint16_t choose_hub_port(PortRange allowed, uint64_t draw);

// Parses ADDR:PORT. An IPv6 address is written in brackets, as in [::1]:7000.
HubAddress parse_hub_address(std::string_view entry);
// The same for --rendezvous, which may have several, with commas between.
std::vector<HubAddress> parse_hub_addresses(std::string_view text);

}  // namespace halyard::launcher::mesh
