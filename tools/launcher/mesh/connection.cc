#include "launcher/mesh/connection.h"

#include <sys/socket.h>

#include <cerrno>

#include "base/error.h"
#include "path/sockets.h"
#include "path/tcp_info.h"

namespace halyard::launcher::mesh {

Connection::Connection(Loop& loop, Fd socket, const Handshake& handshake, HelloCheck is_for_us)
    : socket_(std::move(socket)),
      watch_(loop, socket_.get(), [this] { Loop::Handler{on_ready_}(); }),
      handshake_(handshake),
      is_for_us_(std::move(is_for_us)) {
  set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  if (handshake_.wants_to_write()) watch_.await(EPOLLOUT);
}

std::unique_ptr<Connection> Connection::dial(Loop& loop, const SocketAddress& to, const Secret& secret,
                                             const Hello& hello) {
  Fd socket(::socket(to.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return nullptr;
  // In case the kernel gives this socket the very port that a hub is about to want.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (connect(socket.get(), to.get(), to.size()) != 0 && errno != EINPROGRESS) return nullptr;
  return std::make_unique<Connection>(loop, std::move(socket), Handshake(secret, hello));
}

std::vector<Bytes> Connection::pump() try {
  if (!closed_ && !proven()) {
    shake_hands();
    return {};
  }
  if (!drained()) flush();
  if (closed_) return {};
  SealedMessages::Reading reading = messages_->read(socket_);
  if (reading.bytes > 0) heard_at_ = now();
  if (reading.has_ended) close(reading.error);
  return std::move(reading.messages);
} catch (const std::bad_alloc&) {
  close(ENOMEM);  // a shard for which there is no room must not end the launcher
  return {};
}

void Connection::close(int error) {
  closed_ = true;
  if (error_ == 0 || error == EBADMSG) error_ = error;
}

void Connection::shake_hands() try {
  const auto is_for_us = [&](const Hello& hello) {
    has_proved_hello_ = true;
    return hello.sealing != Sealing::kNone && is_for_us_(hello, SocketAddress::local_end(socket_));
  };
  if (handshake_.pump(socket_, is_for_us) == HandshakePump::Result::kFailed) return close(handshake_.error());
  if (handshake_.proven()) {
    messages_ = std::make_unique<SealedMessages>(handshake_.take_seals(), kLongestMessage);
    heard_at_ = now();
  }
  if (!handshake_.wants_to_write()) watch_.await(EPOLLIN);
} catch (const Error&) {
  close(ENOTSUP);  // the caller encrypts, and this host has no library for that
}

void Connection::send(const SharedBytes& message) {
  if (finishing_) return;
  messages_->queue(message);
  flush();
}

void Connection::finish() {
  finishing_ = true;
  flush();
}

// After an error the socket is readable, so `pump` finds it closed, once it has read whatever came before.
void Connection::flush() {
  try {
    if (const int error = messages_->flush(socket_); error_ == 0) error_ = error;
  } catch (const std::bad_alloc&) {
    shutdown(socket_.get(), SHUT_RDWR);  // records have been sealed and lost, so no later one may follow
  }
  watch_.await(drained() ? EPOLLIN : EPOLLIN | EPOLLOUT);
  if (finishing_ && drained()) shutdown(socket_.get(), SHUT_WR);
}

}  // namespace halyard::launcher::mesh
