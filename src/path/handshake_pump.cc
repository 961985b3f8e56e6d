#include "path/handshake_pump.h"

#include <sys/socket.h>

#include <cerrno>

#include "path/sockets.h"
#include "path/unproven.h"

namespace halyard {

// A new connection always has room for the few bytes of a handshake, so a send is whole or has failed.
HandshakePump::Result HandshakePump::pump(const Fd& socket, FunctionRef<bool(const Hello&)> is_for_us) {
  if (first_message_pending_) {
    const ByteView opening = handshake_.opening();
    const ssize_t sent = send(socket.get(), opening.data(), opening.size(), MSG_NOSIGNAL);
    if (sent != std::ssize(opening)) return failure_of(sent);
    first_message_pending_ = false;
    return Result::kPending;
  }
  for (ByteSpan space; !(space = handshake_.space()).empty();) {
    const ssize_t count = receive_only_bytes(socket, space);
    if (count <= 0) return failure_of(count);
    const ByteView answer = handshake_.received(count);
    if (state() == Handshake::State::kWantsProof && !is_for_us(hello())) return Result::kFailed;
    if (answer.empty()) continue;
    const ssize_t sent = send(socket.get(), answer.data(), answer.size(), MSG_NOSIGNAL);
    if (sent == std::ssize(answer)) continue;
    error_ = sent < 0 ? errno : 0;
    return Result::kFailed;
  }
  return proven() ? Result::kProven : Result::kFailed;
}

HandshakePump::Result HandshakePump::failure_of(ssize_t count) {
  if (count < 0 && would_block()) return Result::kPending;
  if (count < 0) error_ = errno;
  return Result::kFailed;
}

}  // namespace halyard
