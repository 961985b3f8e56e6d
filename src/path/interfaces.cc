#include "path/interfaces.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <set>

#include "base/error.h"
#include "base/text.h"
#include "path/sockets.h"

namespace halyard {
namespace {

bool share_prefix(const IpAddress& one, const IpAddress& other, uint64_t bits) {
  for (size_t word = 0; bits > 0; ++word) {
    const uint64_t compared = std::min<uint64_t>(bits, 32);
    if (ntohl(one.words[word] ^ other.words[word]) >> (32 - compared) != 0) return false;
    bits -= compared;
  }
  return true;
}

bool matches(const Interface& interface, const std::string& selector) {
  const size_t slash = selector.find('/');
  const std::optional<IpAddress> network = parse_address(selector.substr(0, slash));
  if (!network) return interface.name == selector;
  const uint64_t width = network->version() == IpVersion::k4 ? 32 : 128;
  const uint64_t bits = slash == std::string::npos ? width : parse_integer(selector.substr(slash + 1), 0, width);
  return interface.address.version() == network->version() &&
         share_prefix(interface.address, *network, 128 - width + bits);
}

// An interface often has several IPv6 addresses. One stands for it, so that the list has room for a second interface.
std::vector<IpAddress> addresses_where(const std::vector<Interface>& interfaces, auto wanted) {
  std::vector<IpAddress> addresses;
  std::set<std::string> has_v6;
  for (const Interface& interface : interfaces)
    if (wanted(interface) && (interface.address.version() == IpVersion::k4 || has_v6.insert(interface.name).second))
      addresses.push_back(interface.address);
  return addresses;
}

bool has_version(const std::vector<IpAddress>& addresses, IpVersion version) {
  return std::ranges::count(addresses, version, &IpAddress::version) > 0;
}

// Only the first few fit in an endpoint, so a bridge that has nothing attached comes last.
std::vector<IpAddress> outward_addresses() {
  std::vector<Interface> interfaces = list_interfaces();
  std::stable_partition(interfaces.begin(), interfaces.end(), [](const Interface& each) { return each.has_carrier; });
  return addresses_where(interfaces, [](const Interface& interface) { return !interface.loopback; });
}

bool try_port(const Fd& socket, int type, const SocketAddress& local) {
  if (bind(socket.get(), local.get(), local.size()) == 0 &&
      (type != SOCK_STREAM || listen(socket.get(), SOMAXCONN) == 0))
    return true;
  if (errno != EADDRINUSE && errno != EACCES) fail_errno("listen on " + address_text(local.ip()));
  return false;
}

// The interfaces do not show every such address: a whole block can be routed to this machine itself.
bool stays_on_this_machine(const IpAddress& address) {
  const Fd kernel(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (!kernel && (errno == EMFILE || errno == ENFILE || errno == ENOMEM || errno == ENOBUFS))
    fail_errno("open a socket");
  struct Message {
    nlmsghdr header;
    rtmsg route;
    rtattr attribute;
    IpAddress destination;
  } question{}, answer{};
  const bool is_v4 = address.version() == IpVersion::k4;
  const size_t bytes = is_v4 ? sizeof(in_addr) : sizeof(in6_addr);
  question.header.nlmsg_len = offsetof(Message, destination) + bytes;
  question.header.nlmsg_type = RTM_GETROUTE;
  question.header.nlmsg_flags = NLM_F_REQUEST;
  question.route.rtm_family = is_v4 ? AF_INET : AF_INET6;
  question.route.rtm_dst_len = 8 * bytes;
  question.attribute = {static_cast<uint16_t>(RTA_LENGTH(bytes)), RTA_DST};
  std::memcpy(question.destination.words.data(), &address.words[is_v4 ? 3 : 0], bytes);
  return send(kernel.get(), &question, question.header.nlmsg_len, 0) > 0 &&
         recv(kernel.get(), &answer, sizeof answer, MSG_DONTWAIT) > 0 && answer.header.nlmsg_type == RTM_NEWROUTE &&
         answer.route.rtm_type == RTN_LOCAL;
}

AddressList leave_out(const AddressList& addresses, auto is_own) {
  AddressList others;
  for (size_t index = 0; index < addresses.size(); ++index)
    if (!is_own(addresses[index])) others.add(addresses[index]);
  return others.size() == 0 ? addresses : others;
}

}  // namespace

std::vector<Interface> list_interfaces() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) fail_errno("list the network interfaces");
  std::vector<Interface> interfaces;
  for (const ifaddrs* entry = first; entry; entry = entry->ifa_next) {
    const int family = entry->ifa_addr ? entry->ifa_addr->sa_family : AF_UNSPEC;
    if ((family != AF_INET && family != AF_INET6) || !(entry->ifa_flags & IFF_UP)) continue;
    const IpAddress address = SocketAddress(entry->ifa_addr).ip();
    if (!is_link_local(address))
      interfaces.push_back(
          {entry->ifa_name, address, (entry->ifa_flags & IFF_LOOPBACK) != 0, (entry->ifa_flags & IFF_RUNNING) != 0});
  }
  freeifaddrs(first);
  return interfaces;
}

AddressList select_addresses(const Settings& settings, IpVersion otherwise) {
  std::vector<IpAddress> found;
  if (settings.interfaces.empty()) found = outward_addresses();
  for (const std::string& selector : settings.interfaces)
    std::ranges::copy(
        addresses_where(list_interfaces(), [&](const Interface& each) { return matches(each, selector); }),
        std::back_inserter(found));

  if (found.empty() && !settings.interfaces.empty())
    fail(HALYARD_BAD_SETTING, "HALYARD_INTERFACES: no interface that is up matches '{}'; halyard info lists them",
         settings.interfaces.front());
  if (found.empty()) return {loopback_address()};

  const IpVersion preferred = settings.ip_version.value_or(otherwise);
  const IpVersion version = has_version(found, preferred) ? preferred : found.front().version();
  AddressList chosen;
  for (const IpAddress& address : found)
    if (address.version() == version) chosen.add(address);
  return chosen;
}

AddressList without_own(const AddressList& addresses, const std::vector<Interface>& own) {
  return leave_out(addresses,
                   [&](const IpAddress& each) { return std::ranges::count(own, each, &Interface::address) > 0; });
}

AddressList without_own(const AddressList& addresses) {
  return addresses.size() == 1 ? addresses : leave_out(addresses, stays_on_this_machine);
}

IpVersion preferred_version(const Settings& settings) {
  if (settings.ip_version) return *settings.ip_version;
  const std::vector<IpAddress> outward = outward_addresses();
  return outward.empty() || has_version(outward, IpVersion::k4) ? IpVersion::k4 : IpVersion::k6;
}

IpAddress loopback_address() {
  const auto own = addresses_where(list_interfaces(), [](const Interface& each) { return is_loopback(each.address); });
  return own.empty() || has_version(own, IpVersion::k4) ? IpAddress::from_v4(htonl(INADDR_LOOPBACK)) : own.front();
}

BoundSocket bind_socket(int type, const IpAddress& address, PortRange ports, uint16_t reserved) {
  const uint32_t count = ports.last - ports.first + 1;
  const auto start = static_cast<uint32_t>(getpid());  // so that ranks on one host seldom try the same port
  const bool is_allowed = reserved != 0 && (ports.first == 0 || (ports.first <= reserved && reserved <= ports.last));
  for (uint32_t attempt = is_allowed ? 0 : 1; attempt <= count; ++attempt) {
    const SocketAddress local(address, attempt == 0 ? reserved : ports.first + (start + attempt - 1) % count);
    Fd socket = Fd::checked(::socket(local.family(), type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket");
    if (address.empty()) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    if (type == SOCK_STREAM && local.port() != 0)  // past an earlier job's TIME_WAIT
      set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    if (!try_port(socket, type, local)) continue;
    const uint16_t port = SocketAddress::local_end(socket).port();
    return {std::move(socket), port};
  }
  if (ports.first == 0) fail(HALYARD_NO_RESOURCES, "this machine has no free port; widen net.ipv4.ip_local_port_range");
  fail(HALYARD_NO_RESOURCES, "no port from {} to {} is free; widen HALYARD_PORTS", ports.first, ports.last);
}

BoundSocket reserve_port(PortRange ports) {
  for (const IpVersion version : {IpVersion::k6, IpVersion::k4}) {
    Fd socket(::socket(version == IpVersion::k6 ? AF_INET6 : AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
    for (uint32_t port = ports.first; socket && port <= ports.last; ++port) {
      const SocketAddress local(any_address(version), port);
      if (bind(socket.get(), local.get(), local.size()) != 0) continue;
      set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);  // only now, so that no port is reserved twice
      const uint16_t bound = SocketAddress::local_end(socket).port();
      return {std::move(socket), bound};
    }
  }
  return {};
}

}  // namespace halyard
