#include "launcher/rendezvous/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>

#include "base/error.h"
#include "path/socket_address.h"
#include "path/sockets.h"

namespace halyard::launcher::rendezvous {
Connection::Connection(Loop& loop, Fd socket, const Handshake& handshake, Loop::Handler on_ready)
    : socket_(std::move(socket)),
      watch_(loop, socket_.get(), std::move(on_ready)),
      handshake_(handshake),
      flusher_(loop) {
  set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  if (handshake_.wants_to_write()) watch_.await(EPOLLOUT);
}

std::vector<Message> Connection::pump() {
  if (!proven()) shake_hands();
  std::vector<Message> messages;
  if (!proven() || closed_) return messages;
  flush();

  std::array<std::byte, 64 * kKiB> buffer;
  inbox_.insert(inbox_.end(), buffer.begin(), buffer.begin() + receive(buffer));
  ByteView rest = inbox_;
  try {
    while (std::optional<Message> message = decode(rest)) messages.push_back(std::move(*message));
  } catch (const Error&) {
    closed_ = true;
  }
  inbox_.erase(inbox_.begin(), inbox_.end() - static_cast<ptrdiff_t>(rest.size()));
  return messages;
}

void Connection::shake_hands() {
  const auto stage = [&] { return std::pair(state(), handshake_.wants_to_write()); };
  const auto before = stage();
  closed_ = handshake_.pump(socket_, [](const Hello& hello) { return hello.purpose == Purpose::kRendezvous; }) ==
            HandshakePump::Result::kFailed;
  error_ = handshake_.error();
  if (stage() != before) restart_silence();
  if (!handshake_.wants_to_write()) watch_.await(EPOLLIN);
}

size_t Connection::receive(ByteSpan space) {
  const ssize_t count = recv(socket_.get(), space.data(), space.size(), 0);
  if (count > 0) {
    restart_silence();
    return count;
  }
  if (count == 0 || errno != EAGAIN) closed_ = true;
  if (count < 0 && closed_ && error_ == 0) error_ = errno;
  return 0;
}

void Connection::send(Encoded bytes) {
  hold(std::move(bytes));
  if (!flusher_.pending()) flusher_.set(0s, [this] { flush(); });
}

void Connection::hold(Encoded bytes) {
  if (!finishing_) outbox_.push_back(std::move(bytes));
}

void Connection::finish() {
  finishing_ = true;
  flush();
}

// After an error the socket is readable, so `pump` finds it closed, once it has read whatever came before.
void Connection::flush() {
  while (!outbox_.empty()) {
    const ByteView rest = ByteView(*outbox_.front()).subspan(sent_);
    const ssize_t count =
        ::send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL | (outbox_.size() > 1 ? MSG_MORE : 0));
    if (count < 0 && errno != EAGAIN && error_ == 0) error_ = errno;
    if (count < 0) break;
    sent_ += count;
    if (sent_ < outbox_.front()->size()) break;
    outbox_.pop_front();
    sent_ = 0;
  }
  watch_.await(outbox_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
  if (finishing_ && outbox_.empty()) shutdown(socket_.get(), SHUT_WR);
}

bool Connection::has_other_secret() const {
  const Hello& hello = handshake_.hello();
  return state() == Handshake::State::kRefused && hello.magic == Hello::kMagic && hello.version == Hello::kVersion;
}

IpAddress Connection::local_address() const { return SocketAddress::local_end(socket_).ip(); }

}  // namespace halyard::launcher::rendezvous
