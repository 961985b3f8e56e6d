#include "bootstrap/control.h"

#include "path/sockets.h"

namespace halyard {

bool send_packet(const Fd& socket, ByteView packet, const Fd* attachment) {
  if (attachment) return send_with_descriptor(socket, packet, *attachment);
  return send(socket.get(), packet.data(), packet.size(), MSG_DONTWAIT | MSG_NOSIGNAL) == std::ssize(packet);
}

bool receive_packet(const Fd& socket, ByteSpan packet, Fd& attachment) {
  // With MSG_TRUNC, one that is too long gives its true length.
  return receive_with_descriptor(socket, packet, attachment, MSG_TRUNC) == std::ssize(packet);
}

void send_refusal(const Fd& control, const Error& error) {
  Welcome refusal{.status = error.status(), .verdict = error.verdict()};
  std::string_view(error.what()).copy(refusal.reason.data(), refusal.reason.size() - 1);
  send_packet(control, bytes_of(refusal));
}

}  // namespace halyard
