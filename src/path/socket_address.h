// IP addresses as the socket calls take them, and as text.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>

#include "base/handles.h"
#include "base/ip_address.h"

namespace halyard {

// An address of either version, and a port.
class SocketAddress {
 public:
  SocketAddress() = default;
  SocketAddress(const IpAddress& address, uint16_t port);
  // `address` must be of AF_INET or AF_INET6.
  explicit SocketAddress(const sockaddr* address);
  // The address that `socket` is bound to.
  static SocketAddress local_end(const Fd& socket);
  // The one that it is connected to, or one of no family if it no longer is.
  static SocketAddress far_end(const Fd& socket);

  IpAddress ip() const;
  uint16_t port() const;
  int family() const { return storage_.v6.sin6_family; }

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t size() const { return family() == AF_INET ? sizeof storage_.v4 : sizeof storage_.v6; }

  // For a call that fills the address in.
  sockaddr* buffer() { return reinterpret_cast<sockaddr*>(&storage_); }
  static constexpr socklen_t kCapacity = sizeof(sockaddr_in6);

 private:
  union {
    sockaddr_in6 v6;
    sockaddr_in v4;
  } storage_{};
};

inline int family_of(IpVersion version) { return version == IpVersion::k4 ? AF_INET : AF_INET6; }

// What a socket binds to take traffic to every address of that version.
inline IpAddress any_address(IpVersion version) {
  return version == IpVersion::k4 ? IpAddress::from_v4(INADDR_ANY) : IpAddress{};
}

bool is_loopback(const IpAddress& address);
// An IPv6 address that means something only together with an interface of this host, so no peer can be told it.
bool is_link_local(const IpAddress& address);

// Returns nothing unless `text` is a numeric address.
std::optional<IpAddress> parse_address(const std::string& text);
std::string address_text(const IpAddress& address);

}  // namespace halyard
