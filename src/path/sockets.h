// The kinds of socket that paths are made of.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <string_view>

#include "base/endpoint.h"
#include "base/handles.h"
#include "base/settings.h"

namespace halyard {

// A name in the abstract namespace, which leaves no file behind.
class LocalName {
 public:
  LocalName(uint64_t token, std::string_view use);
  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&address_); }
  socklen_t size() const { return size_; }

 private:
  sockaddr_un address_{AF_UNIX, {}};
  socklen_t size_;
};

// Where a process takes calls. It exists before the process knows its job, since its card names it.
struct Listeners {
  Listeners(const Settings& settings, const AddressList& addresses);

  Endpoint endpoint;
  Fd tcp;
  Fd local;
  Fd datagrams;
};

// For an option that only helps, so that a refusal is no error.
void set_option(const Fd& socket, int level, int name, int value);

// Each starts a non-blocking connection. An empty Fd means that it failed at once; running out of descriptors or ports
// throws.
Fd connect_tcp(const IpAddress& to, uint16_t port);
Fd connect_local(uint64_t token);

// Closing this socket will send a reset, and drop whatever it holds.
void abort_on_close(const Fd& socket);

// Whether it is writable only when it has sent all that it holds.
void await_empty(const Fd& socket, bool on);

// Sends a few bytes and a descriptor in one message. False if it did not all go.
bool send_with_descriptor(const Fd& socket, ByteView bytes, const Fd& passed);
// The result of recv with `flags`. `passed` is set if a descriptor came. Neither call blocks.
ssize_t receive_with_descriptor(const Fd& socket, ByteSpan bytes, Fd& passed, int flags = 0);
pid_t peer_pid(const Fd& socket);

// Whether a failed socket call only needs trying later.
bool would_block();

}  // namespace halyard
