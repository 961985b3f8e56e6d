#include "path/sockets.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <unistd.h>

#include <cerrno>
#include <cinttypes>
#include <cstddef>
#include <cstdio>
#include <cstring>

#include "base/error.h"
#include "base/limits.h"
#include "path/interfaces.h"
#include "path/secret.h"
#include "path/tcp_tuning.h"
#include "path/thresholds.h"
#include "path/unproven.h"

namespace halyard {
namespace {

Fd open_stream(int family) {
  return Fd::checked(socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket");
}

// The layout of a message that carries one descriptor.
struct DescriptorMessage {
  DescriptorMessage(void* data, size_t size) : part{data, size} {}

  iovec part;
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))]{};
  msghdr message{nullptr, 0, &part, 1, control, sizeof control, 0};
};

}  // namespace

void set_option(const Fd& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

// Ringing a doorbell makes one, after a put has landed, so this must not need memory.
LocalName::LocalName(uint64_t token, std::string_view use) {
  const int length = std::snprintf(address_.sun_path + 1, sizeof address_.sun_path - 1, "halyard-%016" PRIx64 "-%.*s",
                                   token, static_cast<int>(use.size()), use.data());
  size_ = offsetof(sockaddr_un, sun_path) + 1 + length;
}

IpAddress address_to_bind(const AddressList& addresses) {
  return addresses.size() == 1 ? addresses[0] : any_address(addresses.version());
}

Listeners::Listeners(const Settings& settings, const AddressList& addresses) {
  endpoint.pid = getpid();
  endpoint.token = random_word();
  endpoint.set_compares_types(settings.compares_types);
  endpoint.status_port = settings.status_port;
  endpoint.addresses = addresses;
  const IpAddress bound = address_to_bind(addresses);

  BoundSocket stream = bind_socket(SOCK_STREAM, bound, settings.ports, settings.reserved_port);
  tcp = std::move(stream.socket);
  endpoint.stream_port = stream.port;
  tune_new_socket(tcp);
  set_option(tcp, IPPROTO_TCP, TCP_DEFER_ACCEPT, kDeferAcceptTimeout.count());

  BoundSocket datagram = bind_socket(SOCK_DGRAM, bound, settings.ports, settings.reserved_port);
  datagrams = std::move(datagram.socket);
  endpoint.datagram_port = datagram.port;

  local = open_stream(AF_UNIX);
  const LocalName name(endpoint.token, "calls");
  if (bind(local.get(), name.address(), name.size()) != 0 || listen(local.get(), SOMAXCONN) != 0)
    fail_errno("listen for processes on this host");
}

Listeners::~Listeners() {
  if (endpoint.pid == static_cast<uint32_t>(getpid())) close_listener(std::move(local));  // and not in a forked child
}

Fd connect_tcp(const IpAddress& to, uint16_t port) {
  const SocketAddress address(to, port);
  Fd socket = open_stream(address.family());
  tune_new_socket(socket);
  if (connect(socket.get(), address.get(), address.size()) == 0 || errno == EINPROGRESS) return socket;
  // For IPv6 the same error also means that no source address is usable, as while an interface comes up.
  if (errno == EADDRNOTAVAIL && to.version() == IpVersion::k4)
    fail(HALYARD_NO_RESOURCES, "this machine has no free port to connect from; widen net.ipv4.ip_local_port_range");
  return {};
}

Fd connect_peer(const Endpoint& peer, size_t number) {
  const auto call = [&] {
    const AddressList others = without_own(peer.addresses);
    return connect_tcp(others[number % others.size()], peer.stream_port);
  };
  try {
    return call();
  } catch (const Error&) {
    const BorrowedDescriptors borrowed;
    return call();
  }
}

Fd connect_local(uint64_t token) {
  Fd socket;
  try {
    socket = open_stream(AF_UNIX);
  } catch (const Error&) {
    const BorrowedDescriptors borrowed;
    socket = open_stream(AF_UNIX);
  }
  const LocalName name(token, "calls");
  return connect(socket.get(), name.address(), name.size()) == 0 ? std::move(socket) : Fd();
}

void abort_on_close(const Fd& socket) {
  const linger abortive{1, 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &abortive, sizeof abortive);
}

void set_writable_only_when_drained(const Fd& socket, bool on) {
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, on ? 1 : 0);
}

bool send_with_descriptor(const Fd& socket, ByteView bytes, const Fd& passed, int flags) {
  DescriptorMessage envelope(const_cast<std::byte*>(bytes.data()), bytes.size());
  cmsghdr* header = CMSG_FIRSTHDR(&envelope.message);
  *header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  const int descriptor = passed.get();
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  return sendmsg(socket.get(), &envelope.message, flags | MSG_DONTWAIT | MSG_NOSIGNAL) == std::ssize(bytes);
}

ssize_t receive_with_descriptor(const Fd& socket, ByteSpan bytes, Fd& passed, int flags) {
  pid_t unknown = 0;
  return receive_with_sender(socket, bytes, passed, unknown, flags);
}

ssize_t receive_with_sender(const Fd& socket, ByteSpan bytes, Fd& passed, pid_t& sender, int flags) {
  iovec part{bytes.data(), bytes.size()};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(ucred)) + CMSG_SPACE(sizeof(int))]{};
  msghdr message{nullptr, 0, &part, 1, control, sizeof control, 0};
  const ssize_t count = recvmsg(socket.get(), &message, flags | MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  for (cmsghdr* header = count > 0 ? CMSG_FIRSTHDR(&message) : nullptr; header;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_type == SCM_CREDENTIALS)
      std::memcpy(&sender, CMSG_DATA(header) + offsetof(ucred, pid), sizeof sender);
    if (header->cmsg_type != SCM_RIGHTS) continue;
    for (size_t offset = 0; CMSG_LEN(offset) < header->cmsg_len; offset += sizeof(int)) {
      int descriptor = -1;
      std::memcpy(&descriptor, CMSG_DATA(header) + offset, sizeof descriptor);
      if (Fd received(descriptor); offset == 0) passed = std::move(received);
    }
  }
  return count;
}

pid_t peer_pid(const Fd& socket) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return credentials.pid;
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace halyard
