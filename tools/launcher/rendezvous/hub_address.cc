#include "launcher/rendezvous/hub_address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include "base/error.h"
#include "base/text.h"
#include "base/threads.h"
#include "path/interfaces.h"

namespace halyard::launcher::rendezvous {
namespace {

std::optional<Ipv4> as_number(const std::string& name) {
  in_addr address{};
  if (inet_pton(AF_INET, name.c_str(), &address) != 1) return std::nullopt;
  return address.s_addr;
}

std::optional<Ipv4> look_up(const std::string& name) {
  const addrinfo wanted{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(name.c_str(), nullptr, &wanted, &found) != 0) return std::nullopt;
  const Ipv4 address = reinterpret_cast<const sockaddr_in*>(found->ai_addr)->sin_addr.s_addr;
  freeaddrinfo(found);
  return address;
}

}  // namespace

std::string HubAddress::text() const { return fmt::format("{}:{}", name, port); }

std::future<std::optional<Ipv4>> HubAddress::resolve() const {
  const auto answer = std::make_shared<std::promise<std::optional<Ipv4>>>();
  std::future<std::optional<Ipv4>> future = answer->get_future();
  if (const auto address = as_number(name))
    answer->set_value(address);
  else
    start_thread("halyard-resolve", [answer, name = name] { answer->set_value(look_up(name)); }).detach();
  return future;
}

Fd HubAddress::try_listen(Ipv4 address) const {
  // Debian gives a machine's own name a loopback address, which is not where the other machines will call.
  if (is_loopback(address) && !as_number(name) && name != "localhost") address = INADDR_ANY;
  try {
    return bind_socket(SOCK_STREAM, {&address, 1}, {port, port}).socket;
  } catch (const Error&) {
    return {};
  }
}

std::vector<HubAddress> parse_hub_addresses(std::string_view text) {
  std::vector<HubAddress> hub_addresses;
  for (const std::string_view entry : split(text, ',')) {
    const std::vector<std::string_view> parts = split(entry, ':');
    try {
      if (parts.size() != 2 || parts[0].empty()) fail(HALYARD_BAD_SETTING, "'{}' is not ADDR:PORT", entry);
      hub_addresses.push_back({std::string(parts[0]), static_cast<uint16_t>(parse_integer(parts[1], 1, UINT16_MAX))});
    } catch (const Error& error) {
      fail(HALYARD_INVALID_ARGUMENT, "--rendezvous: {}", error.what());
    }
  }
  return hub_addresses;
}

bool is_loopback(Ipv4 address) { return ntohl(address) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET; }

}  // namespace halyard::launcher::rendezvous
