#include "path/socket_address.h"

#include <arpa/inet.h>

#include <cstring>

namespace halyard {
namespace {

std::array<uint8_t, 16> bytes_in(const IpAddress& address) { return std::bit_cast<std::array<uint8_t, 16>>(address); }

}  // namespace

SocketAddress::SocketAddress(const IpAddress& address, uint16_t port) {
  if (address.version() == IpVersion::k4)
    storage_.v4 = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {address.words[3]}};
  else
    storage_.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(port), .sin6_addr = std::bit_cast<in6_addr>(address)};
}

SocketAddress::SocketAddress(const sockaddr* address) {
  std::memcpy(&storage_, address, address->sa_family == AF_INET ? sizeof storage_.v4 : sizeof storage_.v6);
}

SocketAddress SocketAddress::local_end(const Fd& socket) {
  SocketAddress local;
  socklen_t size = kCapacity;
  getsockname(socket.get(), local.buffer(), &size);
  return local;
}

SocketAddress SocketAddress::far_end(const Fd& socket) {
  SocketAddress address;
  socklen_t size = kCapacity;
  getpeername(socket.get(), address.buffer(), &size);
  return address;
}

IpAddress SocketAddress::ip() const {
  if (family() == AF_INET) return IpAddress::from_v4(storage_.v4.sin_addr.s_addr);
  return std::bit_cast<IpAddress>(storage_.v6.sin6_addr);
}

uint16_t SocketAddress::port() const {
  return ntohs(family() == AF_INET ? storage_.v4.sin_port : storage_.v6.sin6_port);
}

bool is_loopback(const IpAddress& address) {
  if (address.version() == IpVersion::k4) return bytes_in(address)[12] == IN_LOOPBACKNET;
  return address == std::bit_cast<IpAddress>(in6addr_loopback);
}

bool is_link_local(const IpAddress& address) {
  const auto bytes = bytes_in(address);
  return bytes[0] == 0xfe && (bytes[1] & 0xc0) == 0x80;  // fe80::/10
}

std::optional<IpAddress> parse_address(const std::string& text) {
  if (in_addr v4{}; inet_pton(AF_INET, text.c_str(), &v4) == 1) return IpAddress::from_v4(v4.s_addr);
  if (IpAddress v6; inet_pton(AF_INET6, text.c_str(), &v6) == 1) return v6;
  return std::nullopt;
}

std::string address_text(const IpAddress& address) {
  char text[INET6_ADDRSTRLEN];
  if (address.version() == IpVersion::k4) return inet_ntop(AF_INET, &address.words[3], text, sizeof text);
  return inet_ntop(AF_INET6, &address, text, sizeof text);
}

}  // namespace halyard
