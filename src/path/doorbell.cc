#include "path/doorbell.h"

#include <linux/filter.h>
#include <netinet/in.h>

#include <bit>

#include "base/error.h"
#include "path/sockets.h"

namespace halyard {
namespace {

constexpr int kType = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;

// Both follow from the secret. So nobody else can take the name first, or learn the key from the name.
struct Bell {
  uint64_t name;
  std::array<uint32_t, 2> key;
};

Bell bell_of(const Secret& secret, uint64_t token) {
  return std::bit_cast<Bell>(secret.prove("doorbell", {bytes_of(token)}));
}

// The kernel drops a datagram without the key while it is still the sender's. One that was queued could carry a
// descriptor, and reading it would close that, which can block for as long as the sender likes.
void admit_only(const Fd& socket, const std::array<uint32_t, 2>& key) {
  std::array<sock_filter, 6> rules{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(key[0]), 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof key[0]),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(key[1]), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, sizeof key),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{rules.size(), rules.data()};
  // A sandbox that has no socket filters must still be able to run a job.
  setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program);
}

}  // namespace

Doorbell::Doorbell(const Secret& secret, uint64_t token)
    : secret_(secret), socket_(Fd::checked(socket(AF_UNIX, kType, 0), "open a socket")) {
  const Bell bell = bell_of(secret_, token);
  admit_only(socket_, bell.key);
  const LocalName name(bell.name, "bell");
  if (bind(socket_.get(), name.address(), name.size()) != 0) fail_errno("name the doorbell");
}

void Doorbell::silence() const { recv(socket_.get(), nullptr, 0, 0); }

void Doorbell::ring(uint64_t token) const {
  const Bell bell = bell_of(secret_, token);
  const LocalName name(bell.name, "bell");
  const auto send_from = [&](const Fd& socket) {
    return sendto(socket.get(), bell.key.data(), sizeof bell.key, 0, name.address(), name.size()) >= 0;
  };
  if (send_from(socket_) || !would_block()) return;
  // Either the target's queue is full, so that it will wake anyway, or our send buffer is full of wake-ups that other
  // processes have yet to read. A new socket has an empty buffer. If there is no descriptor for one, enlarge ours.
  const Fd fresh(socket(AF_UNIX, kType, 0));
  if (!fresh) set_option(socket_, SOL_SOCKET, SO_SNDBUF, INT32_MAX / 2);
  send_from(fresh ? fresh : socket_);
}

}  // namespace halyard
