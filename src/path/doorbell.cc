#include "path/doorbell.h"

#include "base/error.h"
#include "path/sockets.h"

namespace halyard {
namespace {

constexpr int kType = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;

}  // namespace

Doorbell::Doorbell(uint64_t token) : socket_(Fd::checked(socket(AF_UNIX, kType, 0), "open a socket")) {
  const LocalName name(token, "bell");
  if (bind(socket_.get(), name.address(), name.size()) != 0) fail_errno("name the doorbell");
}

void Doorbell::silence() const { recv(socket_.get(), nullptr, 0, 0); }

void Doorbell::ring(uint64_t token) const {
  const LocalName name(token, "bell");
  if (sendto(socket_.get(), nullptr, 0, 0, name.address(), name.size()) == 0 || !would_block()) return;
  // Either the target's queue is full, so that it will wake anyway, or our send buffer is full of wake-ups that other
  // processes have yet to read. A new socket has an empty buffer. If there is no descriptor for one, enlarge ours.
  const Fd fresh(socket(AF_UNIX, kType, 0));
  if (!fresh) set_option(socket_, SOL_SOCKET, SO_SNDBUF, INT32_MAX / 2);
  sendto((fresh ? fresh : socket_).get(), nullptr, 0, 0, name.address(), name.size());
}

}  // namespace halyard
