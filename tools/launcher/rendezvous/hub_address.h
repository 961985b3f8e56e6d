// One entry of --rendezvous.
#pragma once

#include <future>
#include <optional>
#include <string>
#include <vector>

#include "base/endpoint.h"
#include "base/handles.h"

namespace halyard::launcher::rendezvous {

struct HubAddress {
  std::string name;  // or an address
  uint16_t port = 0;

  std::string text() const;
  // Looks the name up on another thread, since a name server can take many seconds to fail.
  std::future<std::optional<Ipv4>> resolve() const;
  // A listening socket, if `address` is this machine's and the port is free.
  Fd try_listen(Ipv4 address) const;
};

// Parses ADDR:PORT[,ADDR:PORT...].
std::vector<HubAddress> parse_hub_addresses(std::string_view text);

bool is_loopback(Ipv4 address);

}  // namespace halyard::launcher::rendezvous
