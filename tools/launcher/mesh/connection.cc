#include "launcher/mesh/connection.h"

#include <sys/socket.h>

#include <cerrno>

#include "launcher/core/encoding.h"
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
  std::vector<Bytes> messages;
  if (!proven()) {
    shake_hands();
    return messages;
  }
  if (!drained()) flush();
  if (!long_message_.empty()) {
    filled_ += receive(ByteSpan(long_message_).subspan(filled_));
    complete_long_message(messages);
    return messages;
  }
  std::array<std::byte, 64 * kKiB> buffer;
  inbox_.insert(inbox_.end(), buffer.begin(), buffer.begin() + receive(buffer));
  ByteView rest = inbox_;
  while (take_message(rest, messages)) continue;
  if (rest.size() < inbox_.size()) inbox_ = Bytes(rest.begin(), rest.end());
  return messages;
} catch (const std::bad_alloc&) {
  error_ = ENOMEM;  // a shard for which there is no room must not end the launcher
  closed_ = true;
  return {};
}

// Nothing is handed on before its proof has been checked.
bool Connection::take_message(ByteView& bytes, std::vector<Bytes>& messages) {
  if (bytes.size() < sizeof(encoding::Length)) return false;
  ByteView body = bytes;
  const size_t length = encoding::taken<encoding::Length>(body);
  const bool is_short = length <= kLongestShortMessage;
  const size_t proved = sizeof(encoding::Length) + (is_short ? length : 0);
  if (!require(length <= kLongestMessage) || bytes.size() < proved + sizeof(Proof)) return false;
  if (!require(proofs_.value().incoming.verify_next(bytes.first(proved), bytes.subspan(proved, sizeof(Proof)))))
    return false;
  bytes = bytes.subspan(proved + sizeof(Proof));
  if (is_short) {
    messages.emplace_back(body.data(), body.data() + length);
    return true;
  }
  long_message_.resize(length + sizeof(Proof));
  filled_ = std::min(bytes.size(), long_message_.size());
  copy_bytes(bytes.first(filled_), long_message_);
  bytes = bytes.subspan(filled_);
  return complete_long_message(messages);
}

bool Connection::complete_long_message(std::vector<Bytes>& messages) {
  if (filled_ < long_message_.size()) return false;
  const ByteView all = long_message_;
  const size_t length = all.size() - sizeof(Proof);
  if (!require(proofs_.value().incoming.verify_next(all.first(length), all.subspan(length)))) return false;
  messages.emplace_back(std::exchange(long_message_, {})).resize(length);
  return true;
}

bool Connection::require(bool is_genuine) {
  if (is_genuine) return true;
  error_ = EBADMSG;
  closed_ = true;
  return false;
}

void Connection::shake_hands() {
  const auto is_for_us = [&](const Hello& hello) { return is_for_us_(hello, SocketAddress::local_end(socket_)); };
  closed_ = handshake_.pump(socket_, is_for_us) == HandshakePump::Result::kFailed;
  if (proven()) {
    proofs_ = {handshake().outgoing(), handshake().incoming()};
    heard_at_ = now();
  }
  error_ = handshake_.error();
  if (!handshake_.wants_to_write()) watch_.await(EPOLLIN);
}

size_t Connection::receive(ByteSpan space) {
  const ssize_t count = recv(socket_.get(), space.data(), space.size(), 0);
  if (count > 0) {
    heard_at_ = now();
    return count;
  }
  if (count == 0 || errno != EAGAIN) closed_ = true;
  if (count < 0 && closed_ && error_ == 0) error_ = errno;
  return 0;
}

void Connection::send(const SharedBytes& message) {
  if (finishing_) return;
  MessageProofs& proofs = proofs_.value().outgoing;
  const bool is_short = message->size() <= kLongestShortMessage;
  Bytes head;
  head.reserve(sizeof(encoding::Length) + (is_short ? message->size() : 0) + sizeof(Proof));
  encoding::put(head, static_cast<encoding::Length>(message->size()));
  if (is_short) head.insert(head.end(), message->begin(), message->end());
  encoding::put(head, proofs.prove_next(head));
  outbox_.push_back(std::make_shared<Bytes>(std::move(head)));
  if (!is_short) {
    outbox_.push_back(message);
    outbox_.push_back(std::make_shared<Bytes>(encoding::encode(proofs.prove_next(*message))));
  }
  flush();
}

void Connection::finish() {
  finishing_ = true;
  flush();
}

// After an error the socket is readable, so `pump` finds it closed, once it has read whatever came before.
void Connection::flush() {
  while (!drained()) {
    const ByteView rest = ByteView(*outbox_.front()).subspan(sent_);
    const int flags = MSG_NOSIGNAL | (outbox_.size() > 1 ? MSG_MORE : 0);
    const ssize_t count = ::send(socket_.get(), rest.data(), rest.size(), flags);
    if (count < 0 && errno != EAGAIN && error_ == 0) error_ = errno;
    if (count < 0) break;
    sent_ += count;
    if (sent_ < outbox_.front()->size()) break;
    sent_ = 0;
    outbox_.pop_front();
  }
  watch_.await(drained() ? EPOLLIN : EPOLLIN | EPOLLOUT);
  if (finishing_ && drained()) shutdown(socket_.get(), SHUT_WR);
}

}  // namespace halyard::launcher::mesh
