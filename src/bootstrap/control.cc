#include "bootstrap/control.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <tuple>

#include "base/proc.h"
#include "path/secret.h"
#include "path/sockets.h"

namespace halyard {
namespace {

// The first byte of the address is zero, so the name is abstract. Nobody can connect to a socket of a pair.
constexpr std::string_view kControlName = "halyard-control-";

constexpr std::string_view kNameInJobOfOne = "halyard-control1-";

bool has_peer_named(int descriptor, std::string_view name) {
  sockaddr_un peer{};
  socklen_t size = sizeof peer;
  return getpeername(descriptor, reinterpret_cast<sockaddr*>(&peer), &size) == 0 && peer.sun_family == AF_UNIX &&
         peer.sun_path[0] == 0 && std::string_view(peer.sun_path + 1, name.size()) == name;
}

}  // namespace

bool is_control_socket(int descriptor) {
  return has_peer_named(descriptor, kControlName) || has_peer_named(descriptor, kNameInJobOfOne);
}

bool send_packet(const Fd& socket, ByteView packet, const Fd* attachment) {
  if (attachment) return send_with_descriptor(socket, packet, *attachment);
  return send(socket.get(), packet.data(), packet.size(), MSG_DONTWAIT | MSG_NOSIGNAL) == std::ssize(packet);
}

bool receive_packet(const Fd& socket, ByteSpan packet, Fd& attachment) {
  // With MSG_TRUNC, one that is too long gives its true length.
  return receive_with_descriptor(socket, packet, attachment, MSG_TRUNC) == std::ssize(packet);
}

// A rank can run without the name.
void name_control_socket(const Fd& launchers_end, bool has_several_ranks) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string name = fmt::format("{}{:x}", has_several_ranks ? kControlName : kNameInJobOfOne, random_word());
  name.copy(address.sun_path + 1, name.size());
  std::ignore = bind(launchers_end.get(), reinterpret_cast<sockaddr*>(&address),
                     offsetof(sockaddr_un, sun_path) + 1 + name.size());
}

Fd find_control_socket() {
  for (const int descriptor : numbers_in_folder("/proc/self/fd"))
    if (has_peer_named(descriptor, kControlName)) return Fd(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  return {};
}

void send_refusal(const Fd& control, const Error& error) {
  Welcome refusal{.status = error.status(), .verdict = error.verdict()};
  std::string_view(error.what()).copy(refusal.reason.data(), refusal.reason.size() - 1);
  send_packet(control, bytes_of(refusal));
}

}  // namespace halyard
