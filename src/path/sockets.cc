#include "path/sockets.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/error.h"
#include "path/interfaces.h"
#include "path/secret.h"

namespace halyard {
namespace {

constexpr int kTcpRtoMinUs = 45;  // Linux 6.15, newer than the C library's headers
constexpr int kTcpDelackMaxUs = 46;
constexpr int kShortRtoUs = 5000;
constexpr int kSilentCallerSeconds = 5;

void set_congestion_control(const Fd& socket, std::string_view name) {
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

// BBR keeps its speed under random loss, but its pacing splits each strip and sets a timer for the second half. So
// where it is the machine's choice, a connection starts without it. That must be before it connects, or the pacing
// stays.
bool machine_uses_bbr() {
  static const bool uses = [] {
    char name[16]{};
    socklen_t size = sizeof name - 1;
    getsockopt(Fd(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get(), IPPROTO_TCP, TCP_CONGESTION, name, &size);
    return std::string_view(name) == "bbr";
  }();
  return uses;
}

// Every option is only a help, so a kernel that lacks one is no error. Accepted sockets inherit from their listener.
void tune(const Fd& socket) {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  if (machine_uses_bbr()) set_congestion_control(socket, "cubic");
}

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

LocalName::LocalName(uint64_t token, std::string_view use) {
  const char* end = fmt::format_to(address_.sun_path + 1, "halyard-{:016x}-{}", token, use);
  size_ = end - reinterpret_cast<const char*>(&address_);
}

Listeners::Listeners(const Settings& settings, const AddressList& addresses) {
  endpoint.pid = getpid();
  endpoint.token = random_word();
  endpoint.status_port = settings.status_port;
  endpoint.addresses = addresses;
  const IpAddress bound = addresses.size() == 1 ? addresses[0] : any_address(addresses.version());

  BoundSocket stream = bind_socket(SOCK_STREAM, bound, settings.ports);
  tcp = std::move(stream.socket);
  endpoint.stream_port = stream.port;
  tune(tcp);
  set_option(tcp, IPPROTO_TCP, TCP_DEFER_ACCEPT,
             kSilentCallerSeconds);  // a caller that says nothing costs no descriptor

  BoundSocket datagram = bind_socket(SOCK_DGRAM, bound, settings.ports);
  datagrams = std::move(datagram.socket);
  endpoint.datagram_port = datagram.port;

  local = open_stream(AF_UNIX);
  const LocalName name(endpoint.token, "calls");
  if (bind(local.get(), name.address(), name.size()) != 0 || listen(local.get(), SOMAXCONN) != 0)
    fail_errno("listen for processes on this host");
}

Fd connect_tcp(const IpAddress& to, uint16_t port) {
  const SocketAddress address(to, port);
  Fd socket = open_stream(address.family());
  tune(socket);
  if (connect(socket.get(), address.get(), address.size()) == 0 || errno == EINPROGRESS) return socket;
  // For IPv6 the same error also means that no source address is usable, as while an interface comes up.
  if (errno == EADDRNOTAVAIL && to.version() == IpVersion::k4)
    fail(HALYARD_NO_RESOURCES, "this machine has no free port to dial from; widen net.ipv4.ip_local_port_range");
  return {};
}

Fd connect_local(uint64_t token) {
  Fd socket = open_stream(AF_UNIX);
  const LocalName name(token, "calls");
  return connect(socket.get(), name.address(), name.size()) == 0 ? std::move(socket) : Fd();
}

void abort_on_close(const Fd& socket) {
  const linger abortive{1, 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &abortive, sizeof abortive);
}

void tune_for_loss(const Fd& socket, bool short_rto) {
  if (short_rto) {  // on a network that only queues, these would resend strips for nothing
    set_option(socket, IPPROTO_TCP, kTcpRtoMinUs, kShortRtoUs);
    set_option(socket, IPPROTO_TCP, kTcpDelackMaxUs, kShortRtoUs);
  }
}

// Any process may ask for Reno, and it slows down sooner than CUBIC.
void ignore_loss(const Fd& socket, bool on) {
  if (machine_uses_bbr()) set_congestion_control(socket, on ? "bbr" : "reno");
}

void await_empty(const Fd& socket, bool on) { set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, on ? 1 : 0); }

bool send_with_descriptor(const Fd& socket, ByteView bytes, const Fd& passed) {
  DescriptorMessage envelope(const_cast<std::byte*>(bytes.data()), bytes.size());
  cmsghdr* header = CMSG_FIRSTHDR(&envelope.message);
  *header = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  const int descriptor = passed.get();
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof descriptor);
  return sendmsg(socket.get(), &envelope.message, MSG_DONTWAIT | MSG_NOSIGNAL) == std::ssize(bytes);
}

ssize_t receive_with_descriptor(const Fd& socket, ByteSpan bytes, Fd& passed, int flags) {
  DescriptorMessage envelope(bytes.data(), bytes.size());
  const ssize_t count = recvmsg(socket.get(), &envelope.message, flags | MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  const cmsghdr* header = count > 0 ? CMSG_FIRSTHDR(&envelope.message) : nullptr;
  if (header && header->cmsg_type == SCM_RIGHTS && header->cmsg_len >= CMSG_LEN(sizeof(int))) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(header), sizeof descriptor);
    passed = Fd(descriptor);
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
