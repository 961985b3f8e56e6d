#include "launcher/mesh/hub_address.h"

#include <netdb.h>

#include "base/error.h"
#include "base/text.h"
#include "base/threads.h"
#include "path/interfaces.h"

namespace halyard::launcher::mesh {
namespace {

// Every launcher must choose the same of a name's addresses, since the hub listens on only one.
std::optional<IpAddress> look_up(const std::string& name, IpVersion preferred) {
  const addrinfo wanted{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(name.c_str(), nullptr, &wanted, &found) != 0) return std::nullopt;
  std::optional<IpAddress> chosen;
  for (const addrinfo* entry = found; entry; entry = entry->ai_next) {
    const IpAddress address = SocketAddress(entry->ai_addr).ip();
    if (is_link_local(address)) continue;
    if (!chosen || (chosen->version() != preferred && address.version() == preferred)) chosen = address;
  }
  freeaddrinfo(found);
  return chosen;
}

Fd try_listen_at(const IpAddress& address, uint16_t port) {
  try {
    return bind_socket(SOCK_STREAM, address, {port, port}).socket;
  } catch (const Error&) {
    return {};
  }
}

}  // namespace

std::string HubAddress::text() const {
  return name.find(':') == std::string::npos ? fmt::format("{}:{}", name, port) : fmt::format("[{}]:{}", name, port);
}

std::future<std::optional<IpAddress>> HubAddress::resolve() const {
  const auto answer = std::make_shared<std::promise<std::optional<IpAddress>>>();
  std::future<std::optional<IpAddress>> future = answer->get_future();
  if (const auto address = parse_address(name)) {
    answer->set_value(address);
    return future;
  }
  const IpVersion preferred = preferred_version(Settings::from_environment());
  start_thread("halyard-resolve", [answer, name = name, preferred] {
    answer->set_value(look_up(name, preferred));
  }).detach();
  return future;
}

Fd HubAddress::try_listen(IpAddress address) const {
  if (!is_loopback(address) || parse_address(name) || name == "localhost") return try_listen_at(address, port);
  // Debian gives a machine's own name a loopback address, which is not where the other machines will call. They may
  // use either version, and the IPv6 wildcard takes both. A kernel without IPv6 refuses it.
  Fd listener = try_listen_at(any_address(IpVersion::k6), port);
  return listener ? std::move(listener) : try_listen_at(any_address(IpVersion::k4), port);
}

HubAddress parse_hub_address(std::string_view entry) {
  const size_t colon = entry.rfind(':');
  if (colon == 0 || colon == std::string_view::npos || entry.ends_with(']'))
    fail(HALYARD_BAD_SETTING, "'{}' is not ADDR:PORT", entry);
  std::string name(entry.substr(0, colon));
  if (name.starts_with('[') && name.ends_with(']')) {
    name = name.substr(1, name.size() - 2);
    const std::optional<IpAddress> address = parse_address(name.substr(0, name.find('%')));
    if (!address) fail(HALYARD_BAD_SETTING, "'{}' is not an IPv6 address", name);
    if (is_link_local(*address))
      fail(HALYARD_BAD_SETTING, "{} is link-local; use a global or unique local address", name);
  } else if (name.find(':') != std::string::npos) {
    fail(HALYARD_BAD_SETTING, "'{}' is not ADDR:PORT; write an IPv6 address in brackets, as in [::1]:7000", entry);
  }
  return {name, static_cast<uint16_t>(parse_integer(entry.substr(colon + 1), 1, UINT16_MAX))};
}

uint16_t choose_hub_port(PortRange allowed, uint64_t draw) {
  constexpr PortRange kDefaultPorts{10000, 16000};  // below Linux's ephemeral ports, and above most services'
  const PortRange ports = allowed.first ? allowed : kDefaultPorts;
  return ports.first + draw % (ports.last - ports.first + 1);
}

std::vector<HubAddress> parse_hub_addresses(std::string_view text) {
  std::vector<HubAddress> hub_addresses;
  try {
    for (const std::string_view entry : split(text, ',')) hub_addresses.push_back(parse_hub_address(entry));
  } catch (const Error& error) {
    fail(HALYARD_INVALID_ARGUMENT, "--rendezvous: {}", error.what());
  }
  return hub_addresses;
}

}  // namespace halyard::launcher::mesh
