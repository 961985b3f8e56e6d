// Opens the TCP and Unix sockets that paths are made of, and passes descriptors between local processes.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <string_view>

#include "base/endpoint.h"
#include "base/handles.h"
#include "base/settings.h"

namespace halyard {

// A Unix socket address in the abstract namespace, which leaves no file behind.
class LocalName {
 public:
  LocalName(uint64_t token, std::string_view use);
  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&address_); }
  socklen_t size() const { return size_; }

 private:
  sockaddr_un address_{AF_UNIX, {}};
  socklen_t size_;
};

// The sockets on which a process listens. They are opened before it joins its job, since its endpoint names them.
struct Listeners {
  Listeners(const Settings& settings, const AddressList& addresses);
  Listeners(const Listeners&) = delete;
  ~Listeners();

  Endpoint endpoint;
  Fd tcp;
  Fd local;
  Fd datagrams;
};

// Sets an option that is only an optimisation, and ignores a refusal.
void set_option(const Fd& socket, int level, int name, int value);

// Each starts a non-blocking connection. An empty Fd means that it failed at once; running out of descriptors or ports
// throws.
Fd connect_tcp(const IpAddress& to, uint16_t port);
// Calls the peer's addresses in turn, by `number`, but not one that this machine has come to have too: see without_own.
// It goes beyond the soft limit on descriptors if it must.
Fd connect_peer(const Endpoint& peer, size_t number);
Fd connect_local(uint64_t token);

// Makes closing this socket send a reset and discard its unsent bytes.
void abort_on_close(const Fd& socket);

// While on, epoll reports the socket as writable only when it has sent all that it holds.
void set_writable_only_when_drained(const Fd& socket, bool on);

// Sends a few bytes and a descriptor in one message. False if it did not all go.
bool send_with_descriptor(const Fd& socket, ByteView bytes, const Fd& passed, int flags = 0);
// The result of recv with `flags`. `passed` is set if a descriptor came. Neither call blocks.
ssize_t receive_with_descriptor(const Fd& socket, ByteSpan bytes, Fd& passed, int flags = 0);
// The same on a socket with SO_PASSCRED. The sender's id is the one that it has in the caller's namespace.
ssize_t receive_with_sender(const Fd& socket, ByteSpan bytes, Fd& passed, pid_t& sender, int flags = 0);
pid_t peer_pid(const Fd& socket);

// Whether the socket call that has just failed should simply be tried again later.
bool would_block();

// For one socket that is to be reached at each of the addresses.
IpAddress address_to_bind(const AddressList& addresses);

}  // namespace halyard
